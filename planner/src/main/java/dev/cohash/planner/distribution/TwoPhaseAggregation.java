package dev.cohash.planner.distribution;

import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.List;

/**
 * Aggregates a relation that has several strata: each first, so that a local one is an Aggregate
 * directly above its Gather, and then the union of the partial results.
 */
final class TwoPhaseAggregation {
  private final PlannerContext context;
  private final List<Assignment> valueKeys = new ArrayList<>();
  private final List<AggregateCall> partialCalls = new ArrayList<>();

  private final SplitPlan input;

  private TwoPhaseAggregation(SplitPlan input, PlannerContext context) {
    this.input = input;
    this.context = context;
  }

  static PlanNode aggregateStrata(
      PlanNode.Aggregate aggregate, SplitPlan input, PlannerContext context) {
    // A further stratum would make the first phase gather the values that one counts in place.
    List<SplitPlan> strata =
        aggregate.calls().stream().anyMatch(TwoPhaseAggregation::needsEveryValue)
            ? input.getParts()
            : input.getStrata(context);
    if (strata.size() == 1
        || aggregate.calls().stream().anyMatch(TwoPhaseAggregation::needsEveryRow)) {
      return aggregate.replaceInputs(List.of(input.mergeParts(context)));
    }
    return new TwoPhaseAggregation(input, context).createPhases(aggregate, strata);
  }

  private static boolean needsEveryValue(AggregateCall call) {
    return call.distinct()
        || call.function() == AggregateFunction.PERCENTILE_CONT
        || call.function() == AggregateFunction.PERCENTILE_DISC;
  }

  private static boolean needsEveryRow(AggregateCall call) {
    return call.function() == AggregateFunction.ARRAY_AGG
        || call.function() == AggregateFunction.SINGLE_VALUE
        || call.function() == AggregateFunction.REPRODUCIBLE_SUM;
  }

  private PlanNode createPhases(PlanNode.Aggregate aggregate, List<SplitPlan> strata) {
    List<AggregateCall> finalCalls = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    // Values that only the local part has need no deduplication, unless others divide its groups.
    boolean countsLocalValues =
        aggregate.calls().stream()
            .filter(TwoPhaseAggregation::needsEveryValue)
            .allMatch(
                call ->
                    call.distinct()
                        && NullAnalysis.propagatesNull(
                            call.arguments().getFirst(), input.nullInGlobal()));
    for (AggregateCall call : aggregate.calls()) {
      AggregateCall finalCall = splitCall(call, countsLocalValues);
      if (call.function() == AggregateFunction.COUNT && !finalCall.distinct()) {
        Variable sum = context.copyVariable(call.output());
        counts.add(
            new Assignment(
                call.output(), Expressions.createCoalesce(sum, Expressions.createBigint(0))));
        finalCall = finalCall.replaceOutput(sum);
      }
      finalCalls.add(finalCall);
    }
    List<Variable> partialKeys = new ArrayList<>(aggregate.keys());
    valueKeys.forEach(assignment -> partialKeys.add(assignment.output()));
    List<PlanNode> partials = new ArrayList<>();
    for (SplitPlan part : strata) {
      PlanNode rows =
          part.mapParts(part.outputs(), plan -> Plans.appendAssignments(plan, valueKeys))
              .mergeParts(context);
      partials.add(new PlanNode.Aggregate(rows, partialKeys, partialCalls));
    }
    PlanNode union =
        SplitPlan.createUnion(
            Sites.moveToOneSite(partials), partials.getFirst().getOutputs(), context);
    return Plans.appendAssignments(
        new PlanNode.Aggregate(union, aggregate.keys(), finalCalls), counts);
  }

  /** Adds the first phase of {@code call}, and returns the second. */
  private AggregateCall splitCall(AggregateCall call, boolean countsLocalValues) {

    if (call.distinct() && !countsLocalValues) {
      return new AggregateCall(
          call.output(), call.function(), List.of(addValueKey(call)), true, null, List.of());
    }
    return switch (call.function()) {
      case PERCENTILE_CONT, PERCENTILE_DISC -> {
        // An estimate of an integer would be rounded, which distorts the counts of rare values.
        Variable weight = context.createVariable("weight", DataType.DOUBLE);
        partialCalls.add(
            AggregateCall.createCall(
                weight,
                AggregateFunction.SUM,
                call.arguments().size() > 2
                    ? Expressions.createCast(call.arguments().getLast(), DataType.DOUBLE)
                    : Expressions.createDouble(1)));
        yield AggregateCall.createCall(
            call.output(),
            call.function(),
            addValueKey(call),
            call.arguments().get(1),
            Expressions.createCast(weight, DataType.BIGINT));
      }
      default -> {
        Variable partial = context.copyVariable(call.output());
        partialCalls.add(call.replaceOutput(partial));
        AggregateFunction merge =
            call.function() == AggregateFunction.COUNT ? AggregateFunction.SUM : call.function();
        yield AggregateCall.createCall(call.output(), merge, partial);
      }
    };
  }

  /**
   * Groups the first phase also by the argument of {@code call}; NULL if its filter rejects a row.
   */
  private Variable addValueKey(AggregateCall call) {
    Expression value = Expressions.createGuardedValue(call.filter(), call.arguments().getFirst());
    for (Assignment assignment : valueKeys) {
      if (assignment.expression().equals(value)) {
        return assignment.output();
      }
    }
    Variable key = context.createVariable("value", value.type());
    valueKeys.add(new Assignment(key, value));
    return key;
  }
}
