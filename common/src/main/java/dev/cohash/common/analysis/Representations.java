package dev.cohash.common.analysis;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Variable;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Function;

/** Finds where an expression can tell equal values apart: 0 and -0, or 1 month and 30 days. */
public final class Representations {
  private Representations() {}

  /** Returns whether equal values of its variables give {@code expression} equal values. */
  public static boolean preservesEquality(Expression expression) {
    Set<Variable> exposed = new HashSet<>();
    replaceExposedVariables(
        expression,
        true,
        variable -> {
          exposed.add(variable);
          return variable;
        });
    return exposed.isEmpty();
  }

  /**
   * Applies {@code rewrite} to each occurrence of a variable at which an equal value could change
   * the result.
   *
   * @param isOnlyCompared whether an equal result of {@code expression} counts as unchanged
   */
  public static Expression replaceExposedVariables(
      Expression expression, boolean isOnlyCompared, Function<Variable, Expression> rewrite) {
    if (expression instanceof Variable variable) {
      return isOnlyCompared || variable.type().hasIdenticalEquals()
          ? variable
          : rewrite.apply(variable);
    }
    boolean areOperandsOnlyCompared =
        expression instanceof Call call
            && mapsEqualToEqual(call)
            && (isOnlyCompared || call.type().hasIdenticalEquals());
    return Expressions.mapOperands(
        expression, operand -> replaceExposedVariables(operand, areOperandsOnlyCompared, rewrite));
  }

  private static boolean mapsEqualToEqual(Call call) {
    return switch (call.function()) {
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
      case IS_NULL, IS_NOT_DISTINCT, IN, CASE, COALESCE, GREATEST, LEAST -> true;
      case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS, SIGN, FLOOR, CEIL, ROUND, TRUNC, CAST ->
          call.type().kind().isNumber();
      // The scales of numeric operands decide how many digits these results have.
      case DIVIDE, SQRT, EXP, LN -> call.type().kind().isFloatingPoint();
      default -> false;
    };
  }
}
