package dev.cohash.estimation.bounds.value;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import java.util.Collections;

/** Recognizes the operations whose result may be near 0 although their totals are far from it. */
public final class SignChanges {
  private SignChanges() {}

  /** Reads only the outermost operation of {@code expression}. */
  public static boolean mayChangeSign(Expression expression) {
    return expression instanceof Call call
        && switch (call.function()) {
          case NEGATE, LN, LOG10, LOG -> true;
          case SUBTRACT ->
              !isPartOfVariance(
                  stripCasts(call.arguments().getFirst()), stripCasts(call.arguments().getLast()));
          default ->
              call.arguments().stream()
                  .anyMatch(
                      operand ->
                          stripCasts(operand) instanceof Literal(_, Number value)
                              && value.doubleValue() < 0);
        };
  }

  /** A variance is lowered to the differences n − 1 and n·Σx² − Σx·Σx, which stay positive. */
  private static boolean isPartOfVariance(Expression minuend, Expression subtrahend) {
    return (minuend instanceof Variable
            && subtrahend instanceof Literal(_, Number value)
            && value.doubleValue() == 1)
        || (isProduct(minuend, false)
            && isProduct(subtrahend, true)
            && Collections.disjoint(
                Expressions.getVariables(minuend), Expressions.getVariables(subtrahend)));
  }

  private static boolean isProduct(Expression expression, boolean hasEqualFactors) {
    return expression instanceof Call call
        && call.function() == ScalarFunction.MULTIPLY
        && call.arguments().getFirst().equals(call.arguments().getLast()) == hasEqualFactors;
  }

  private static Expression stripCasts(Expression expression) {
    return expression instanceof Call call && call.function() == ScalarFunction.CAST
        ? stripCasts(call.arguments().getFirst())
        : expression;
  }
}
