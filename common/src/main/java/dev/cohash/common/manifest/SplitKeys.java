package dev.cohash.common.manifest;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The split keys of one root table at one load version. Every partition stores a copy of the root
 * row of a split key, and a child of that row is either in the key's home partition or hashed on
 * its own key. All other keys are <em>regular</em>.
 */
public final class SplitKeys {
  private final Table table;
  private final Map<Object, List<@Nullable Object>> rowsByKey = new LinkedHashMap<>();

  /** {@code rows} lack the columns that were added since they were written. */
  SplitKeys(Table table, Batch rows) {
    this.table = table;
    for (List<@Nullable Object> storedRow : rows.toRows()) {
      List<@Nullable Object> row = new ArrayList<>(storedRow);
      row.addAll(Collections.nCopies(Math.max(0, table.columns().size() - row.size()), null));
      rowsByKey.put(Objects.requireNonNull(row.get(getColumnIndex())), row);
    }
  }

  /** Returns whether {@code table} is hashed on a primary key of one integer or text column. */
  public static boolean supportsSplitting(Table table) {
    if (table.primaryKey().size() != 1
        || !table.distribution().equals(new Distribution.Hashed(table.primaryKey()))) {
      return false;
    }
    TypeKind kind = table.columns().get(table.primaryKey().getFirst()).type().kind();
    return kind.isInteger() || (kind.isText() && kind != TypeKind.CHAR);
  }

  public int getColumnIndex() {
    return table.primaryKey().getFirst();
  }

  public DataType getKeyType() {
    return table.columns().get(getColumnIndex()).type();
  }

  /** Returns the root rows, with all columns of the table. */
  public Map<Object, List<@Nullable Object>> getRowsByKey() {
    return Collections.unmodifiableMap(rowsByKey);
  }

  /** Returns for each partition how many of its root rows are copies from another partition. */
  public int[] countCopies(int partitionCount) {
    int[] copyCounts = new int[partitionCount];
    Arrays.fill(copyCounts, rowsByKey.size());
    for (Object key : rowsByKey.keySet()) {
      copyCounts[
          PartitionHash.computePartition(List.of(getKeyType()), List.of(key), partitionCount)]--;
    }
    return copyCounts;
  }

  /** Returns whether values of {@code type} are boxed and compared as the keys are. */
  public boolean isComparable(DataType type) {
    return getKeyType().kind().isInteger()
        ? type.kind().isInteger()
        : type.kind().isText() && type.kind() != TypeKind.CHAR;
  }

  /** Returns {@code key IN (the split keys)}; {@code key} must have a comparable type. */
  public Expression createIsSplit(Variable key) {
    DataType type =
        key.type().equals(getKeyType())
            ? key.type()
            : (key.type().kind().isInteger() ? DataType.BIGINT : DataType.TEXT);
    List<Expression> arguments = new ArrayList<>(List.of(Expressions.coerceTo(key, type)));
    rowsByKey.keySet().forEach(value -> arguments.add(new Literal(type, value)));
    return new Call(DataType.BOOLEAN, ScalarFunction.IN, arguments);
  }

  /** Returns whether {@code predicate} is true only if {@code key} is regular, and so not NULL. */
  public boolean impliesRegular(Expression predicate, Variable key) {
    if (!(predicate instanceof Call call)) {
      return false;
    }
    List<Expression> operands = call.arguments();
    return switch (call.function()) {
      case AND -> operands.stream().anyMatch(operand -> impliesRegular(operand, key));
      case OR -> operands.stream().allMatch(operand -> impliesRegular(operand, key));
      case NOT ->
          findListedValues(operands.getFirst(), key)
              .filter(values -> values.containsAll(rowsByKey.keySet()))
              .isPresent();
      default ->
          findListedValues(call, key)
              .filter(values -> Collections.disjoint(values, rowsByKey.keySet()))
              .isPresent();
    };
  }

  /** Returns whether {@code predicate} is true only if {@code key} is split or NULL. */
  public boolean impliesSplitOrNull(Expression predicate, Variable key) {
    if (!(predicate instanceof Call call)) {
      return false;
    }
    List<Expression> operands = call.arguments();
    return switch (call.function()) {
      case AND -> operands.stream().anyMatch(operand -> impliesSplitOrNull(operand, key));
      case OR -> operands.stream().allMatch(operand -> impliesSplitOrNull(operand, key));
      case IS_NULL -> operands.getFirst().equals(key);
      default -> findListedValues(call, key).filter(rowsByKey.keySet()::containsAll).isPresent();
    };
  }

  /** Returns the non-NULL constants of a predicate {@code key = c} or {@code key IN (c, ...)}. */
  private Optional<Set<Object>> findListedValues(Expression predicate, Variable key) {
    if (!(predicate instanceof Call call)
        || (call.function() != ScalarFunction.IN && call.function() != ScalarFunction.EQUAL)
        || !Expressions.stripLosslessCasts(call.arguments().getFirst()).equals(key)) {
      return Optional.empty();
    }
    List<Expression> candidates = call.arguments().subList(1, call.arguments().size());
    return candidates.stream()
            .allMatch(item -> item instanceof Literal && isComparable(item.type()))
        ? Optional.of(
            candidates.stream()
                .flatMap(item -> Optional.ofNullable(((Literal) item).value()).stream())
                .collect(Collectors.toSet()))
        : Optional.empty();
  }
}
