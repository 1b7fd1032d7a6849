package dev.cohash.planner.support;

import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.Locality;
import dev.cohash.common.plan.PlanNode;
import java.util.List;

/**
 * Coarse estimates about a logical plan, for ordering joins. Keys decide the shape of a join tree;
 * these estimates only choose among the orders that the keys leave open.
 */
public record RelationEstimator(PlannerContext context) {
  private static final double EQUALITY_SELECTIVITY = 0.05;
  private static final double DEFAULT_SELECTIVITY = 1.0 / 3;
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
      case PlanNode.Aggregate aggregate ->
          aggregate.keys().isEmpty() ? 1 : GROUPS_PER_ROW * estimateRowCount(aggregate.input());
      case PlanNode.Limit limit when limit.count() != null -> limit.count().doubleValue();
      default -> node.getInputs().stream().mapToDouble(this::estimateUnfilteredRowCount).sum();
    };
  }

  /** Returns the fraction of rows that pass the filters of {@code node}. */
  public double estimateSelectivity(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter filter ->
          estimateSelectivity(filter.input()) * estimateSelectivity(filter.predicate());
      case PlanNode.Project project -> estimateSelectivity(project.input());
      case PlanNode.Join join ->
          estimateSelectivity(join.left()) * estimateSelectivity(join.right());
      default -> 1;
    };
  }

  private static double estimateSelectivity(Expression predicate) {
    if (!(predicate instanceof Call call)) {
      return DEFAULT_SELECTIVITY;
    }
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case AND ->
          arguments.stream()
              .mapToDouble(RelationEstimator::estimateSelectivity)
              .reduce(1, (first, second) -> first * second);
      case OR ->
          Math.min(1, arguments.stream().mapToDouble(RelationEstimator::estimateSelectivity).sum());
      case NOT -> 1 - estimateSelectivity(arguments.getFirst());
      case EQUAL, IS_NULL, LIKE, ILIKE -> EQUALITY_SELECTIVITY;
      case NOT_EQUAL -> 1 - EQUALITY_SELECTIVITY;
      case IN -> Math.min(1, EQUALITY_SELECTIVITY * (arguments.size() - 1));
      default -> DEFAULT_SELECTIVITY;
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
