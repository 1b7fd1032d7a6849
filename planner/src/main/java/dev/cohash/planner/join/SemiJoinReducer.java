package dev.cohash.planner.join;

import dev.cohash.common.expression.Literal;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.RelationEstimator;
import dev.cohash.planner.support.Rewrites;
import java.util.List;
import java.util.Optional;

/**
 * Restricts an aggregate that is computed in an earlier round to the keys that its join can use. If
 * a query reads the products of one brand, it needs the average prices of only those products.
 */
public final class SemiJoinReducer {
  /** A filtered plan over replicated tables, and its output that holds every value of a key. */
  private record Dimension(PlanNode plan, Variable key) {}

  private final PlannerContext context;

  private SemiJoinReducer(PlannerContext context) {
    this.context = context;
  }

  public static PlanNode reduceAggregates(PlanNode plan, PlannerContext context) {
    PlanNode node = Rewrites.mapInputs(plan, input -> reduceAggregates(input, context));
    if (!(node instanceof PlanNode.Join join) || join.type() == JoinType.FULL) {
      return node;
    }
    SemiJoinReducer reducer = new SemiJoinReducer(context);
    for (JoinKey key : join.keys()) {
      Optional<PlanNode> reduced =
          key.nullsEqual()
              ? Optional.empty()
              : reducer
                  .findDimension(join.left(), key.left())
                  .flatMap(
                      dimension -> reducer.restrictAggregate(join.right(), key.right(), dimension));
      if (reduced.isPresent()) {
        return join.replaceInputs(List.of(join.left(), reduced.get()));
      }
    }
    return join;
  }

  private Optional<Dimension> findDimension(PlanNode node, Variable variable) {
    if (!node.getOutputs().contains(variable)) {
      return Optional.empty();
    }
    if (!context.getProperties(node).isPartitioned()) {
      // A copy of a limit or a window could break ties differently.
      return Plans.containsMatch(node, PlanNode.Filter.class::isInstance)
              && !Plans.containsMatch(
                  node, item -> item instanceof PlanNode.Limit || item instanceof PlanNode.Window)
          ? Optional.of(new Dimension(node, variable))
          : Optional.empty();
    }
    if (node instanceof PlanNode.Join join
        && (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)) {
      Optional<Dimension> joined =
          join.keys().stream()
              .filter(key -> key.left().equals(variable))
              .flatMap(key -> findDimension(join.right(), key.right()).stream())
              .findFirst();
      if (joined.isPresent()) {
        return joined;
      }
    }
    return node.getInputs().stream()
        .flatMap(input -> findDimension(input, variable).stream())
        .findFirst();
  }

  private Optional<PlanNode> restrictAggregate(PlanNode node, Variable key, Dimension dimension) {
    if (node instanceof PlanNode.Filter || node instanceof PlanNode.Project) {
      return restrictAggregate(node.getInputs().getFirst(), key, dimension)
          .map(input -> node.replaceInputs(List.of(input)));
    }
    RelationEstimator estimator = new RelationEstimator(context);
    if (!(node instanceof PlanNode.Aggregate aggregate)
        || !aggregate.keys().contains(key)
        || !estimator.isLocal(aggregate.input())
        || estimator.isLocal(aggregate)) {
      return Optional.empty();
    }
    PlanCopy copy = new PlanCopy(dimension.plan(), context);
    PlanNode restricted =
        new PlanNode.Join(
            JoinType.SEMI,
            aggregate.input(),
            copy.getPlan(),
            List.of(new JoinKey(key, copy.getVariable(dimension.key()), false)),
            Literal.TRUE);
    return Optional.of(
        aggregate.replaceInputs(List.of(JoinOrderer.orderJoins(restricted, context))));
  }
}
