package dev.cohash.planner.shuffle;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.OrderDependence;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.planner.support.Joins;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** Joins relations of which at least one is on the nodes. */
record JoinShuffler(Exchanges exchanges) {
  /** If the heavy keys of the left input have more right rows, those are not broadcast. */
  private static final long MAX_HEAVY_MATCH_COUNT = 200_000;

  /** Returns {@code join} over the given inputs; its own inputs are ignored. */
  Relation planJoin(PlanNode.Join join, Relation left, Relation right) {
    boolean swapsInputs =
        join.type() == JoinType.INNER
            && !right.isOnCoordinator()
            && (left.isOnCoordinator() || 2 * left.rowCount() < right.rowCount());
    return swapsInputs
        ? joinInputs(Joins.swapInputs(join, JoinType.INNER), right, left)
        : joinInputs(join, left, right);
  }

  private Relation joinInputs(PlanNode.Join join, Relation probe, Relation build) {
    if (join.type() == JoinType.FULL) {
      return join.keys().isEmpty()
          ? exchanges.applyOnCoordinator(join, probe, build)
          : joinByHash(join, probe, build);
    }
    // Each range decodes and indexes a broadcast for itself.
    int receiverCount =
        probe.parts().stream()
            .mapToInt(part -> part.site() instanceof Part.Ranges ranges ? ranges.rangeCount() : 0)
            .reduce(exchanges.costs().nodeCount(), Math::max);
    double movedCount = probe.findRanges(getLeftKeys(join)).isPresent() ? 0 : probe.rowCount();
    return join.keys().isEmpty()
            || findReplicatedPlan(build).isPresent()
            || !exchanges
                .costs()
                .withReceiverCount(receiverCount)
                .prefersExchange(
                    build.rowCount(), Relation.estimateRowBytes(build.outputs()), movedCount)
        ? joinByBroadcast(join, probe, build)
        : joinByHash(join, probe, build);
  }

  private Relation joinByBroadcast(PlanNode.Join join, Relation left, Relation right) {
    PlanNode build =
        findReplicatedPlan(right)
            .filter(
                _ ->
                    left.parts().stream()
                        .noneMatch(part -> part.site() instanceof Part.Coordinator))
            .orElseGet(() -> exchanges.broadcastRows(right));
    return joinParts(join, left, build);
  }

  /** Returns a plan with which each node computes all {@code rows} from its replicated tables. */
  private Optional<PlanNode> findReplicatedPlan(Relation rows) {
    return rows.parts().size() == 1
            && rows.parts().getFirst().plan() instanceof PlanNode.Gather(PlanNode input)
            && !exchanges.context().getProperties(input).isPartitioned()
            && isRepeatable(input)
        ? Optional.of(input)
        : Optional.empty();
  }

  private Relation joinByHash(PlanNode.Join join, Relation left, Relation right) {
    List<Variable> leftKeys = getLeftKeys(join);
    Optional<Part.Ranges> leftRanges = left.findRanges(leftKeys);
    if (leftRanges.isPresent()
        && 2 * leftRanges.get().rangeCount() >= exchanges.chooseRangeCount(right)) {
      return joinRanges(join, left, exchangeRight(join, right, leftRanges.get()));
    }
    KeySample sample = exchanges.sampleKeys(left, Exchanges.createAscendingKeys(leftKeys));
    int rangeCount =
        Math.max(
            exchanges.chooseRangeCount(left.withRowCount(sample.estimateRowCount())),
            exchanges.chooseRangeCount(right));
    Relation build = exchangeRight(join, right, new Part.Ranges(rangeCount, leftKeys));
    UnaryOperator<Relation> joinInRanges =
        probe -> joinRanges(join, exchanges.exchangeByHash(probe, leftKeys, rangeCount), build);
    Batch heavyKeys = sample.findHeavyKeys(rangeCount);
    if (heavyKeys.rowCount() == 0
        || join.type() == JoinType.FULL
        || !left.parts().stream().allMatch(part -> isRepeatable(part.plan()))) {
      return joinInRanges.apply(left);
    }
    // The left rows of heavy keys stay where they are, and their matches are broadcast.
    PlanNode heavyMatches =
        exchanges.broadcastRows(
            filterKeys(build, JoinType.SEMI, Joins.getRightKeys(join.keys()), heavyKeys)
                .mapPlans(plan -> new PlanNode.Limit(plan, 0, MAX_HEAVY_MATCH_COUNT + 1)));
    if (heavyMatches instanceof PlanNode.Values values
        && values.rows().rowCount() > MAX_HEAVY_MATCH_COUNT) {
      return joinInRanges.apply(left);
    }
    return joinInRanges
        .apply(filterKeys(left, JoinType.ANTI, leftKeys, heavyKeys))
        .appendParts(
            joinParts(join, filterKeys(left, JoinType.SEMI, leftKeys, heavyKeys), heavyMatches));
  }

  /** Returns the right rows that can affect the result, in the ranges of their left matches. */
  private Relation exchangeRight(PlanNode.Join join, Relation right, Part.Ranges leftRanges) {
    List<Variable> keys =
        leftRanges.hashKeys().stream()
            .map(key -> join.keys().get(getLeftKeys(join).indexOf(key)).right())
            .toList();
    if (right
        .findRanges(keys)
        .equals(Optional.of(new Part.Ranges(leftRanges.rangeCount(), keys)))) {
      return right;
    }
    Relation rows = right;
    if (join.type() != JoinType.FULL) {
      Expression canMatch =
          Expressions.createAnd(
              join.keys().stream()
                  .filter(key -> !key.nullsEqual())
                  .map(key -> Expressions.createIsNotNull(key.right()))
                  .toList());
      rows = rows.mapPlans(plan -> Plans.createFilter(plan, canMatch));
    }
    if ((join.type() == JoinType.SEMI || join.type() == JoinType.ANTI)
        && join.condition().equals(Literal.TRUE)) {
      rows = rows.mapPlans(plan -> new PlanNode.Aggregate(plan, right.outputs(), List.of()));
    }
    return exchanges.exchangeByHash(rows, keys, leftRanges.rangeCount());
  }

  private static Relation joinRanges(PlanNode.Join join, Relation left, Relation right) {
    Relation joined = joinParts(join, left, right.getOnlyPlan());
    // The unmatched right rows of every range have NULL in the left keys.
    return join.type() == JoinType.FULL
            && joined.parts().getFirst().site() instanceof Part.Ranges ranges
        ? Relation.createSingle(
            new Part.Ranges(ranges.rangeCount(), List.of()), joined.getOnlyPlan(), left.rowCount())
        : joined;
  }

  private static Relation joinParts(PlanNode.Join join, Relation left, PlanNode right) {
    return left.mapPlans(plan -> join.replaceInputs(List.of(plan, right)));
  }

  /** Returns the semi-join or anti-join of {@code rows} with {@code values} of {@code keys}. */
  private Relation filterKeys(Relation rows, JoinType type, List<Variable> keys, Batch values) {
    List<Variable> copies = exchanges.copyVariables(keys);
    return rows.mapPlans(
        plan ->
            new PlanNode.Join(
                type,
                plan,
                new PlanNode.Values(copies, values),
                Exchanges.createJoinKeys(keys, copies),
                Literal.TRUE));
  }

  /** Returns whether every evaluation of {@code plan} has the same rows, in whichever order. */
  private static boolean isRepeatable(PlanNode plan) {
    return !Plans.containsMatch(
        plan,
        node ->
            Arrays.stream(OrderDependence.values())
                .anyMatch(dependence -> dependence.appliesTo(node)));
  }

  private static List<Variable> getLeftKeys(PlanNode.Join join) {
    return join.keys().stream().map(JoinKey::left).toList();
  }
}
