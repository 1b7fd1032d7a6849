package dev.cohash.estimation.manifest;

import com.google.common.graph.Traverser;
import dev.cohash.common.analysis.ColumnReference;
import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.ManifestTotals;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Upper bounds of the row counts of a per-partition plan.
 *
 * @param measuredMatches bounds the matches of a left row in a join whose right input is not
 *     partitioned
 */
record RowCountBounds(
    Catalog catalog,
    Manifest manifest,
    PropertyDeriver properties,
    ToDoubleFunction<PlanNode.Join> measuredMatches) {

  double getMaxRowCount(PlanNode node, PartitionSummary summary, Extent extent) {
    return switch (node) {
      case PlanNode.Scan scan -> getTableRowCount(scan.tableId(), summary, extent);
      case PlanNode.Values values -> values.rows().rowCount();
      case PlanNode.Broadcast _ -> Double.POSITIVE_INFINITY;
      case PlanNode.Join join -> getMaxJoinRowCount(join, summary, extent);
      case PlanNode.Expand expand ->
          expand.projections().size() * getMaxRowCount(expand.input(), summary, extent);
      case PlanNode.Aggregate aggregate ->
          aggregate.keys().isEmpty()
              ? Double.POSITIVE_INFINITY
              : getMaxGroupCount(aggregate.input(), aggregate.keys(), summary, extent);
      case PlanNode.Filter filter ->
          Math.min(
              getMaxRowCount(filter.input(), summary, extent),
              countKeys(findRowKeys(filter), summary, extent));
      default ->
          node.getInputs().stream()
              .mapToDouble(input -> getMaxRowCount(input, summary, extent))
              .sum();
    };
  }

  /** Returns an upper bound of the distinct values of {@code variables} in {@code node}. */
  double getMaxGroupCount(
      PlanNode node, Collection<Variable> variables, PartitionSummary summary, Extent extent) {
    return Math.min(
        getMaxRowCount(node, summary, extent),
        countKeys(findDeterminingKeys(node, variables), summary, extent));
  }

  /** Returns an upper bound of the distinct non-NULL values of {@code value} in {@code node}. */
  double getMaxValueCount(
      PlanNode node, Expression value, PartitionSummary summary, Extent extent) {
    return Math.min(
        getMaxRowCount(node, summary, extent),
        countKeys(findValueKeys(node, value), summary, extent));
  }

  /** Returns how often one row of {@code source}, a node below {@code node}, can appear in it. */
  double getMaxRepetitions(PlanNode node, PlanNode source, PartitionSummary summary) {
    if (node.equals(source)) {
      return isPartitioned(source) ? 1 : Double.POSITIVE_INFINITY;
    }
    for (PlanNode input : node.getInputs()) {
      if (Plans.containsMatch(input, source::equals)) {
        double repetitions = getMaxRepetitions(input, source, summary);
        if (node instanceof PlanNode.Join join && !filtersLeft(join)) {
          boolean isLeft = input.equals(join.left());
          boolean hasOneMatch = isLeft ? isRightUnique(join) : isLeftUnique(join);
          return hasOneMatch ? repetitions : repetitions * getMaxMatches(join, !isLeft, summary);
        }
        return node instanceof PlanNode.Expand expand
            ? repetitions * expand.projections().size()
            : repetitions;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the partitioned tables whose rows, together, correspond best to those of {@code node}.
   * A partition without rows in any of them has no rows of {@code node}.
   */
  List<Integer> findGrainTables(PlanNode node) {
    if (node instanceof PlanNode.Scan scan) {
      return List.of(scan.tableId());
    }
    Optional<Integer> keyTable = findSmallestTable(findRowKeys(node));
    if (keyTable.isPresent()) {
      return List.of(keyTable.get());
    }
    List<PlanNode> inputs =
        node instanceof PlanNode.Join join ? findGrainInputs(join) : node.getInputs();
    return inputs.stream()
        .filter(this::isPartitioned)
        .flatMap(input -> findGrainTables(input).stream())
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Returns the tables whose root keys decide the row count of {@code node}: its grain tables, and
   * both sides of each join that pairs many rows of a root key with many.
   */
  Set<Integer> findSizeTables(PlanNode node) {
    Set<Integer> tableIds = new TreeSet<>(findGrainTables(node));
    collectPairedTables(node, tableIds);
    return tableIds;
  }

  /** Returns whether {@code join} may match many rows of a root key with many. */
  private boolean pairsRows(PlanNode.Join join) {
    return isPartitioned(join.left())
        && isPartitioned(join.right())
        && !filtersLeft(join)
        && !isLeftUnique(join)
        && !isRightUnique(join);
  }

  private void collectPairedTables(PlanNode node, Set<Integer> tableIds) {
    List<PlanNode> inputs = node.getInputs().stream().filter(this::isPartitioned).toList();
    if (node instanceof PlanNode.Join join && pairsRows(join)) {
      inputs.forEach(input -> tableIds.addAll(findGrainTables(input)));
    }
    inputs.forEach(input -> collectPairedTables(input, tableIds));
  }

  double getTableRowCount(int tableId, PartitionSummary summary, Extent extent) {
    if (catalog.getTable(tableId).isReplicated()) {
      return (double) manifest.replicated().statistics().getTable(tableId).rowCount();
    }
    return (double) summary.getRowCount(tableId, extent);
  }

  /** Returns the smallest table that has a row for each non-NULL value of {@code value}. */
  Optional<Integer> findValueTable(PlanNode node, Expression value) {
    return findSmallestTable(findValueKeys(node, value));
  }

  private Optional<Integer> findSmallestTable(List<PartitionKey> keys) {
    return keys.stream()
        .filter(key -> key.kind() != PartitionKey.Kind.HASH_KEY)
        .map(PartitionKey::tableId)
        .min(Comparator.comparingLong(ManifestTotals.getTotals(manifest)::getRowCount));
  }

  /** Returns an upper bound of the number of values that holds for each of {@code keys}. */
  private double countKeys(List<PartitionKey> keys, PartitionSummary summary, Extent extent) {
    double count = Double.POSITIVE_INFINITY;
    for (PartitionKey key : keys) {
      if (key.kind() != PartitionKey.Kind.HASH_KEY) {
        count = Math.min(count, getTableRowCount(key.tableId(), summary, extent));
      } else if (extent != Extent.TOTAL) {
        count = Math.min(count, 1);
      }
    }
    return count;
  }

  /**
   * Returns the keys on which an Aggregate, or a Filter such as that of a row number, is unique.
   */
  private List<PartitionKey> findRowKeys(PlanNode node) {
    return switch (node) {
      case PlanNode.Aggregate aggregate -> findDeterminingKeys(aggregate.input(), aggregate.keys());
      case PlanNode.Filter _ -> findNonNullKeys(node, properties.getProperties(node)::isUnique);
      default -> List.of();
    };
  }

  private List<PartitionKey> findValueKeys(PlanNode node, Expression value) {
    List<PartitionKey> keys =
        new ArrayList<>(findDeterminingKeys(node, Expressions.getVariables(value)));
    if (Expressions.stripLosslessCasts(value) instanceof Variable variable) {
      properties.getProperties(node).getPartitionKeys().stream()
          .filter(key -> key.columns().stream().allMatch(column -> column.contains(variable)))
          .forEach(keys::add);
    }
    return keys;
  }

  private List<PartitionKey> findDeterminingKeys(PlanNode node, Collection<Variable> variables) {
    PlanProperties rows = properties.getProperties(node);
    return findNonNullKeys(node, key -> rows.getDependentVariables(key).containsAll(variables));
  }

  private List<PartitionKey> findNonNullKeys(PlanNode node, Predicate<List<Variable>> isMatch) {
    PlanProperties rows = properties.getProperties(node);
    return rows.getPartitionKeys().stream()
        .filter(
            key -> {
              List<Variable> variables =
                  key.columns().stream()
                      .flatMap(
                          column ->
                              column.stream()
                                  .filter(variable -> !rows.isNullable(variable))
                                  .limit(1))
                      .toList();
              return variables.size() == key.columns().size() && isMatch.test(variables);
            })
        .toList();
  }

  private double getMaxJoinRowCount(PlanNode.Join join, PartitionSummary summary, Extent extent) {
    double leftCount = getMaxRowCount(join.left(), summary, extent);
    if (filtersLeft(join) || (leftCount == 0 && join.type() != JoinType.FULL)) {
      return leftCount;
    }
    double rightCount = getMaxRowCount(join.right(), summary, extent);
    double unmatchedRightCount = join.type() == JoinType.FULL ? rightCount : 0;
    if (isRightUnique(join) && isPartitioned(join.left())) {
      return leftCount + unmatchedRightCount;
    }
    if (isLeftUnique(join) && isPartitioned(join.right())) {
      return rightCount + (join.type() == JoinType.INNER ? 0 : leftCount);
    }
    if (!isPartitioned(join.left())) {
      double pairCount = leftCount == 0 || rightCount == 0 ? 0 : leftCount * rightCount;
      return (join.type() == JoinType.INNER ? pairCount : Math.max(pairCount, leftCount))
          + unmatchedRightCount;
    }
    double pairCount =
        getMaxPairCount(join, summary, extent) + (join.type() == JoinType.INNER ? 0 : leftCount);
    return Math.min(pairCount, leftCount * getMaxMatches(join, false, summary))
        + unmatchedRightCount;
  }

  /** With a and b rows per key, the matches Σab are at most √(Σa²·Σb²). */
  private double getMaxPairCount(PlanNode.Join join, PartitionSummary summary, Extent extent) {
    List<Variable> leftKeys = join.keys().stream().map(JoinKey::left).toList();
    List<Variable> rightKeys = join.keys().stream().map(JoinKey::right).toList();
    Optional<ColumnReference> left = findNumberingColumn(join.left(), leftKeys);
    Optional<ColumnReference> right = findNumberingColumn(join.right(), rightKeys);
    if (left.isEmpty()
        || right.isEmpty()
        || getMatchExtent(join.right(), rightKeys) == Extent.TOTAL) {
      return Double.POSITIVE_INFINITY;
    }
    double count =
        Math.sqrt(
            sumSquaredCounts(left.get(), summary, extent)
                * sumSquaredCounts(right.get(), summary, extent));
    boolean isOrdered = left.equals(right) && ordersPairs(join, left.get());
    return Double.isNaN(count)
        ? Double.POSITIVE_INFINITY
        : Math.ceil(isOrdered ? count / 2 : count);
  }

  /**
   * Returns whether {@code join} requires {@code column} to be less in one input than in the other.
   */
  private boolean ordersPairs(PlanNode.Join join, ColumnReference column) {
    return Expressions.splitConjuncts(join.condition()).stream()
        .anyMatch(
            conjunct ->
                conjunct instanceof Call call
                    && (call.function() == ScalarFunction.LESS
                        || call.function() == ScalarFunction.GREATER)
                    && join.getInputs().stream()
                        .allMatch(input -> readsColumn(call, input, column)));
  }

  private boolean readsColumn(Call call, PlanNode input, ColumnReference column) {
    return input.getOutputs().stream()
        .filter(call.arguments()::contains)
        .map(properties.getProperties(input)::findSourceColumn)
        .anyMatch(Optional.of(column)::equals);
  }

  /**
   * The sum of k different integers is at least k(k + 1)/2 if all are positive, and k less with 0.
   */
  private double sumSquaredCounts(
      ColumnReference numbering, PartitionSummary summary, Extent extent) {
    ColumnStatistics column = summary.getColumn(numbering.tableId(), numbering.columnIndex());
    if (column.min() < 0) {
      return Double.POSITIVE_INFINITY;
    }
    double total = column.sum() + summary.getSumError(numbering.tableId(), numbering.columnIndex());
    return 2 * (extent == Extent.TOTAL ? total : column.maxFamilyAbsoluteSum())
        + (column.min() < 1 ? getTableRowCount(numbering.tableId(), summary, extent) : 0);
  }

  /**
   * Returns how many rows of one input of {@code join} may match a row of the other, at least 1.
   */
  private double getMaxMatches(PlanNode.Join join, boolean isLeft, PartitionSummary summary) {
    PlanNode input = isLeft ? join.left() : join.right();
    List<Variable> keys =
        join.keys().stream().map(isLeft ? JoinKey::left : JoinKey::right).toList();
    if (input instanceof PlanNode.Broadcast && !isLeft) {
      return measuredMatches.applyAsDouble(join);
    }
    double count = getMaxRowsPerKey(input, keys, summary, getMatchExtent(input, keys));
    return isLeft || isPartitioned(input)
        ? count
        : Math.min(count, measuredMatches.applyAsDouble(join));
  }

  /** See {@link RowSource#getMaxRowsPerKey}. */
  double getMaxRowsPerKey(PlanNode node, List<Variable> keys, PartitionSummary summary) {
    PlanProperties rows = properties.getProperties(node);
    Extent extent =
        rows.getLocality(keys) instanceof Locality.Spanning ? Extent.TOTAL : Extent.ROOT_KEY;
    return rows.isUnique(keys) ? 1 : getMaxRowsPerKey(node, keys, summary, extent);
  }

  private double getMaxRowsPerKey(
      PlanNode input, List<Variable> keys, PartitionSummary summary, Extent extent) {
    double numberCount =
        findNumberingColumn(input, keys)
            .map(column -> summary.getColumn(column.tableId(), column.columnIndex()))
            .map(column -> column.max() - column.min() + 1)
            .orElse(Double.POSITIVE_INFINITY);
    return Math.max(1, Math.min(numberCount, getMaxRowCount(input, summary, extent)));
  }

  /**
   * Returns an integer column, such as a line number, in which the rows of {@code input} that agree
   * on {@code keys} differ, because it is the rest of a primary key.
   */
  private Optional<ColumnReference> findNumberingColumn(PlanNode input, List<Variable> keys) {
    PlanProperties rows = properties.getProperties(input);
    Set<Variable> fixed = rows.getDependentVariables(keys);
    for (PlanNode node :
        Traverser.<PlanNode>forTree(
                parent -> parent instanceof PlanNode.Broadcast ? List.of() : parent.getInputs())
            .breadthFirst(input)) {
      if (node instanceof PlanNode.Scan scan
          && isPartitioned(scan)
          && rows.isUnique(scan.outputs())) {
        Table table = catalog.getTable(scan.tableId());
        List<Integer> freeColumns = new ArrayList<>(table.primaryKey());
        scan.outputs().stream()
            .filter(fixed::contains)
            .map(output -> PlanFacts.getColumnIndex(scan, output))
            .forEach(freeColumns::remove);
        if (freeColumns.size() == 1
            && table.columns().get(freeColumns.getFirst()).type().kind().isInteger()) {
          return Optional.of(new ColumnReference(table.id(), freeColumns.getFirst()));
        }
      }
    }
    return Optional.empty();
  }

  /** The rows with one value of a split key are many families. */
  private Extent getMatchExtent(PlanNode input, List<Variable> keys) {
    return manifest.splitRows().isEmpty()
            || !(properties.getProperties(input).getLocality(keys) instanceof Locality.Spanning)
        ? Extent.ROOT_KEY
        : Extent.TOTAL;
  }

  /** An input whose unmatched rows are preserved is always among the results. */
  private List<PlanNode> findGrainInputs(PlanNode.Join join) {
    if (join.type() == JoinType.FULL || !isPartitioned(join.left())) {
      return join.getInputs();
    }
    boolean followsRight =
        !filtersLeft(join)
            && isPartitioned(join.right())
            && !isRightUnique(join)
            && isLeftUnique(join);
    if (!followsRight) {
      return List.of(join.left());
    }
    return join.type() == JoinType.INNER ? List.of(join.right()) : join.getInputs();
  }

  private static boolean filtersLeft(PlanNode.Join join) {
    return join.type() == JoinType.SEMI || join.type() == JoinType.ANTI;
  }

  private boolean isRightUnique(PlanNode.Join join) {
    return properties.getProperties(join.right()).hasOneMatch(join);
  }

  private boolean isLeftUnique(PlanNode.Join join) {
    return properties
        .getProperties(join.left())
        .isUnique(join.keys().stream().map(JoinKey::left).toList());
  }

  private boolean isPartitioned(PlanNode node) {
    return properties.getProperties(node).isPartitioned();
  }
}
