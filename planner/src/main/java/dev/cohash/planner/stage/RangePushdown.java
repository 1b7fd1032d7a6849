package dev.cohash.planner.stage;

import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Moves operators below the Gather nodes of a plan. The input of such a Gather runs on the owner of
 * each hash range, and reads the merged groups of that range as an Input.
 *
 * @param rangeKeys returns the variables of an Input whose hash decides the range of a row
 * @param joinSides returns, for the other input of a join, a plan over replicated tables or Values
 */
public record RangePushdown(
    Function<PlanNode.Input, List<Variable>> rangeKeys,
    UnaryOperator<PlanNode> joinSides,
    VariableAllocator variables) {
  /** Every owner gets a copy of the constant rows that it joins. */
  private static final long MAX_CONSTANT_BYTES = 64 << 10;

  public PlanNode rewritePlan(PlanNode plan) {
    return Plans.transformBottomUp(plan, this::pushOperator);
  }

  private PlanNode pushOperator(PlanNode node) {
    if (node instanceof PlanNode.Join join) {
      return pushJoin(join);
    }
    if (node instanceof PlanNode.Limit limit && limit.count() != null) {
      PlanNode rows = limit.input() instanceof PlanNode.Sort sort ? sort.input() : limit.input();
      if (!(rows instanceof PlanNode.Gather(PlanNode ranged))) {
        return limit;
      }
      PlanNode first = new PlanNode.Gather(Plans.keepFirstRows(limit, ranged));
      return replaceInput(
          limit, limit.input() instanceof PlanNode.Sort sort ? replaceInput(sort, first) : first);
    }
    if (node instanceof PlanNode.Filter(PlanNode.Window window, Expression predicate)
        && window.input() instanceof PlanNode.Gather(PlanNode ranged)) {
      RankLimit limit = RankLimit.findLimit(window, Expressions.splitConjuncts(predicate));
      return limit == null
          ? node
          : replaceInput(
              node,
              replaceInput(
                  window,
                  new PlanNode.Gather(
                      limit.filterRows(ranged, window, variables::createVariable))));
    }
    if (node.getInputs().size() != 1
        || !(node.getInputs().getFirst() instanceof PlanNode.Gather(PlanNode ranged))) {
      return node;
    }
    boolean isLocal =
        switch (node) {
          case PlanNode.Filter _, PlanNode.Project _, PlanNode.Expand _ -> true;
          case PlanNode.Limit limit -> limit.offset() == 0;
          case PlanNode.Window window -> determinesRange(window.partitionBy(), ranged);
          case PlanNode.Aggregate aggregate -> determinesRange(aggregate.keys(), ranged);
          default -> false;
        };
    if (isLocal) {
      return new PlanNode.Gather(replaceInput(node, ranged));
    }
    return node instanceof PlanNode.Aggregate aggregate && Plans.isMergeable(aggregate)
        ? splitAggregate(aggregate, ranged)
        : node;
  }

  private PlanNode pushJoin(PlanNode.Join join) {
    if (join.type() == JoinType.INNER
        && join.right() instanceof PlanNode.Gather
        && !(join.left() instanceof PlanNode.Gather)) {
      List<JoinKey> keys =
          join.keys().stream()
              .map(key -> new JoinKey(key.right(), key.left(), key.nullsEqual()))
              .toList();
      PlanNode swapped =
          pushJoin(
              new PlanNode.Join(JoinType.INNER, join.right(), join.left(), keys, join.condition()));
      return swapped instanceof PlanNode.Gather(PlanNode ranged)
          ? new PlanNode.Gather(Plans.selectOutputs(ranged, join.getOutputs()))
          : join.replaceInputs(swapped.getInputs().reversed());
    }
    if (join.type() == JoinType.FULL
        || !(join.left() instanceof PlanNode.Gather(PlanNode ranged))) {
      return join;
    }
    PlanNode right = joinSides.apply(join.right());
    return right instanceof PlanNode.Values values
            && values.rows().estimateHeapBytes() > MAX_CONSTANT_BYTES
        ? join.replaceInputs(List.of(join.left(), right))
        : new PlanNode.Gather(join.replaceInputs(List.of(ranged, right)));
  }

  private PlanNode splitAggregate(PlanNode.Aggregate aggregate, PlanNode ranged) {
    List<AggregateCall> partialCalls = new ArrayList<>();
    List<AggregateCall> finalCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      Variable partial = variables.createVariable(call.output().name(), call.output().type());
      partialCalls.add(call.replaceOutput(partial));
      finalCalls.add(
          AggregateCall.createCall(
              call.output(),
              call.function() == AggregateFunction.COUNT ? AggregateFunction.SUM : call.function(),
              partial));
    }
    return new PlanNode.Aggregate(
        new PlanNode.Gather(new PlanNode.Aggregate(ranged, aggregate.keys(), partialCalls)),
        aggregate.keys(),
        finalCalls);
  }

  /** Returns whether the rows of {@code ranged} that agree on {@code columns} have one owner. */
  private boolean determinesRange(List<? extends Expression> columns, PlanNode ranged) {
    return switch (ranged) {
      case PlanNode.Input input -> columns.containsAll(rangeKeys.apply(input));
      case PlanNode.Expand _ -> false;
      case PlanNode.Project project ->
          determinesRange(
              project.assignments().stream()
                  .filter(item -> columns.contains(item.output()))
                  .map(Assignment::expression)
                  .toList(),
              project.input());
      default -> determinesRange(columns, ranged.getInputs().getFirst());
    };
  }

  private static PlanNode replaceInput(PlanNode node, PlanNode input) {
    return node.replaceInputs(List.of(input));
  }
}
