package dev.cohash.planner.rewrite;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.List;

/**
 * Drops the group keys and join keys that the remaining ones determine, so that the engine can use
 * the join index or a direct lookup and not a hash of several columns. Runs after distribution.
 */
public final class KeyReducer {
  private KeyReducer() {}

  public static PlanNode reduceKeys(PlanNode plan, PlannerContext context) {
    return switch (Rewrites.mapInputs(plan, input -> reduceKeys(input, context))) {
      case PlanNode.Aggregate aggregate when aggregate.keys().size() > 1 ->
          reduceGroupKeys(aggregate, context);
      case PlanNode.Join join when join.keys().size() > 1 && join.type() != JoinType.FULL ->
          reduceJoinKeys(join, context);
      case PlanNode node -> node;
    };
  }

  /** Applies only inside partitions: estimation lists unseen groups by all of their keys. */
  private static PlanNode reduceGroupKeys(PlanNode.Aggregate aggregate, PlannerContext context) {
    PlanProperties input = context.getProperties(aggregate.input());
    if (!input.isPartitioned()) {
      return aggregate;
    }
    List<Variable> keys = aggregate.keys();
    for (Variable key : aggregate.keys().reversed()) {
      List<Variable> others = keys.stream().filter(other -> !other.equals(key)).toList();
      if (!others.isEmpty()
          && input.getDependentVariables(others).contains(key)
          && input.getLocality(others) instanceof Locality.Confined) {
        keys = others;
      }
    }
    if (keys.equals(aggregate.keys())) {
      return aggregate;
    }
    // A dropped key becomes the output of a call, so the input must not define it as well.
    PlanCopy copy = new PlanCopy(aggregate, context);
    PlanNode.Aggregate copied = (PlanNode.Aggregate) copy.getPlan();
    List<AggregateCall> calls = new ArrayList<>(copied.calls());
    List<Assignment> outputs = new ArrayList<>();
    for (Variable output : aggregate.getOutputs()) {
      Variable value = copy.getVariable(output);
      if (aggregate.keys().contains(output) && !keys.contains(output)) {
        calls.add(
            AggregateCall.createCall(
                context.copyVariable(output), AggregateFunction.ANY_VALUE, value));
        value = calls.getLast().output();
      }
      outputs.add(new Assignment(output, value));
    }
    return new PlanNode.Project(
        new PlanNode.Aggregate(copied.input(), copy.getVariables(keys), calls), outputs);
  }

  private static PlanNode reduceJoinKeys(PlanNode.Join join, PlannerContext context) {
    PlanProperties right = context.getProperties(join.right());
    List<JoinKey> keys = join.keys();
    List<Expression> condition = new ArrayList<>();
    for (JoinKey key : join.keys().reversed()) {
      List<JoinKey> others = keys.stream().filter(other -> !other.equals(key)).toList();
      if (!others.isEmpty() && right.isUnique(Joins.getRightKeys(others))) {
        keys = others;
        condition.add(Joins.createKeyComparison(key));
      }
    }
    condition.add(join.condition());
    return new PlanNode.Join(
        join.type(), join.left(), join.right(), keys, Expressions.createAnd(condition));
  }
}
