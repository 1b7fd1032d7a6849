package dev.cohash.sql.binder;

import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.WindowDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The calls in one SELECT that need a plan node of their own. Expressions refer to their results by
 * variables; equal calls share one.
 */
record SelectCalls(
    boolean hasGroupingSets,
    GroupingKeyTags keyTags,
    Map<String, WindowDefinition> namedWindows,
    Map<GroupFunction, Variable> aggregates,
    Map<List<Expression>, Variable> groupingMasks,
    Map<Window, Variable> windows,
    SetFunctionRows setFunctionRows) {

  SelectCalls(StatementContext context, ParsedQuery.Select select) {
    this(
        select.groupingSets().size() > 1,
        new GroupingKeyTags(select),
        select.windows(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new LinkedHashMap<>(),
        new SetFunctionRows(context));
  }

  List<Expression> getAggregateInputs() {
    List<Expression> inputs = new ArrayList<>();
    for (GroupFunction function : aggregates.keySet()) {
      switch (function) {
        case Mode mode -> inputs.add(mode.order().value());
        case Aggregate call -> {
          inputs.addAll(call.arguments());
          call.orderBy().forEach(item -> inputs.add(item.value()));
          Optional.ofNullable(call.filter()).ifPresent(inputs::add);
        }
      }
    }
    return inputs;
  }

  /** Returns the expressions that window and set-returning functions read. */
  List<Expression> getWindowInputs() {
    List<Expression> inputs = new ArrayList<>(setFunctionRows.listInputs());
    for (Window window : windows.keySet()) {
      inputs.addAll(window.arguments());
      inputs.addAll(window.order().partitionBy());
      window.order().orderBy().forEach(item -> inputs.add(item.value()));
    }
    return inputs;
  }

  sealed interface GroupFunction {}

  /** The most frequent value, and among several the first in {@code order}. */
  record Mode(SortExpression order) implements GroupFunction {}

  record Aggregate(
      AggregateFunction function,
      List<Expression> arguments,
      boolean distinct,
      @Nullable Expression filter,
      List<SortExpression> orderBy)
      implements GroupFunction {}

  record Window(
      WindowCall.Function function,
      List<Expression> arguments,
      WindowOrder order,
      WindowCall.Frame frame) {}

  record WindowOrder(List<Expression> partitionBy, List<SortExpression> orderBy) {}
}
