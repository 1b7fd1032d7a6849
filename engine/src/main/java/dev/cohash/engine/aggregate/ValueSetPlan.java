package dev.cohash.engine.aggregate;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Grouping sets of the form that distinct counts and percentiles have on the nodes: the first set
 * has some keys, and each other adds one, which is a value, its histogram bin, or the key of its
 * {@link PackedValues}. All expressions are over the input of the Expand.
 *
 * @param keys those of all sets, by output
 * @param calls those of the first set that are not constant
 * @param firstSet the definition of each output of the Expand in the first set
 */
public record ValueSetPlan(
    Map<Variable, Variable> keys,
    List<AggregateCall> calls,
    Map<Variable, Expression> firstSet,
    List<ValueSet> sets) {

  /** What an output of the aggregation holds in the rows of a value set. */
  enum Column {
    KEY,
    COUNT,
    MIN,
    MAX,
    COUNTERS
  }

  /**
   * @param argument NULL exactly where {@code key} is
   * @param columns the outputs that are neither constant nor among the common keys
   * @param definitions of the outputs of the Expand
   */
  record ValueSet(
      Expression key,
      Expression argument,
      Map<Variable, Column> columns,
      Map<Variable, Expression> definitions) {
    /** Returns the condition of an argument {@code CASE WHEN condition THEN value END}. */
    @Nullable Expression findFilter() {
      return isGuarded() ? ((Call) argument).arguments().getFirst() : null;
    }

    /** Returns the argument in the rows that pass {@link #findFilter}. */
    Expression getValue() {
      return isGuarded() ? ((Call) argument).arguments().get(1) : argument;
    }

    private boolean isGuarded() {
      return argument instanceof Call call
          && call.function() == ScalarFunction.CASE
          && call.arguments().size() == 3
          && isNull(call.arguments().getLast());
    }
  }

  /** Returns the plan of {@code aggregate}, whose sets must be disjoint, if it has this form. */
  public static Optional<ValueSetPlan> matchAggregate(
      PlanNode.Aggregate aggregate, PlanNode.Expand expand) {
    List<Map<Variable, Expression>> definitions = new ArrayList<>();
    for (List<Expression> projection : expand.projections()) {
      definitions.add(new HashMap<>());
      for (int index = 0; index < projection.size(); index++) {
        definitions.getLast().put(expand.outputs().get(index), projection.get(index));
      }
    }
    Map<Variable, Expression> firstSet = definitions.getFirst();
    Map<Variable, Variable> keys = new LinkedHashMap<>();
    for (Variable key : aggregate.keys()) {
      if (firstSet.get(key) instanceof Variable source
          && definitions.stream().allMatch(set -> source.equals(set.get(key)))) {
        keys.put(key, source);
      } else if (!(firstSet.get(key) instanceof Literal)) {
        return Optional.empty();
      }
    }
    List<ValueSet> sets = new ArrayList<>();
    for (Map<Variable, Expression> set : definitions.subList(1, definitions.size())) {
      ValueSet valueSet = matchSet(aggregate, keys, set);
      if (valueSet == null) {
        return Optional.empty();
      }
      sets.add(valueSet);
    }
    return sets.isEmpty() || aggregate.calls().stream().anyMatch(call -> !call.orderBy().isEmpty())
        ? Optional.empty()
        : Optional.of(new ValueSetPlan(keys, listCalls(aggregate, firstSet), firstSet, sets));
  }

  private static @Nullable ValueSet matchSet(
      PlanNode.Aggregate aggregate, Map<Variable, Variable> keys, Map<Variable, Expression> set) {
    List<Variable> addedKeys =
        aggregate.keys().stream()
            .filter(key -> !keys.containsKey(key) && !(set.get(key) instanceof Literal))
            .toList();
    if (addedKeys.size() != 1) {
      return null;
    }
    Expression key = Expressions.substituteVariables(addedKeys.getFirst(), set);
    Expression argument = findArgument(key);
    Map<Variable, Column> columns = new HashMap<>(Map.of(addedKeys.getFirst(), Column.KEY));
    for (AggregateCall call : listCalls(aggregate, set)) {
      Column column = call.distinct() || call.filter() != null ? null : matchCall(call, argument);
      if (column == null
          || (column == Column.COUNTERS && !key.equals(PackedValues.createRowKey(argument)))) {
        return null;
      }
      columns.put(call.output(), column);
    }
    return new ValueSet(key, argument, columns, set);
  }

  private static Expression findArgument(Expression key) {
    if (key instanceof Call call && !call.arguments().isEmpty()) {
      Expression operand = call.arguments().getFirst();
      if (call.function() == ScalarFunction.HISTOGRAM_BIN
          && call.arguments().stream().skip(1).allMatch(o -> o instanceof Literal && !isNull(o))) {
        return operand;
      }
      Expression integer = Expressions.stripLosslessCasts(operand);
      if (integer.type().kind().isInteger() && key.equals(PackedValues.createRowKey(integer))) {
        return integer;
      }
    }
    return key;
  }

  private static @Nullable Column matchCall(AggregateCall call, Expression argument) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case COUNT -> arguments.isEmpty() ? Column.COUNT : null;
      case MIN -> arguments.equals(List.of(argument)) ? Column.MIN : null;
      case MAX -> arguments.equals(List.of(argument)) ? Column.MAX : null;
      case BIT_OR ->
          argument.type().kind().isInteger()
                  && arguments.equals(List.of(PackedValues.createCounters(argument)))
              ? Column.COUNTERS
              : null;
      default -> null;
    };
  }

  /** Returns the calls over the input of the Expand, without those that {@code set} makes empty. */
  private static List<AggregateCall> listCalls(
      PlanNode.Aggregate aggregate, Map<Variable, Expression> set) {
    return aggregate.calls().stream()
        .map(call -> Plans.mapExpressions(call, item -> Expressions.substituteVariables(item, set)))
        .filter(call -> !ignoresRows(call))
        .toList();
  }

  /** Returns whether {@code call} has its {@link #getEmptyResult} for any rows. */
  static boolean ignoresRows(AggregateCall call) {
    return call.function() != AggregateFunction.ARRAY_AGG
        && call.function() != AggregateFunction.SINGLE_VALUE
        && !call.arguments().isEmpty()
        && isNull(call.arguments().getFirst());
  }

  static Literal getEmptyResult(AggregateCall call) {
    return switch (call.function()) {
      case COUNT, BIT_OR, COUNTER_SUM -> Expressions.createBigint(0);
      default -> Expressions.createNull(call.output().type());
    };
  }

  static boolean isNull(Expression expression) {
    return expression instanceof Literal(_, Object value) && value == null;
  }
}
