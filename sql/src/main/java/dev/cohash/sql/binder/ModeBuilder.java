package dev.cohash.sql.binder;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Builds {@code mode()} from a count per group and value, so that its partial results merge and its
 * uncertainty is that of the counts.
 */
final class ModeBuilder {
  private final StatementContext context;

  ModeBuilder(StatementContext context) {
    this.context = context;
  }

  /** Returns {@code aggregate} with a further output for each key of {@code modeOrders}. */
  PlanNode joinModes(PlanNode.Aggregate aggregate, Map<Variable, SortKey> modeOrders) {
    PlanNode plan = aggregate;
    for (Map.Entry<Variable, SortKey> mode : modeOrders.entrySet()) {
      Map<Variable, Variable> copies = new HashMap<>();
      PlanNode input = context.copyPlan(aggregate.input(), copies);
      List<Variable> keys =
          aggregate.keys().stream().map(key -> requireNonNull(copies.get(key))).toList();
      Variable value = requireNonNull(copies.get(mode.getValue().variable()));
      // In an estimate several values may be the most frequent. Their aggregate bounds them all.
      PlanNode modes =
          new PlanNode.Aggregate(
              selectMostFrequent(
                  input, keys, new SortKey(value, mode.getValue().descending(), false)),
              keys,
              List.of(
                  new AggregateCall(
                      mode.getKey(),
                      AggregateFunction.MIN,
                      List.of(value),
                      false,
                      null,
                      List.of())));
      plan =
          new PlanNode.Join(
              JoinType.LEFT,
              plan,
              modes,
              List.of(),
              SetOperationBuilder.createRowMatch(aggregate.keys(), keys));
    }
    return plan;
  }

  private PlanNode selectMostFrequent(PlanNode input, List<Variable> keys, SortKey order) {
    Variable rowCount = context.createVariable("count", DataType.BIGINT);
    PlanNode counts =
        new PlanNode.Aggregate(
            new PlanNode.Filter(input, Expressions.createIsNotNull(order.variable())),
            Stream.concat(keys.stream(), Stream.of(order.variable())).distinct().toList(),
            List.of(
                new AggregateCall(
                    rowCount, AggregateFunction.COUNT, List.of(), false, null, List.of())));
    return WindowBinder.keepFirstRows(
        context, counts, keys, List.of(new SortKey(rowCount, true, false), order));
  }
}
