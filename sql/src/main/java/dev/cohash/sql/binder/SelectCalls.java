package dev.cohash.sql.binder;

import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calls in one SELECT that need a plan node of their own. Expressions refer to their results by
 * variables; equal calls share one.
 */
record SelectCalls(
    Map<String, WindowDefinition> namedWindows,
    Map<Aggregate, Variable> aggregates,
    Map<List<Expression>, Variable> groupingMasks,
    Map<Window, Variable> windows,
    SetFunctionRows setFunctionRows) {

  SelectCalls(StatementContext context, Map<String, WindowDefinition> namedWindows) {
    this(
        namedWindows,
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new SetFunctionRows(context));
  }

  /** Returns the expressions that window and set-returning functions read. */
  List<Expression> getWindowInputs() {
    List<Expression> inputs = new ArrayList<>(setFunctionRows.getRowCounts());
    for (Window window : windows.keySet()) {
      inputs.addAll(window.arguments());
      inputs.addAll(window.order().partitionBy());
      window.order().orderBy().forEach(item -> inputs.add(item.value()));
    }
    return inputs;
  }

  record Aggregate(
      AggregateFunction function,
      List<Expression> arguments,
      boolean distinct,
      @Nullable Expression filter,
      List<SortExpression> orderBy) {}

  record Window(
      WindowCall.Function function,
      List<Expression> arguments,
      WindowOrder order,
      WindowCall.Frame frame) {}

  record WindowOrder(List<Expression> partitionBy, List<SortExpression> orderBy) {}
}
