package dev.cohash.engine.spill;

import com.google.common.collect.Iterables;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Divides an aggregation by its keys, and within one group by the values of its DISTINCT calls. */
record AggregateDivider(SpillingExecution execution, RowSpiller spiller) {
  List<PlanNode> divideAggregate(PlanNode.Aggregate aggregate, boolean hasOneKey) {
    if (hasOneKey || aggregate.keys().isEmpty()) {
      return List.of(separateDistinctCalls(aggregate));
    }
    List<PlanNode> partitions = spiller.divideByHash(aggregate.input(), aggregate.keys());
    boolean isUndivided = spiller.isUndivided(partitions);
    return partitions.stream()
        .filter(partition -> spiller.getRowCount(partition) > 0)
        .map(
            partition ->
                execution.addOperator(aggregate.replaceInputs(List.of(partition)), isUndivided))
        .toList();
  }

  /** Computes each DISTINCT call over a grouping of its own, and joins the results. */
  private PlanNode separateDistinctCalls(PlanNode.Aggregate aggregate) {
    List<Variable> keys = aggregate.keys();
    PlanNode rows = spiller.storeRows(aggregate.input());
    PlanNode result =
        new PlanNode.Aggregate(
            rows, keys, aggregate.calls().stream().filter(call -> !call.distinct()).toList());
    for (AggregateCall call : Iterables.filter(aggregate.calls(), AggregateCall::distinct)) {
      List<JoinKey> joinKeys =
          keys.stream()
              .map(key -> new JoinKey(key, execution.createVariable(key.type()), true))
              .toList();
      List<Assignment> columns =
          new ArrayList<>(List.of(new Assignment(call.output(), call.output())));
      joinKeys.forEach(key -> columns.add(new Assignment(key.right(), key.left())));
      PlanNode values = new PlanNode.Project(aggregateDistinctValues(rows, keys, call), columns);
      result = new PlanNode.Join(JoinType.INNER, result, values, joinKeys, Literal.TRUE);
    }
    return Plans.selectOutputs(result, aggregate.getOutputs());
  }

  private PlanNode aggregateDistinctValues(PlanNode rows, List<Variable> keys, AggregateCall call) {
    Map<Expression, Variable> variables = new LinkedHashMap<>();
    keys.forEach(key -> variables.put(key, key));
    call.orderBy().forEach(key -> variables.put(key.variable(), key.variable()));
    UnaryOperator<Expression> toVariable =
        expression ->
            variables.computeIfAbsent(expression, _ -> execution.createVariable(expression.type()));
    Expression filter = call.filter();
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      Expression guarded = Expressions.createGuardedValue(filter, argument);
      arguments.add(argument instanceof Literal ? argument : toVariable.apply(guarded));
    }
    AggregateCall plainCall =
        new AggregateCall(
            call.output(),
            call.function(),
            arguments,
            false,
            filter == null ? null : toVariable.apply(filter),
            call.orderBy());
    PlanNode values =
        new PlanNode.Project(
            rows,
            variables.entrySet().stream()
                .map(entry -> new Assignment(entry.getValue(), entry.getKey()))
                .toList());
    PlanNode distinctValues =
        execution.addOperator(new PlanNode.Aggregate(values, values.getOutputs(), List.of()));
    return new PlanNode.Aggregate(distinctValues, keys, List.of(plainCall));
  }
}
