package dev.cohash.common.analysis;

import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.ManifestTotals;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives {@link PlanProperties} bottom-up and caches them by node. Not thread-safe. */
public final class PropertyDeriver {
  /** A {@link PartitionKey} in terms of the column indexes of one table. */
  private record TableKey(
      int tableId, PartitionKey.Kind kind, List<DataType> hashTypes, List<Integer> columnIndexes) {}

  /** Constant rows are searched for a key up to this count, which the split keys do not exceed. */
  private static final int MAX_INSPECTED_ROW_COUNT = 256;

  private final Catalog catalog;
  private final ManifestTotals totals;
  private final Map<Integer, SplitKeys> splitKeysByTable = new HashMap<>();
  private final IdentityHashMap<PlanNode, PlanProperties> cache = new IdentityHashMap<>();

  public PropertyDeriver(Catalog catalog, Manifest manifest) {
    this(catalog, ManifestTotals.getTotals(manifest));
    for (Table table : catalog.tables()) {
      manifest.findSplitKeys(table).ifPresent(keys -> splitKeysByTable.put(table.id(), keys));
    }
  }

  /** Derives the properties that plans would have if no key were split. */
  public PropertyDeriver(Catalog catalog, ManifestTotals totals) {
    this.catalog = catalog;
    this.totals = totals;
  }

  public Optional<SplitKeys> findSplitKeys(int tableId) {
    return Optional.ofNullable(splitKeysByTable.get(tableId));
  }

  public PlanProperties getProperties(PlanNode node) {
    PlanProperties properties = cache.get(node);
    if (properties == null) {
      properties = deriveProperties(node);
      cache.put(node, properties);
    }
    return properties;
  }

  private PlanProperties deriveProperties(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> deriveScan(scan);
      case PlanNode.Values values -> deriveValues(values);
      case PlanNode.Input _ -> new PlanProperties();
      case PlanNode.Filter filter -> {
        PlanProperties properties = getProperties(filter.input()).createCopy();
        addPredicate(properties, filter.predicate());
        yield properties;
      }
      case PlanNode.Project project -> deriveProject(project);
      case PlanNode.Join join -> deriveJoin(join);
      case PlanNode.Aggregate aggregate -> deriveAggregate(aggregate);
      case PlanNode.Expand expand ->
          deriveBranches(
              expand.outputs(),
              Collections.nCopies(expand.projections().size(), getProperties(expand.input())),
              expand.projections());
      case PlanNode.UnionAll union ->
          deriveBranches(
              union.outputs(),
              union.inputs().stream().map(this::getProperties).toList(),
              union.inputs().stream().map(PlanNode::getOutputs).toList());
      case PlanNode.Window window -> deriveWindow(window);
      case PlanNode.Sort sort -> getProperties(sort.input());
      case PlanNode.ForEachBucket loop -> getProperties(loop.input());
      case PlanNode.Limit limit -> {
        PlanProperties properties = getProperties(limit.input()).createCopy();
        if (limit.count() != null && limit.count() <= 1 && !properties.partitioned) {
          properties.rowKey = Set.of();
        }
        yield properties;
      }
      case PlanNode.ForEachPartition loop -> {
        PlanProperties properties = new PlanProperties();
        properties.sourceColumns.putAll(getProperties(loop.input()).sourceColumns);
        yield properties;
      }
      case PlanNode.Gather _, PlanNode.Broadcast _ -> {
        PlanProperties properties = getProperties(node.getInputs().getFirst()).createCopy();
        properties.partitioned = false;
        if (node instanceof PlanNode.Broadcast) {
          properties.partitionKeys.clear();
        }
        if (isEstimatedBroadcast(node)) {
          properties.dependencies.removeIf(dependency -> dependency.determinant().isEmpty());
        }
        yield properties;
      }
    };
  }

  /**
   * Such a broadcast may hold only an interval for a value. A column that equals it is then not
   * constant among the rows that may belong in the result, nor are those in one partition.
   */
  private boolean isEstimatedBroadcast(PlanNode node) {
    return node instanceof PlanNode.Broadcast
        && Plans.containsMatch(
            node,
            input ->
                input instanceof PlanNode.Scan scan
                    && !catalog.getTable(scan.tableId()).isReplicated());
  }

  private PlanProperties deriveScan(PlanNode.Scan scan) {
    Table table = catalog.getTable(scan.tableId());
    PlanProperties properties = new PlanProperties();
    properties.partitioned = !table.isReplicated();
    for (int index = 0; index < scan.outputs().size(); index++) {
      int columnIndex = scan.columnIndexes().get(index);
      Variable output = scan.outputs().get(index);
      properties.sourceColumns.put(output, new ColumnReference(table.id(), columnIndex));
      if (!totals.mayContainNull(table, columnIndex)) {
        properties.nonNullVariables.add(output);
      }
    }
    findScanVariables(scan, table.primaryKey())
        .ifPresent(
            primaryKey -> {
              properties.rowKey = Set.copyOf(primaryKey);
              properties.addDependency(primaryKey, scan.outputs());
            });
    for (TableKey key : getTableKeys(table)) {
      findScanVariables(scan, key.columnIndexes())
          .ifPresent(
              variables ->
                  properties.partitionKeys.add(
                      new PartitionKey(
                          key.tableId(),
                          key.kind(),
                          key.hashTypes(),
                          variables.stream().map(Set::of).toList())));
    }
    return properties;
  }

  /**
   * Returns the outputs for {@code columnIndexes}, if there are any and the scan reads them all.
   */
  public static Optional<List<Variable>> findScanVariables(
      PlanNode.Scan scan, List<Integer> columnIndexes) {
    if (columnIndexes.isEmpty() || !scan.columnIndexes().containsAll(columnIndexes)) {
      return Optional.empty();
    }
    return Optional.of(
        columnIndexes.stream()
            .map(columnIndex -> scan.outputs().get(scan.columnIndexes().indexOf(columnIndex)))
            .toList());
  }

  /** Returns the partition keys of {@code table}, those of its highest ancestor first. */
  private List<TableKey> getTableKeys(Table table) {
    List<TableKey> keys = new ArrayList<>();
    switch (table.distribution()) {
      case Distribution.Replicated _ -> {
        return keys;
      }
      case Distribution.Hashed(List<Integer> columnIndexes) -> {
        if (!columnIndexes.equals(table.primaryKey())) {
          keys.add(
              new TableKey(
                  table.id(),
                  PartitionKey.Kind.HASH_KEY,
                  listHashTypes(table, columnIndexes),
                  columnIndexes));
        }
      }
      case Distribution.Colocated(ForeignKey parentKey) -> {
        Table parent = catalog.getTable(parentKey.referencedTableId());
        for (TableKey key : getTableKeys(parent)) {
          inheritKey(table, parentKey, parent, key).ifPresent(keys::add);
        }
      }
    }
    if (!table.primaryKey().isEmpty()) {
      PartitionKey.Kind kind =
          splitKeysByTable.containsKey(table.id())
              ? PartitionKey.Kind.SPLIT_KEY
              : PartitionKey.Kind.PRIMARY_KEY;
      keys.add(
          new TableKey(
              table.id(), kind, listHashTypes(table, table.primaryKey()), table.primaryKey()));
    }
    return keys;
  }

  /** Returns an empty list unless {@code table} is hashed on exactly {@code columnIndexes}. */
  private static List<DataType> listHashTypes(Table table, List<Integer> columnIndexes) {
    return table.distribution().equals(new Distribution.Hashed(columnIndexes))
        ? columnIndexes.stream()
            .map(index -> PartitionHash.getHashType(table.columns().get(index).type()))
            .toList()
        : List.of();
  }

  /**
   * Maps a key of {@code parent} to the columns of {@code child}. A row with a NULL in any column
   * of its parent key is stored elsewhere, so a part of that key applies only if the rest has no
   * NULL. A padded column does not hold the parent's value.
   */
  private Optional<TableKey> inheritKey(
      Table child, ForeignKey parentKey, Table parent, TableKey key) {
    if (!parent.primaryKey().containsAll(key.columnIndexes())
        || KeyPadding.findPadding(child, parentKey, parent).positions().stream()
            .map(parent.primaryKey()::get)
            .anyMatch(key.columnIndexes()::contains)) {
      return Optional.empty();
    }
    List<Integer> columnIndexes =
        key.columnIndexes().stream()
            .map(index -> parentKey.columnIndexes().get(parent.primaryKey().indexOf(index)))
            .toList();
    return parentKey.columnIndexes().stream()
            .allMatch(
                index -> columnIndexes.contains(index) || !totals.mayContainNull(child, index))
        ? Optional.of(new TableKey(key.tableId(), key.kind(), key.hashTypes(), columnIndexes))
        : Optional.empty();
  }

  private static PlanProperties deriveValues(PlanNode.Values values) {
    PlanProperties properties = new PlanProperties();
    if (values.rows().rowCount() <= 1) {
      properties.rowKey = Set.of();
      properties.addDependency(List.of(), values.outputs());
    } else if (values.rows().rowCount() <= MAX_INSPECTED_ROW_COUNT) {
      for (int index = 0; index < values.outputs().size(); index++) {
        if (isKeyColumn(values.rows(), index)) {
          properties.rowKey = Set.of(values.outputs().get(index));
          properties.addDependency(properties.rowKey, values.outputs());
        }
      }
    }
    return properties;
  }

  /** Considers only the types whose values are equal exactly if their Java objects are. */
  private static boolean isKeyColumn(Batch rows, int columnIndex) {
    TypeKind kind = rows.types().get(columnIndex).kind();
    Set<@Nullable Object> values = new HashSet<>();
    return (kind.isInteger() || (kind.isText() && kind != TypeKind.CHAR))
        && IntStream.range(0, rows.rowCount())
            .allMatch(rowIndex -> values.add(rows.getValue(rowIndex, columnIndex)));
  }

  /** Adds the keys that determine the partition because {@code predicate} rejects split keys. */
  private void addRegularKeys(PlanProperties properties, Expression predicate) {
    for (PartitionKey key : List.copyOf(properties.partitionKeys)) {
      if (key.kind() == PartitionKey.Kind.SPLIT_KEY) {
        SplitKeys splitKeys = findSplitKeys(key.tableId()).orElseThrow();
        if (key.columns().getFirst().stream()
            .anyMatch(variable -> splitKeys.impliesRegular(predicate, variable))) {
          properties.partitionKeys.add(key.replaceKind(PartitionKey.Kind.PRIMARY_KEY));
        }
      }
    }
  }

  private void addPredicate(PlanProperties properties, Expression predicate) {
    addRegularKeys(properties, predicate);
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      properties.nonNullVariables.addAll(NullAnalysis.getNullRejectedVariables(conjunct));
      if (conjunct instanceof Call call && call.function() == ScalarFunction.EQUAL) {
        Expression left = Expressions.stripLosslessCasts(call.arguments().getFirst());
        Expression right = Expressions.stripLosslessCasts(call.arguments().getLast());
        if (left instanceof Variable first && right instanceof Variable second) {
          properties.addEquivalence(first, second);
        } else if (left instanceof Variable variable && right instanceof Literal) {
          properties.addDependency(List.of(), List.of(variable));
        }
      }
    }
  }

  private PlanProperties deriveProject(PlanNode.Project project) {
    PlanProperties properties = getProperties(project.input()).createCopy();
    for (Assignment assignment : project.assignments()) {
      Variable output = assignment.output();
      Expression expression = Expressions.stripLosslessCasts(assignment.expression());
      if (properties.isAlwaysNull(expression)) {
        properties.nullVariables.add(output);
      }
      if (expression instanceof Variable source) {
        if (!source.equals(output)) {
          addAlias(properties, source, output, assignment.expression().equals(source));
        }
        continue;
      }
      if (!properties.isNullable(expression)) {
        properties.nonNullVariables.add(output);
      }
      if (Representations.preservesEquality(expression)) {
        properties.addDependency(Expressions.getVariables(expression), List.of(output));
      }
      if (expression instanceof Call call && call.function() == ScalarFunction.COALESCE) {
        addCoalescedPartitionKey(properties, call.arguments(), output);
      }
    }
    return properties;
  }

  /** Handles FULL JOIN USING: the first non-NULL of several values of one key is that key. */
  private static void addCoalescedPartitionKey(
      PlanProperties properties, List<Expression> arguments, Variable output) {
    for (PartitionKey key : List.copyOf(properties.partitionKeys)) {
      Set<Expression> members = new HashSet<>();
      PartitionKey combined = key;
      for (PartitionKey other : properties.partitionKeys) {
        if (key.canCombineWith(other)) {
          members.addAll(other.columns().getFirst());
          combined = combined.combineWith(other);
        }
      }
      if (key.columns().size() == 1 && members.containsAll(arguments)) {
        properties.partitionKeys.add(combined.replaceColumns(List.of(Set.of(output))));
        return;
      }
    }
  }

  private static void addAlias(
      PlanProperties properties, Variable source, Variable alias, boolean sameType) {
    properties.addEquivalence(source, alias);
    if (sameType) {
      properties
          .findSourceColumn(source)
          .ifPresent(column -> properties.sourceColumns.put(alias, column));
    }
  }

  private PlanProperties deriveJoin(PlanNode.Join join) {
    PlanProperties left = getProperties(join.left());
    PlanProperties right = getProperties(join.right());
    PlanProperties properties = new PlanProperties();
    addJoinInput(properties, left, join.type() == JoinType.FULL);
    List<JoinKey> strictKeys = join.keys().stream().filter(key -> !key.nullsEqual()).toList();
    if (join.type() == JoinType.SEMI || join.type() == JoinType.ANTI) {
      properties.rowKey = left.rowKey;
      properties.periods.addAll(left.periods);
      properties.partitioned |= right.partitioned;
      if (join.type() == JoinType.SEMI) {
        strictKeys.forEach(key -> properties.nonNullVariables.add(key.left()));
      }
      return properties;
    }
    addJoinInput(properties, right, join.type() != JoinType.INNER);
    List<Variable> leftKeys = join.keys().stream().map(JoinKey::left).toList();
    if (join.type() == JoinType.FULL) {
      return properties;
    }
    if (right.hasOneMatch(join)) {
      properties.rowKey = left.rowKey;
      if (join.condition().equals(Literal.TRUE)
          && !(leftKeys.isEmpty() && isEstimatedBroadcast(join.right()))) {
        properties.addDependency(leftKeys, join.right().getOutputs());
      }
    } else if (join.type() == JoinType.INNER && left.isUnique(leftKeys)) {
      properties.rowKey = right.rowKey;
    } else if (left.rowKey != null && right.rowKey != null) {
      properties.rowKey = Set.copyOf(Sets.union(left.rowKey, right.rowKey));
    }
    if (join.type() == JoinType.INNER) {
      strictKeys.forEach(key -> properties.nonNullVariables.add(key.left()));
      join.keys().forEach(key -> properties.addEquivalence(key.left(), key.right()));
      addPredicate(properties, join.condition());
    } else {
      join.keys().forEach(key -> properties.addPartitionKeyAlias(key.left(), key.right()));
    }
    return properties;
  }

  private static void addJoinInput(
      PlanProperties properties, PlanProperties input, boolean nullExtended) {
    properties.partitioned |= input.partitioned;
    properties.nullVariables.addAll(input.nullVariables);
    properties.sourceColumns.putAll(input.sourceColumns);
    properties.partitionKeys.addAll(input.partitionKeys);
    if (!nullExtended) {
      properties.nonNullVariables.addAll(input.nonNullVariables);
    }
    // A dependency survives rows of NULLs only if no real row has an all-NULL determinant.
    input.dependencies.stream()
        .filter(
            dependency ->
                !nullExtended
                    || !Collections.disjoint(dependency.determinant(), input.nonNullVariables))
        .forEach(properties.dependencies::add);
  }

  private PlanProperties deriveAggregate(PlanNode.Aggregate aggregate) {
    PlanProperties input = getProperties(aggregate.input());
    PlanProperties properties = input.createCopy();
    Set<Variable> determined = input.getDependentVariables(aggregate.keys());
    if (aggregate.keys().isEmpty()) {
      // The only row also exists for empty input, so no fact about input rows applies to it.
      properties.dependencies.clear();
      properties.nonNullVariables.clear();
      properties.nullVariables.clear();
      determined.clear();
    }
    properties.partitionKeys.removeIf(
        key -> key.columns().stream().anyMatch(column -> Collections.disjoint(column, determined)));
    properties.rowKey = Set.copyOf(aggregate.keys());
    properties.addDependency(aggregate.keys(), aggregate.getOutputs());
    for (AggregateCall call : aggregate.calls()) {
      if (call.function() == AggregateFunction.COUNT
          || (!aggregate.keys().isEmpty()
              && call.filter() == null
              && call.arguments().stream().noneMatch(input::isNullable))) {
        properties.nonNullVariables.add(call.output());
      }
      if (!call.arguments().isEmpty() && call.arguments().getFirst() instanceof Variable argument) {
        addAggregatedColumn(properties, call, argument, determined.contains(argument));
      }
    }
    return properties;
  }

  private static void addAggregatedColumn(
      PlanProperties properties, AggregateCall call, Variable argument, boolean determined) {
    switch (call.function()) {
      case ANY_VALUE, MIN, MAX, SINGLE_VALUE -> {
        if (determined && call.filter() == null) {
          properties.addEquivalence(argument, call.output());
        }
        properties
            .findSourceColumn(argument)
            .ifPresent(column -> properties.sourceColumns.put(call.output(), column));
      }
      default -> {}
    }
  }

  private PlanProperties deriveWindow(PlanNode.Window window) {
    PlanProperties properties = getProperties(window.input()).createCopy();
    for (WindowCall call : window.calls()) {
      Periods.matchCall(window, call).ifPresent(properties.periods::add);
      if (call.function() == WindowCall.Function.ROW_NUMBER) {
        Set<Variable> key = new HashSet<>(window.partitionBy());
        key.add(call.output());
        properties.nonNullVariables.add(call.output());
        properties.addDependency(key, window.getOutputs());
        if (properties.rowKey == null) {
          properties.rowKey = key;
        } else {
          properties.addDependency(key, properties.rowKey);
        }
      }
    }
    return properties;
  }

  /** Keeps what holds in every branch of a UnionAll or Expand; {@code rows} define its outputs. */
  private static PlanProperties deriveBranches(
      List<Variable> outputs,
      List<PlanProperties> branches,
      List<? extends List<? extends Expression>> rows) {
    PlanProperties common = null;
    for (int index = 0; index < branches.size(); index++) {
      PlanProperties branch = renameOutputs(branches.get(index), rows.get(index), outputs);
      if (common == null) {
        common = branch;
        continue;
      }
      common.partitioned |= branch.partitioned;
      common.nonNullVariables.retainAll(branch.nonNullVariables);
      // A branch that outputs a NULL constant does not contradict the lineage of another.
      for (int column = 0; column < outputs.size(); column++) {
        Variable output = outputs.get(column);
        if (!(rows.get(index).get(column) instanceof Literal literal && literal.value() == null)
            && !common.findSourceColumn(output).equals(branch.findSourceColumn(output))) {
          common.sourceColumns.remove(output);
        }
      }
      List<PartitionKey> sharedKeys =
          common.partitionKeys.stream()
              .flatMap(
                  key ->
                      branch.partitionKeys.stream()
                          .flatMap(other -> key.intersectWith(other).stream()))
              .distinct()
              .toList();
      common.partitionKeys.clear();
      common.partitionKeys.addAll(sharedKeys);
    }
    return common == null ? new PlanProperties() : common;
  }

  private static PlanProperties renameOutputs(
      PlanProperties input, List<? extends Expression> row, List<Variable> outputs) {
    PlanProperties properties = new PlanProperties();
    properties.partitioned = input.partitioned;
    for (int index = 0; index < outputs.size(); index++) {
      Variable output = outputs.get(index);
      if (!input.isNullable(row.get(index))) {
        properties.nonNullVariables.add(output);
      }
      if (row.get(index) instanceof Variable source) {
        input
            .findSourceColumn(source)
            .ifPresent(column -> properties.sourceColumns.put(output, column));
      }
    }
    for (PartitionKey key : input.partitionKeys) {
      List<Set<Variable>> columns = new ArrayList<>();
      for (Set<Variable> column : key.columns()) {
        Set<Variable> renamed = new HashSet<>();
        for (int index = 0; index < outputs.size(); index++) {
          if (row.get(index) instanceof Variable source && column.contains(source)) {
            renamed.add(outputs.get(index));
          }
        }
        columns.add(renamed);
      }
      if (columns.stream().noneMatch(Set::isEmpty)) {
        properties.partitionKeys.add(key.replaceColumns(columns));
      }
    }
    return properties;
  }
}
