package dev.cohash.engine;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.engine.expression.scalar.ValueOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Boxed values by variable id. An absent variable is NULL. */
record ReferenceRow(Map<Integer, @Nullable Object> values) {
  static final ReferenceRow EMPTY = new ReferenceRow(Map.of());

  static Comparator<ReferenceRow> createComparator(List<SortKey> keys) {
    return (left, right) -> {
      for (SortKey key : keys) {
        Object leftValue = left.evaluateExpression(key.variable());
        Object rightValue = right.evaluateExpression(key.variable());
        int order = ValueOrder.compareValues(leftValue, rightValue);
        if (order != 0) {
          boolean hasNull = leftValue == null || rightValue == null;
          return (hasNull ? key.nullsFirst() : key.descending()) ? -order : order;
        }
      }
      return 0;
    };
  }

  ReferenceRow appendValues(List<Variable> variables, List<? extends @Nullable Object> added) {
    Map<Integer, @Nullable Object> result = new HashMap<>(values);
    for (int index = 0; index < variables.size(); index++) {
      result.put(variables.get(index).id(), added.get(index));
    }
    return new ReferenceRow(result);
  }

  ReferenceRow appendRow(ReferenceRow other) {
    Map<Integer, @Nullable Object> result = new HashMap<>(values);
    result.putAll(other.values);
    return new ReferenceRow(result);
  }

  boolean satisfiesPredicate(Expression predicate) {
    return evaluateExpression(predicate) instanceof Boolean value && value;
  }

  List<@Nullable Object> evaluateExpressions(List<? extends Expression> expressions) {
    List<@Nullable Object> results = new ArrayList<>();
    expressions.forEach(expression -> results.add(evaluateExpression(expression)));
    return results;
  }

  @Nullable Object evaluateExpression(Expression expression) {
    return switch (expression) {
      case Variable variable -> values.get(variable.id());
      case Literal literal -> literal.value();
      case Call call -> evaluateCall(call);
      case Subquery _ -> throw new IllegalArgumentException("the plan has a subquery");
    };
  }

  private @Nullable Object evaluateCall(Call call) {
    List<@Nullable Object> arguments = evaluateExpressions(call.arguments());
    Object left = arguments.getFirst();
    Object right = arguments.getLast();
    boolean hasNull = arguments.contains(null);
    return switch (call.function()) {
      case IS_NULL -> hasNull;
      case AND -> arguments.contains(false) ? Boolean.FALSE : hasNull ? null : Boolean.TRUE;
      case OR -> arguments.contains(true) ? Boolean.TRUE : hasNull ? null : Boolean.FALSE;
      case NOT -> hasNull ? null : Boolean.FALSE.equals(left);
      case IN -> left == null ? null : arguments.lastIndexOf(left) > 0;
      case CASE -> Boolean.TRUE.equals(left) ? arguments.get(1) : right;
      case COALESCE -> left == null ? right : left;
      case EQUAL -> hasNull ? null : ValueOrder.compareValues(left, right) == 0;
      case NOT_EQUAL -> hasNull ? null : ValueOrder.compareValues(left, right) != 0;
      case LESS -> hasNull ? null : ValueOrder.compareValues(left, right) < 0;
      case GREATER_OR_EQUAL -> hasNull ? null : ValueOrder.compareValues(left, right) >= 0;
      case MODULO -> hasNull ? null : (Long) requireNonNull(left) % (Long) requireNonNull(right);
      default -> throw new IllegalArgumentException(call.function() + " is not implemented");
    };
  }
}
