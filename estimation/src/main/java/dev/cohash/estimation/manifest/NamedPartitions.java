package dev.cohash.estimation.manifest;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import dev.cohash.estimation.bounds.value.Range;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/** Finds the only partitions that can hold rows of a plan whose filter names root keys. */
public final class NamedPartitions {
  /** With more keys than this, their rows are spread like any other rows. */
  private static final int MAX_KEY_COUNT = 1000;

  private NamedPartitions() {}

  /** Returns the number of named keys in each partition, unless the plan names no keys. */
  public static Optional<int[]> countNamedKeys(RowSource source) {
    Catalog catalog = source.getCatalog();
    for (PartitionKey key : source.getProperties().getPartitionKeys()) {
      Table table = catalog.getTable(key.tableId());
      if (table.distribution() instanceof Distribution.Hashed(List<Integer> hashedColumns)
          && key.kind() != PartitionKey.Kind.SPLIT_KEY
          && (key.kind() == PartitionKey.Kind.HASH_KEY
              || hashedColumns.equals(table.primaryKey()))) {
        List<DataType> types =
            hashedColumns.stream().map(index -> table.columns().get(index).type()).toList();
        Optional<Batch> keys = findKeys(source.getFacts(), key, types);
        if (keys.isPresent()) {
          int[] keyCounts = new int[catalog.partitionCount()];
          for (int partition :
              PartitionHash.computePartitions(keys.get(), catalog.partitionCount())) {
            keyCounts[partition]++;
          }
          return Optional.of(keyCounts);
        }
      }
    }
    return Optional.empty();
  }

  private static Optional<Batch> findKeys(PlanFacts facts, PartitionKey key, List<DataType> types) {
    List<List<Object>> valuesByColumn = new ArrayList<>();
    long keyCount = 1;
    for (int index = 0; index < types.size(); index++) {
      DataType type = types.get(index);
      Optional<List<Object>> values =
          key.columns().get(index).stream()
              .flatMap(variable -> findValues(facts, variable, type).stream())
              .findFirst();
      keyCount *= values.map(List::size).orElse(MAX_KEY_COUNT + 1);
      if (keyCount > MAX_KEY_COUNT || values.isEmpty()) {
        return Optional.empty();
      }
      valuesByColumn.add(values.get());
    }
    return Optional.of(Batch.fromRows(types, Lists.cartesianProduct(valuesByColumn)));
  }

  private static Optional<List<Object>> findValues(
      PlanFacts facts, Variable variable, DataType type) {
    // A variable of a wider type equals the key, but its values are not hashed as the key's are.
    if (!PartitionHash.getHashType(variable.type())
        .kind()
        .equals(PartitionHash.getHashType(type).kind())) {
      return Optional.empty();
    }
    Optional<List<Literal>> literals = facts.findRequiredValues(variable);
    if (literals.isPresent()) {
      // Rows with a NULL key span the partitions, and a numeric hashes only at the column's scale.
      return literals.get().stream()
              .allMatch(literal -> literal.value() != null && hasEncoding(literal, type))
          ? Optional.of(
              literals.get().stream()
                  .map(literal -> requireNonNull(literal.value()))
                  .distinct()
                  .toList())
          : Optional.empty();
    }
    Range range = facts.getFilterRange(variable);
    // The range says nothing about the rows in which an outer join sets the variable to NULL.
    boolean isRequired =
        facts.getRequiredConjuncts().stream()
            .anyMatch(conjunct -> NullAnalysis.rejectsNull(conjunct, Set.of(variable)));
    if (isRequired
        && type.kind().isInteger()
        && range.high() - range.low() < MAX_KEY_COUNT
        && range.getMagnitude() < 0x1p53) {
      return Optional.of(
          LongStream.rangeClosed((long) Math.ceil(range.low()), (long) Math.floor(range.high()))
              .<Object>mapToObj(Long::valueOf)
              .toList());
    }
    return Optional.empty();
  }

  private static boolean hasEncoding(Literal literal, DataType type) {
    return !(literal.value() instanceof BigDecimal decimal)
        || (type.scale() >= 0 && decimal.scale() <= type.scale());
  }
}
