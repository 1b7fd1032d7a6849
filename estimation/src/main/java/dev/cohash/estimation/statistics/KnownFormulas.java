package dev.cohash.estimation.statistics;

import static dev.cohash.estimation.statistics.SmoothFunction.stripWrappers;

import com.google.common.collect.Sets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.RowSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes averages, variances and correlations among the expressions over the totals of an
 * Aggregate. Their values obey inequalities that interval arithmetic on the totals does not know.
 */
final class KnownFormulas {
  /** The totals of {@code n·Σxy − Σx·Σy}, all over the same rows. */
  record Comoment(
      AggregateCall count, AggregateCall products, AggregateCall first, AggregateCall second) {}

  private record Operands(Expression left, Expression right) {}

  private final Map<Expression, AggregateCall> calls = new HashMap<>();
  private final RowSource source;

  KnownFormulas(PlanNode.Aggregate aggregate, RowSource source) {
    this.source = source;
    aggregate.calls().forEach(call -> calls.put(call.output(), call));
  }

  /** Returns the range of {@code expression} over any rows, or no bounds for an unknown formula. */
  Range findRange(Expression expression) {
    Operands quotient = findOperands(expression, ScalarFunction.DIVIDE);
    if (quotient == null) {
      return Range.UNBOUNDED;
    }
    AggregateCall sum = findAveragedSum(expression);
    if (sum != null) {
      return getValueRange(sum);
    }
    Comoment comoment = findComoment(quotient.left());
    if (comoment == null) {
      return findShareRange(quotient.left(), quotient.right());
    }
    if (isDeviationProduct(quotient.right(), comoment)) {
      return new Range(-1, 1);
    }
    if (!isPairCount(quotient.right(), comoment.count())) {
      return Range.UNBOUNDED;
    }
    // The extreme case is two rows at opposite ends of both ranges.
    Range first = getValueRange(comoment.first());
    Range second = getValueRange(comoment.second());
    double limit = (first.high() - first.low()) * (second.high() - second.low()) / 2;
    return new Range(comoment.first().equals(comoment.second()) ? 0 : -limit, limit);
  }

  /** Bounds a count of some rows, or a constant multiple of it, over the count of all rows. */
  private Range findShareRange(Expression dividend, Expression divisor) {
    Operands product = findOperands(dividend, ScalarFunction.MULTIPLY);
    if (product != null && stripWrappers(product.left()) instanceof Literal(_, Number factor)) {
      return findShareRange(product.right(), divisor).scaleRange(factor.doubleValue());
    }
    AggregateCall whole = findCall(divisor, AggregateFunction.COUNT);
    return findCall(dividend, AggregateFunction.COUNT) != null
            && whole != null
            && whole.arguments().isEmpty()
            && whole.filter() == null
        ? new Range(0, 1)
        : Range.UNBOUNDED;
  }

  /** Returns the parts of {@code expression} that are n times a sum of squared deviations. */
  Map<Expression, Comoment> findSquaredDeviations(Expression expression) {
    Map<Expression, Comoment> found = new LinkedHashMap<>();
    for (Expression operand : Expressions.getOperands(expression)) {
      Comoment comoment = operand.equals(stripWrappers(operand)) ? findComoment(operand) : null;
      if (comoment != null && comoment.first().equals(comoment.second())) {
        found.put(operand, comoment);
      } else {
        found.putAll(findSquaredDeviations(operand));
      }
    }
    return found;
  }

  /** Returns the dividend of {@code expression} if that is the mean of some rows. */
  @Nullable AggregateCall findAveragedSum(Expression expression) {
    Operands quotient = findOperands(expression, ScalarFunction.DIVIDE);
    if (quotient == null) {
      return null;
    }
    AggregateCall sum = findCall(quotient.left(), AggregateFunction.SUM);
    AggregateCall count = findCall(quotient.right(), AggregateFunction.COUNT);
    return sum != null && count != null && readSameRows(sum, count) ? sum : null;
  }

  boolean isSquaredCorrelation(Expression expression) {
    Operands quotient = findOperands(expression, ScalarFunction.DIVIDE);
    Operands square =
        quotient == null ? null : findOperands(quotient.left(), ScalarFunction.MULTIPLY);
    return square != null
        && square.left().equals(square.right())
        && findComoment(square.left()) != null;
  }

  private @Nullable Comoment findComoment(Expression expression) {
    Operands difference = findOperands(expression, ScalarFunction.SUBTRACT);
    Operands minuend =
        difference == null ? null : findOperands(difference.left(), ScalarFunction.MULTIPLY);
    Operands subtrahend =
        difference == null ? null : findOperands(difference.right(), ScalarFunction.MULTIPLY);
    if (minuend == null || subtrahend == null) {
      return null;
    }
    AggregateCall count = findCall(minuend.left(), AggregateFunction.COUNT);
    AggregateCall products = findCall(minuend.right(), AggregateFunction.SUM);
    AggregateCall first = findCall(subtrahend.left(), AggregateFunction.SUM);
    AggregateCall second = findCall(subtrahend.right(), AggregateFunction.SUM);
    if (count == null || products == null || first == null || second == null || count.distinct()) {
      return null;
    }
    boolean isComoment =
        getArgument(products) instanceof Call product
            && product.function() == ScalarFunction.MULTIPLY
            && product.arguments().equals(List.of(getArgument(first), getArgument(second)))
            && readSameRows(products, count)
            && readSameRows(first, count)
            && readSameRows(second, count);
    return isComoment ? new Comoment(count, products, first, second) : null;
  }

  /** Returns whether {@code expression} is the divisor of the correlation of {@code comoment}. */
  private boolean isDeviationProduct(Expression expression, Comoment comoment) {
    Operands root = findOperands(expression, ScalarFunction.SQRT);
    Operands product = root == null ? null : findOperands(root.left(), ScalarFunction.MULTIPLY);
    return product != null
        && isSquaredDeviation(product.left(), comoment.first())
        && isSquaredDeviation(product.right(), comoment.second());
  }

  private boolean isSquaredDeviation(Expression expression, AggregateCall sum) {
    Comoment comoment = findComoment(expression);
    return comoment != null && comoment.first().equals(sum) && comoment.second().equals(sum);
  }

  /** Returns whether {@code expression} is n·n or n·(n − 1). */
  private boolean isPairCount(Expression expression, AggregateCall count) {
    Operands product = findOperands(expression, ScalarFunction.MULTIPLY);
    if (product == null || !stripWrappers(product.left()).equals(count.output())) {
      return false;
    }
    Operands decrement = findOperands(product.right(), ScalarFunction.SUBTRACT);
    return decrement == null
        ? stripWrappers(product.right()).equals(count.output())
        : stripWrappers(decrement.left()).equals(count.output())
            && stripWrappers(decrement.right()) instanceof Literal literal
            && literal.value() instanceof Number number
            && number.doubleValue() == 1;
  }

  private boolean readSameRows(AggregateCall sum, AggregateCall count) {
    if (!Objects.equals(sum.filter(), count.filter()) || sum.distinct() != count.distinct()) {
      return false;
    }
    if (count.arguments().isEmpty()) {
      return findNullSources(getArgument(sum)).isEmpty();
    }
    return sum.distinct()
        ? Expressions.stripLosslessCasts(getArgument(sum))
            .equals(Expressions.stripLosslessCasts(getArgument(count)))
        : findNullSources(getArgument(sum)).equals(findNullSources(getArgument(count)));
  }

  /** Returns expressions such that {@code value} is NULL exactly if one of them is. */
  private Set<Expression> findNullSources(Expression value) {
    if (!source.getProperties().isNullable(value)) {
      return Set.of();
    }
    if (!(value instanceof Call call)) {
      return Set.of(value);
    }
    Expression first = call.arguments().isEmpty() ? value : call.arguments().getFirst();
    return switch (call.function()) {
      case CAST, EXACT_NUMERIC, MULTIPLY ->
          Sets.union(findNullSources(first), findNullSources(call.arguments().getLast()));
      case CASE ->
          call.arguments().size() == 3
                  && first instanceof Call condition
                  && condition.function() == ScalarFunction.IS_NULL
                  && call.arguments().get(1) instanceof Literal(_, Object result)
                  && result == null
              ? Sets.union(
                  findNullSources(condition.arguments().getFirst()),
                  findNullSources(call.arguments().getLast()))
              : Set.of(value);
      default -> Set.of(value);
    };
  }

  private Range getValueRange(AggregateCall sum) {
    Range range = source.getRange(getArgument(sum), source.getProfile().getOverallSummary());
    return range.isEmpty() ? Range.UNBOUNDED : range;
  }

  private @Nullable AggregateCall findCall(Expression expression, AggregateFunction function) {
    AggregateCall call = calls.get(stripWrappers(expression));
    return call != null && call.function() == function ? call : null;
  }

  private static @Nullable Operands findOperands(Expression expression, ScalarFunction function) {
    return stripWrappers(expression) instanceof Call call && call.function() == function
        ? new Operands(call.arguments().getFirst(), call.arguments().getLast())
        : null;
  }

  private static Expression getArgument(AggregateCall call) {
    return call.arguments().getFirst();
  }
}
