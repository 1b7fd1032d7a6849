package dev.cohash.planner.join;

import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.RelationEstimator;
import dev.cohash.planner.support.Rewrites;
import java.util.List;
import java.util.Optional;

/**
 * Restricts an aggregate or window below a join to the keys that the join can use. If a query reads
 * the products of one brand, it needs the average prices of only those products; if it reads the
 * orders of one week, it needs the totals of only their lines. The inputs of a join that is not
 * co-located are restricted likewise, since one of them will be broadcast.
 */
public final class SemiJoinReducer {
  /** Keeping a larger share of the rows is not worth a further join. */
  private static final double MAX_SELECTIVITY = 0.5;

  /**
   * A filtered plan over replicated tables or over one partitioned table and its parents, and its
   * output that holds every value of a key.
   */
  private record KeySource(PlanNode plan, Variable key) {}

  private final PlannerContext context;
  private final RelationEstimator estimator;

  private SemiJoinReducer(PlannerContext context) {
    this.context = context;
    estimator = new RelationEstimator(context);
  }

  public static PlanNode reduceAggregates(PlanNode plan, PlannerContext context) {
    PlanNode node = Rewrites.mapInputs(plan, input -> reduceAggregates(input, context));
    if (!(node instanceof PlanNode.Join join) || join.type() == JoinType.FULL) {
      return node;
    }
    SemiJoinReducer reducer = new SemiJoinReducer(context);
    PlanNode left = join.left();
    PlanNode right = join.right();
    for (JoinKey key : join.keys()) {
      if (key.nullsEqual()) {
        continue;
      }
      Optional<PlanNode> reducedRight = reducer.reduceInput(right, key.right(), left, key.left());
      if (reducedRight.isPresent()) {
        return join.replaceInputs(List.of(left, reducedRight.get()));
      }
      Optional<PlanNode> reducedLeft =
          join.type() == JoinType.INNER || join.type() == JoinType.SEMI
              ? reducer.reduceInput(left, key.left(), right, key.right())
              : Optional.empty();
      if (reducedLeft.isPresent()) {
        return join.replaceInputs(List.of(reducedLeft.get(), right));
      }
    }
    return reducer.reduceBroadcast(join);
  }

  /**
   * Applies each filtered replicated table that one input joins on a key to the other input too.
   */
  private PlanNode reduceBroadcast(PlanNode.Join join) {
    if (!estimator.needsBroadcast(join)) {
      return join;
    }
    PlanNode left = join.left();
    PlanNode right = join.right();
    for (JoinKey key : join.keys()) {
      if (!key.nullsEqual()) {
        right = joinReplicatedSource(right, key.right(), join.left(), key.left());
        if (join.type() == JoinType.INNER || join.type() == JoinType.SEMI) {
          left = joinReplicatedSource(left, key.left(), join.right(), key.right());
        }
      }
    }
    return join.replaceInputs(List.of(left, right));
  }

  private PlanNode joinReplicatedSource(
      PlanNode input, Variable key, PlanNode other, Variable otherKey) {
    return findSource(other, otherKey)
        .filter(source -> !context.getProperties(source.plan()).isPartitioned())
        .map(source -> joinCopy(JoinType.SEMI, input, key, source))
        .orElse(input);
  }

  private Optional<PlanNode> reduceInput(
      PlanNode input, Variable key, PlanNode other, Variable otherKey) {
    return Plans.containsMatch(
            input, node -> node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window)
        ? findSource(other, otherKey).flatMap(source -> restrictGroups(input, key, source))
        : Optional.empty();
  }

  private Optional<KeySource> findSource(PlanNode node, Variable variable) {
    if (!node.getOutputs().contains(variable)) {
      return Optional.empty();
    }
    if (!context.getProperties(node).isPartitioned()) {
      // A copy of a limit or a window could break ties differently.
      return Plans.containsMatch(node, PlanNode.Filter.class::isInstance)
              && !Plans.containsMatch(
                  node, item -> item instanceof PlanNode.Limit || item instanceof PlanNode.Window)
          ? Optional.of(new KeySource(node, variable))
          : Optional.empty();
    }
    if (isSelectiveLookup(node, variable)) {
      return Optional.of(new KeySource(node, variable));
    }
    if (node instanceof PlanNode.Join join
        && (join.type() == JoinType.INNER || join.type() == JoinType.SEMI)) {
      Optional<KeySource> joined =
          join.keys().stream()
              .filter(key -> key.left().equals(variable))
              .flatMap(key -> findSource(join.right(), key.right()).stream())
              .findFirst();
      if (joined.isPresent()) {
        return joined;
      }
    }
    return node.getInputs().stream()
        .flatMap(input -> findSource(input, variable).stream())
        .findFirst();
  }

  /** Returns whether a child row can find its row of {@code node} by index, and most find none. */
  private boolean isSelectiveLookup(PlanNode node, Variable key) {
    return context.getProperties(node).isUnique(List.of(key))
        && !Plans.containsMatch(
            node,
            item ->
                switch (item) {
                  case PlanNode.Scan _, PlanNode.Filter _, PlanNode.Project _ -> false;
                  case PlanNode.Join join -> join.type() != JoinType.INNER;
                  default -> true;
                })
        && estimator.estimateSelectivity(node) <= MAX_SELECTIVITY;
  }

  /** Returns {@code node} without the groups whose {@code key} is not in {@code source}. */
  private Optional<PlanNode> restrictGroups(PlanNode node, Variable key, KeySource source) {
    Optional<PlanNode> input =
        switch (node) {
          case PlanNode.Filter filter -> restrictGroups(filter.input(), key, source);
          case PlanNode.Project project
              when Rewrites.getDefinitions(project).get(key) instanceof Variable definition ->
              restrictGroups(project.input(), definition, source);
          case PlanNode.Aggregate aggregate when aggregate.keys().contains(key) ->
              joinSource(node, key, source);
          case PlanNode.Window window when window.partitionBy().contains(key) ->
              joinSource(node, key, source);
          default -> Optional.empty();
        };
    return input.map(restricted -> node.replaceInputs(List.of(restricted)));
  }

  /** Returns the input of {@code grouping} joined with a copy of {@code source}, if that pays. */
  private Optional<PlanNode> joinSource(PlanNode grouping, Variable key, KeySource source) {
    PlanNode input = grouping.getInputs().getFirst();
    PlanProperties sourceProperties = context.getProperties(source.plan());
    boolean isParent = sourceProperties.isPartitioned();
    boolean pays =
        estimator.isLocal(input)
            && (isParent
                ? estimator.isLocal(grouping)
                    && Joins.isColocated(
                        context.getProperties(input),
                        sourceProperties,
                        List.of(new JoinKey(key, source.key(), false)))
                : !estimator.isLocal(grouping));
    if (!pays) {
      return Optional.empty();
    }
    PlanNode joined = joinCopy(isParent ? JoinType.INNER : JoinType.SEMI, input, key, source);
    return Optional.of(
        Plans.selectOutputs(JoinOrderer.orderJoins(joined, context), input.getOutputs()));
  }

  private PlanNode joinCopy(JoinType type, PlanNode input, Variable key, KeySource source) {
    PlanCopy copy = new PlanCopy(source.plan(), context);
    return new PlanNode.Join(
        type,
        input,
        copy.getPlan(),
        List.of(new JoinKey(key, copy.getVariable(source.key()), false)),
        Literal.TRUE);
  }
}
