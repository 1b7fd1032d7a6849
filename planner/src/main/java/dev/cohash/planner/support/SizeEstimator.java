package dev.cohash.planner.support;

import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.Function;

/** Estimates the rows that a distributed plan moves between processes. */
public final class SizeEstimator {
  /** For a key without statistics, which is usually a category or a period. */
  private static final double UNKNOWN_DISTINCT_COUNT = 30;

  private final PlannerContext context;
  private final RelationEstimator relations;
  private final boolean isPessimistic;
  private final Function<PlanNode.Gather, OptionalDouble> measurements;
  private final IdentityHashMap<PlanNode, Double> rowCounts = new IdentityHashMap<>();

  /**
   * Creates an estimator.
   *
   * @param isPessimistic whether filters keep all rows, and keys without statistics are unique
   * @param measurements returns the row count of a Gather, if it is known
   */
  public SizeEstimator(
      PlannerContext context,
      boolean isPessimistic,
      Function<PlanNode.Gather, OptionalDouble> measurements) {
    this.context = context;
    this.isPessimistic = isPessimistic;
    this.measurements = measurements;
    relations = new RelationEstimator(context);
  }

  public double estimateRowCount(PlanNode node) {
    Double rowCount = rowCounts.get(node);
    if (rowCount == null) {
      rowCount = computeRowCount(node);
      rowCounts.put(node, rowCount);
    }
    return rowCount;
  }

  /** Returns the groups of {@code aggregate}, times the values that its DISTINCT calls keep. */
  public double estimateStateCount(PlanNode.Aggregate aggregate) {
    double count = estimateRowCount(aggregate);
    for (AggregateCall call : aggregate.calls()) {
      if (call.distinct()) {
        Set<Variable> keys = new LinkedHashSet<>(aggregate.keys());
        Expressions.collectVariables(call.arguments().getFirst(), keys);
        count = Math.max(count, estimateGroupCount(aggregate.input(), keys));
      }
    }
    return count;
  }

  private double computeRowCount(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _, PlanNode.Values _ -> relations.estimateRowCount(node);
      case PlanNode.Gather gather ->
          measurements.apply(gather).orElseGet(() -> estimateRowCount(gather.input()));
      case PlanNode.Filter filter when !isPessimistic ->
          estimateRowCount(filter.input())
              * new ValueEstimator(context.getProperties(filter.input()), context)
                  .estimateSelectivity(filter.predicate());
      case PlanNode.Aggregate aggregate -> estimateGroupCount(aggregate.input(), aggregate.keys());
      case PlanNode.Limit limit when limit.count() != null ->
          Math.min(limit.count().doubleValue(), estimateRowCount(limit.input()));
      case PlanNode.Expand expand -> expand.projections().size() * estimateRowCount(expand.input());
      case PlanNode.Join join -> estimateJoin(join);
      default -> node.getInputs().stream().mapToDouble(this::estimateRowCount).sum();
    };
  }

  /** Assumes that a row of the larger input has one match, unless a filter has removed that. */
  private double estimateJoin(PlanNode.Join join) {
    double leftCount = estimateRowCount(join.left());
    return switch (join.type()) {
      case LEFT, ANTI -> leftCount;
      case SEMI -> leftCount * estimateSelectivity(join.right());
      case FULL -> leftCount + estimateRowCount(join.right());
      case INNER ->
          join.keys().isEmpty() && join.condition().equals(Literal.TRUE)
              ? leftCount * estimateRowCount(join.right())
              : Math.max(
                  leftCount * estimateSelectivity(join.right()),
                  estimateRowCount(join.right()) * estimateSelectivity(join.left()));
    };
  }

  private double estimateSelectivity(PlanNode node) {
    return isPessimistic ? 1 : relations.estimateSelectivity(node);
  }

  private double estimateGroupCount(PlanNode input, Collection<Variable> keys) {
    if (keys.isEmpty()) {
      return 1;
    }
    PlanProperties properties = context.getProperties(input);
    if (properties.isUnique(keys)) {
      return estimateRowCount(input);
    }
    double combinationCount = 1;
    for (Variable key : keys) {
      double count = new ValueEstimator(properties, context).estimateDistinctCount(key);
      double tableRowCount =
          properties
              .findSourceColumn(key)
              .map(column -> context.getRowCount(column.tableId()) + 1.0)
              .orElse(Double.POSITIVE_INFINITY);
      combinationCount *=
          Math.min(
              tableRowCount,
              Double.isFinite(count) || isPessimistic ? count : UNKNOWN_DISTINCT_COUNT);
    }
    return Math.min(combinationCount, estimateRowCount(input));
  }
}
