package dev.cohash.planner.shuffle;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.stage.StagePlanner;
import dev.cohash.planner.support.SizeEstimator;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Aggregates a relation that is on the nodes. */
record AggregateShuffler(Exchanges exchanges, SizeEstimator sizes) {
  /** The coordinator merges up to this many partial groups of all ranges. */
  private static final double MAX_GATHERED_GROUP_COUNT = 500_000;

  /** A group with a larger share of the rows than one in this many is better counted in bins. */
  private static final int MIN_PERCENTILE_RANGE_COUNT = 4;

  /** Returns {@code aggregate} over {@code input}; its own input only provides estimates. */
  Relation planAggregate(PlanNode.Aggregate aggregate, Relation input) {
    if (input.isInPartitions()
        && StagePlanner.isDecomposable(aggregate)
        && !exchanges.costs().isLarge(sizes.estimateStateCount(aggregate))
        && !dividesPercentiles(aggregate, input)) {
      return exchanges.applyOnCoordinator(aggregate, input); // The query tree merges the groups.
    }
    if (input.findRanges(aggregate.keys()).isEmpty()) {
      if (Plans.isMergeable(aggregate)) {
        return aggregateInPhases(aggregate, input);
      }
      Optional<Expression> argument = findDistinctArgument(aggregate);
      if (argument.isPresent()) {
        return aggregateInPhases(aggregate, colocateValues(aggregate, input, argument.get()));
      }
    }
    return exchanges
        .colocateKeys(input, aggregate.keys())
        .mapPlans(plan -> aggregate.replaceInputs(List.of(plan)));
  }

  /** Returns whether the bins are many, and a sample confirms that no group has most rows. */
  private boolean dividesPercentiles(PlanNode.Aggregate aggregate, Relation input) {
    return ShuffleChooser.hasManyBins(aggregate, sizes, exchanges.costs())
        && exchanges
                .sampleKeys(input, Exchanges.createAscendingKeys(aggregate.keys()))
                .findHeavyKeys(MIN_PERCENTILE_RANGE_COUNT)
                .rowCount()
            == 0;
  }

  /** Returns the only argument of DISTINCT calls, if nothing else prevents a merge. */
  static Optional<Expression> findDistinctArgument(PlanNode.Aggregate aggregate) {
    List<AggregateCall> plainCalls =
        aggregate.calls().stream()
            .map(
                call ->
                    new AggregateCall(
                        call.output(),
                        call.function(),
                        call.arguments(),
                        false,
                        call.filter(),
                        call.orderBy()))
            .toList();
    List<Expression> arguments =
        aggregate.calls().stream()
            .filter(AggregateCall::distinct)
            .map(call -> call.arguments().getFirst())
            .distinct()
            .toList();
    return arguments.size() == 1
            && Plans.isMergeable(
                new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), plainCalls))
        ? Optional.of(arguments.getFirst())
        : Optional.empty();
  }

  /** Puts each value of a group into one range, so that the distinct counts of ranges add up. */
  private Relation colocateValues(
      PlanNode.Aggregate aggregate, Relation input, Expression argument) {
    List<Variable> keys = new ArrayList<>(aggregate.keys());
    if (argument instanceof Variable variable) {
      keys.add(variable);
      return exchanges.colocateKeys(input, keys);
    }
    keys.add(exchanges.context().createVariable("value", argument.type()));
    List<AggregateCall> calls = aggregate.calls().stream().filter(AggregateCall::distinct).toList();
    List<Expression> filters =
        calls.stream().map(AggregateCall::filter).filter(Objects::nonNull).toList();
    Expression filter = filters.size() < calls.size() ? null : Expressions.createOr(filters);
    List<Assignment> value =
        List.of(new Assignment(keys.getLast(), Expressions.createGuardedValue(filter, argument)));
    return exchanges.colocateKeys(
        input.mapPlans(plan -> Plans.appendAssignments(plan, value)), keys);
  }

  /** The first phase reduces the rows of a heavy key before they move. */
  private Relation aggregateInPhases(PlanNode.Aggregate aggregate, Relation input) {
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> finalCalls = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Variable partial = exchanges.context().copyVariable(call.output());
      partialCalls.add(call.replaceOutput(partial));
      if (call.function() == AggregateFunction.COUNT) {
        Variable sum = exchanges.context().copyVariable(call.output());
        finalCalls.add(AggregateCall.createCall(sum, AggregateFunction.SUM, partial));
        counts.add(
            new Assignment(
                call.output(), Expressions.createCoalesce(sum, Expressions.createBigint(0))));
      } else {
        finalCalls.add(AggregateCall.createCall(call.output(), call.function(), partial));
      }
    }
    double groupCount = sizes.estimateRowCount(aggregate);
    double partialCount = Math.min(input.rowCount(), groupCount * countExecutions(input));
    Relation partials =
        input
            .mapPlans(plan -> new PlanNode.Aggregate(plan, aggregate.keys(), partialCalls))
            .withRowCount(partialCount);
    Relation merged =
        !aggregate.keys().isEmpty()
                && (exchanges.costs().isLarge(groupCount)
                    || partialCount > MAX_GATHERED_GROUP_COUNT)
            ? exchanges.colocateKeys(partials, aggregate.keys())
            : Relation.createSingle(
                new Part.Coordinator(), exchanges.gatherRows(partials), groupCount);
    return merged.mapPlans(
        plan ->
            Plans.appendAssignments(
                new PlanNode.Aggregate(plan, aggregate.keys(), finalCalls), counts));
  }

  private double countExecutions(Relation rows) {
    return rows.parts().stream()
        .mapToDouble(
            part ->
                switch (part.site()) {
                  case Part.Coordinator _ -> 1;
                  case Part.Partitions _ ->
                      exchanges.context().getCatalog().partitionCount() * Buckets.COUNT;
                  case Part.Ranges ranges -> ranges.rangeCount();
                })
        .sum();
  }
}
