package dev.cohash.planner.support;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import java.util.Collection;
import java.util.List;

/**
 * Coarse estimates about a logical plan, for ordering joins. Keys decide the shape of a join tree;
 * these estimates only choose among the orders that the keys leave open, and the input to
 * broadcast.
 */
public record RelationEstimator(PlannerContext context) {
  private static final double GROUPS_PER_ROW = 0.1;

  /** Returns whether distribution will leave the rows of {@code node} in their partitions. */
  public boolean isLocal(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _ -> context.getProperties(node).isPartitioned();
      case PlanNode.Aggregate aggregate -> isGroupedLocally(aggregate.input(), aggregate.keys());
      case PlanNode.Window window -> isGroupedLocally(window.input(), window.partitionBy());
      case PlanNode.Limit limit -> Barriers.isBarrier(limit) && isLocal(limit.input());
      default -> node.getInputs().stream().anyMatch(this::isLocal);
    };
  }

  /**
   * Returns whether both inputs of {@code join} are in the partitions, but not in the same ones.
   */
  public boolean needsBroadcast(PlanNode.Join join) {
    return isLocal(join.left())
        && isLocal(join.right())
        && !Joins.isColocated(
            context.getProperties(join.left()), context.getProperties(join.right()), join.keys());
  }

  /** Returns 1 for the rows of a root table, one more for each level below, and otherwise 0. */
  public int getHierarchyDepth(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> getTableDepth(scan.tableId());
      case PlanNode.Aggregate _, PlanNode.Limit _ -> 0;
      default -> node.getInputs().stream().mapToInt(this::getHierarchyDepth).max().orElse(0);
    };
  }

  public double estimateRowCount(PlanNode node) {
    return estimateUnfilteredRowCount(node) * estimateSelectivity(node);
  }

  public double estimateUnfilteredRowCount(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> context.getRowCount(scan.tableId());
      case PlanNode.Values values -> values.rows().rowCount();
      case PlanNode.Aggregate aggregate -> estimateGroupCount(aggregate.input(), aggregate.keys());
      case PlanNode.Limit limit when limit.count() != null -> limit.count().doubleValue();
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ ->
          node.getInputs().stream().mapToDouble(this::estimateUnfilteredRowCount).sum();
      default -> node.getInputs().stream().mapToDouble(this::estimateRowCount).sum();
    };
  }

  /** Returns the number of distinct values of {@code keys} in the rows of {@code node}. */
  public double estimateGroupCount(PlanNode node, Collection<Variable> keys) {
    if (keys.isEmpty()) {
      return 1;
    }
    double rowCount = estimateRowCount(node);
    if (context.getProperties(node).isUnique(keys)) {
      return rowCount;
    }
    double combinationCount = countCombinations(node, keys);
    return Double.isFinite(combinationCount)
        ? Math.min(rowCount, combinationCount)
        : GROUPS_PER_ROW * rowCount;
  }

  /** Returns how many values {@code keys} can have in any number of rows, which may be infinity. */
  public double countCombinations(PlanNode node, Collection<Variable> keys) {
    return keys.stream()
        .mapToDouble(
            new ValueEstimator(context.getProperties(node), context)::estimateDistinctCount)
        .reduce(1, (first, second) -> first * second);
  }

  /** Returns the fraction of rows that pass the filters of {@code node}. */
  public double estimateSelectivity(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter ->
          estimateSelectivity(filter.input())
              * new ValueEstimator(context.getProperties(filter.input()), context)
                  .estimateSelectivity(filter.predicate());
      case PlanNode.Project project -> estimateSelectivity(project.input());
      case PlanNode.Join join when join.type() == JoinType.LEFT || join.type() == JoinType.ANTI ->
          estimateSelectivity(join.left());
      case PlanNode.Join join ->
          estimateSelectivity(join.left()) * estimateSelectivity(join.right());
      default -> 1;
    };
  }

  private boolean isGroupedLocally(PlanNode input, List<Variable> keys) {
    return !keys.isEmpty()
        && isLocal(input)
        && !(context.getProperties(input).getLocality(keys) instanceof Locality.Spanning);
  }

  private int getTableDepth(int tableId) {
    return switch (context.getCatalog().getTable(tableId).distribution()) {
      case Distribution.Replicated _ -> 0;
      case Distribution.Hashed _ -> 1;
      case Distribution.Colocated(ForeignKey parentKey) ->
          1 + getTableDepth(parentKey.referencedTableId());
    };
  }
}
