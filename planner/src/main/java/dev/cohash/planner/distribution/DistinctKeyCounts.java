package dev.cohash.planner.distribution;

import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Locality;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.PlanProperties;
import dev.cohash.common.plan.Plans;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Distributes COUNT(DISTINCT root key) as the sum of two counts. Regular keys are counted in each
 * partition, so only the values of split keys are sent to the coordinator.
 */
record DistinctKeyCounts(SplitKeyDistributor distributor, PlannerContext context) {
  /** Returns empty if no call of {@code aggregate} counts keys that may be split. */
  Optional<SplitPlan> distributeAggregate(PlanNode.Aggregate aggregate) {
    PlanProperties input = context.getProperties(aggregate.input());
    return aggregate.calls().stream()
        .flatMap(call -> findCountedKey(aggregate, call).stream())
        .findFirst()
        .map(
            key ->
                aggregate.calls().stream().allMatch(call -> isMergeable(call, key, input))
                        && distributor.distributeNode().apply(aggregate.input()).hasBothParts()
                    ? aggregateBranches(aggregate, key)
                    : filterCalls(aggregate));
  }

  /** Needs one pass, but with a global part the two phases would be grouped by every key. */
  private SplitPlan filterCalls(PlanNode.Aggregate aggregate) {
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> totals = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Optional<Variable> key = findCountedKey(aggregate, call);
      if (key.isEmpty()) {
        calls.add(call);
        continue;
      }
      Expression isSplit = getSplitKeys(aggregate, key.get()).createIsSplit(key.get());
      AggregateCall regular = addFilter(call, Expressions.createNot(isSplit));
      AggregateCall split = addFilter(call, isSplit);
      calls.addAll(List.of(regular, split));
      totals.add(
          new Assignment(
              call.output(),
              Expressions.createArithmetic(ScalarFunction.ADD, regular.output(), split.output())));
    }
    return distributor
        .distributeOperator()
        .apply(new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), calls))
        .mapParts(aggregate.getOutputs(), part -> Plans.appendAssignments(part, totals));
  }

  /** Aggregates the rows of regular keys and the other rows separately, and merges the results. */
  private SplitPlan aggregateBranches(PlanNode.Aggregate aggregate, Variable key) {
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> finalCalls = new ArrayList<>();
    List<Assignment> outputs = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Variable partial = context.copyVariable(call.output());
      Variable total = context.copyVariable(call.output());
      boolean isCount = call.function() == AggregateFunction.COUNT;
      partialCalls.add(call.replaceOutput(partial));
      finalCalls.add(
          AggregateCall.createCall(
              total, isCount ? AggregateFunction.SUM : call.function(), partial));
      outputs.add(
          new Assignment(
              call.output(),
              isCount ? Expressions.createCoalesce(total, Expressions.createBigint(0)) : total));
    }
    PlanNode partials = new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), partialCalls);
    PlanNode branches =
        distributor
            .distributeBranches(
                partials,
                getSplitKeys(aggregate, key),
                restriction -> restriction.restrictInput(partials, key))
            .mergeParts(context);
    PlanNode merged =
        Plans.appendAssignments(
            new PlanNode.Aggregate(branches, aggregate.keys(), finalCalls), outputs);
    return SplitPlan.createGlobal(Plans.selectOutputs(merged, aggregate.getOutputs()));
  }

  /** Returns whether the results of {@code call} for disjoint sets of {@code key} can be merged. */
  private static boolean isMergeable(AggregateCall call, Variable key, PlanProperties input) {
    return switch (call.function()) {
      case MIN, MAX -> true;
      case COUNT, SUM ->
          !call.distinct()
              || (call.arguments().getFirst() instanceof Variable argument
                  && input.getDependentVariables(List.of(argument)).contains(key));
      default -> false;
    };
  }

  private Optional<Variable> findCountedKey(PlanNode.Aggregate aggregate, AggregateCall call) {
    PlanProperties input = context.getProperties(aggregate.input());
    return call.function() == AggregateFunction.COUNT
            && call.distinct()
            && Expressions.stripLosslessCasts(call.arguments().getFirst()) instanceof Variable key
            && distributor.findSplitKeys(input, key).isPresent()
            && input.getLocality(Stream.concat(aggregate.keys().stream(), Stream.of(key)).toList())
                instanceof Locality.Spanning
        ? Optional.of(key)
        : Optional.empty();
  }

  private SplitKeys getSplitKeys(PlanNode.Aggregate aggregate, Variable key) {
    return distributor.findSplitKeys(context.getProperties(aggregate.input()), key).orElseThrow();
  }

  private AggregateCall addFilter(AggregateCall call, Expression predicate) {
    return new AggregateCall(
        context.copyVariable(call.output()),
        call.function(),
        call.arguments(),
        call.distinct(),
        call.filter() == null ? predicate : Expressions.createAnd(predicate, call.filter()),
        call.orderBy());
  }
}
