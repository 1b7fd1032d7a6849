package dev.cohash.planner.distribution;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Distributes COUNT(DISTINCT root key) as the sum of two counts. Regular keys are counted in each
 * partition, so only the values of split keys are sent to the coordinator.
 */
record DistinctKeyCounts(SplitKeyDistributor distributor, PlannerContext context) {
  /** Returns empty if no call of {@code aggregate} counts keys that may be split. */
  Optional<SplitPlan> distributeAggregate(PlanNode.Aggregate aggregate) {
    Optional<Variable> key =
        aggregate.calls().stream()
            .flatMap(call -> findCountedKey(aggregate, call).stream())
            .min(Comparator.comparing(context.getProperties(aggregate.input())::isNullable));
    if (key.isEmpty()) {
      return Optional.empty();
    }
    if (distributor.distributeNode().apply(aggregate.input()).getStrata(context).size() == 1) {
      return Optional.of(filterCalls(aggregate));
    }
    Predicate<AggregateCall> isMergeable = createMergeTest(aggregate, key.get());
    List<AggregateCall> mergeableCalls = aggregate.calls().stream().filter(isMergeable).toList();
    List<AggregateCall> otherCalls =
        aggregate.calls().stream().filter(isMergeable.negate()).toList();
    if (mergeableCalls.stream().noneMatch(AggregateCall::distinct)) {
      return Optional.of(filterCalls(aggregate));
    }
    SplitPlan merged =
        aggregateBranches(
            new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), mergeableCalls), key.get());
    return Optional.of(
        otherCalls.isEmpty() ? merged : joinOtherCalls(merged, aggregate, otherCalls));
  }

  /**
   * Computes {@code calls} in a second pass, so that their values do not divide the counted groups.
   */
  private SplitPlan joinOtherCalls(
      SplitPlan merged, PlanNode.Aggregate aggregate, List<AggregateCall> calls) {
    PlanCopy other =
        new PlanCopy(new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), calls), context);
    PlanNode join =
        new PlanNode.Join(
            JoinType.INNER,
            merged.mergeParts(context),
            distributor.distributeNode().apply(other.getPlan()).mergeParts(context),
            aggregate.keys().stream()
                .map(key -> new JoinKey(key, other.getVariable(key), true))
                .toList(),
            Literal.TRUE);
    PlanNode restored =
        Plans.appendAssignments(
            join, other.restoreOutputs(calls.stream().map(AggregateCall::output).toList()));
    return SplitPlan.createGlobal(Plans.selectOutputs(restored, aggregate.getOutputs()));
  }

  /** Needs one pass, but with several strata the two phases would be grouped by every key. */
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
                List.of(getSplitKeys(aggregate, key)),
                restriction -> restriction.restrictInput(partials, key))
            .mergeParts(context);
    PlanNode merged =
        Plans.appendAssignments(
            new PlanNode.Aggregate(branches, aggregate.keys(), finalCalls), outputs);
    return SplitPlan.createGlobal(Plans.selectOutputs(merged, aggregate.getOutputs()));
  }

  /** Returns a test of whether the results of a call for regular and other keys can be merged. */
  private Predicate<AggregateCall> createMergeTest(PlanNode.Aggregate aggregate, Variable key) {
    PlanProperties input = context.getProperties(aggregate.input());
    // Variables that each confine a row to one partition belong to the same root key.
    Optional<PlanProperties> regular =
        new KeyRestriction(List.of(getSplitKeys(aggregate, key)), true)
            .restrictPlan(aggregate.input(), key)
            .map(distributor.distributeNode())
            .filter(rows -> rows.global() == null)
            .map(rows -> context.getProperties(rows.getOnlyPart()));
    Predicate<Variable> determinesPartition =
        variable ->
            regular
                .filter(rows -> !(rows.getLocality(List.of(variable)) instanceof Locality.Spanning))
                .isPresent();
    return call ->
        switch (call.function()) {
          case MIN, MAX -> true;
          case COUNT, SUM ->
              !call.distinct()
                  || (Expressions.stripLosslessCasts(call.arguments().getFirst())
                          instanceof Variable argument
                      && (input.getDependentVariables(List.of(argument)).contains(key)
                          || (determinesPartition.test(argument)
                              && determinesPartition.test(key))));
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
