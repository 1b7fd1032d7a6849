package dev.cohash.common.analysis;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Proves how NULL flows through expressions. Functions that are not listed prove nothing. */
public final class NullAnalysis {
  /** The result is NULL if and only if an argument is NULL. */
  private static final Set<ScalarFunction> STRICT_FUNCTIONS =
      EnumSet.of(
          ScalarFunction.NOT,
          ScalarFunction.EQUAL,
          ScalarFunction.NOT_EQUAL,
          ScalarFunction.LESS,
          ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL,
          ScalarFunction.CAST,
          ScalarFunction.ADD,
          ScalarFunction.SUBTRACT,
          ScalarFunction.MULTIPLY,
          ScalarFunction.DIVIDE,
          ScalarFunction.MODULO,
          ScalarFunction.NEGATE,
          ScalarFunction.ABS,
          ScalarFunction.SIGN,
          ScalarFunction.FLOOR,
          ScalarFunction.CEIL,
          ScalarFunction.ROUND,
          ScalarFunction.TRUNC,
          ScalarFunction.SQRT,
          ScalarFunction.EXP,
          ScalarFunction.LN,
          ScalarFunction.LOG10,
          ScalarFunction.POWER,
          ScalarFunction.EXACT_NUMERIC,
          ScalarFunction.LIKE,
          ScalarFunction.ILIKE,
          ScalarFunction.LENGTH,
          ScalarFunction.LOWER,
          ScalarFunction.UPPER,
          ScalarFunction.SUBSTRING,
          ScalarFunction.LEFT,
          ScalarFunction.RIGHT,
          ScalarFunction.STARTS_WITH,
          ScalarFunction.CONCAT_STRICT,
          ScalarFunction.DATE_TRUNC,
          ScalarFunction.EXTRACT);

  private NullAnalysis() {}

  /** Returns false if {@code expression} is never NULL while {@code nonNullVariables} are not. */
  public static boolean isNullable(Expression expression, Set<Variable> nonNullVariables) {
    return switch (expression) {
      case Variable variable -> !nonNullVariables.contains(variable);
      case Literal literal -> literal.value() == null;
      case Subquery subquery -> !(subquery instanceof Subquery.Exists);
      case Call call ->
          switch (call.function()) {
            case IS_NULL, IS_NOT_DISTINCT -> false;
            case COALESCE, GREATEST, LEAST ->
                call.arguments().stream().allMatch(item -> isNullable(item, nonNullVariables));
            case AND, OR, IN, CASE ->
                call.arguments().stream().anyMatch(item -> isNullable(item, nonNullVariables));
            default ->
                !STRICT_FUNCTIONS.contains(call.function())
                    || call.arguments().stream()
                        .anyMatch(item -> isNullable(item, nonNullVariables));
          };
    };
  }

  /** Returns whether {@code expression} is NULL when all of {@code nullVariables} are. */
  public static boolean propagatesNull(Expression expression, Collection<Variable> nullVariables) {
    return switch (expression) {
      case Variable variable -> nullVariables.contains(variable);
      case Literal literal -> literal.value() == null;
      case Subquery _ -> false;
      case Call call ->
          call.function() == ScalarFunction.IN
              ? propagatesNull(call.arguments().getFirst(), nullVariables)
              : (STRICT_FUNCTIONS.contains(call.function())
                  && call.arguments().stream()
                      .anyMatch(argument -> propagatesNull(argument, nullVariables)));
    };
  }

  /** Returns whether {@code predicate} is not true when all of {@code nullVariables} are NULL. */
  public static boolean rejectsNull(Expression predicate, Collection<Variable> nullVariables) {
    if (!(predicate instanceof Call(_, ScalarFunction function, List<Expression> arguments))) {
      return propagatesNull(predicate, nullVariables);
    }
    return switch (function) {
      case AND -> arguments.stream().anyMatch(item -> rejectsNull(item, nullVariables));
      case OR -> arguments.stream().allMatch(item -> rejectsNull(item, nullVariables));
      case NOT ->
          (arguments.getFirst() instanceof Call test && test.function() == ScalarFunction.IS_NULL)
              ? propagatesNull(test.arguments().getFirst(), nullVariables)
              : propagatesNull(predicate, nullVariables);
      default -> propagatesNull(predicate, nullVariables);
    };
  }

  /** Returns the variables that are not NULL in any row that satisfies {@code predicate}. */
  public static List<Variable> getNullRejectedVariables(Expression predicate) {
    return Expressions.getVariables(predicate).stream()
        .filter(variable -> rejectsNull(predicate, List.of(variable)))
        .toList();
  }
}
