package dev.cohash.common.plan;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Formats expressions in a SQL-like notation, for EXPLAIN and error messages. */
public final class ExpressionPrinter {
  private static final Map<ScalarFunction, String> INFIX_OPERATORS =
      Map.ofEntries(
          Map.entry(ScalarFunction.AND, "AND"),
          Map.entry(ScalarFunction.OR, "OR"),
          Map.entry(ScalarFunction.EQUAL, "="),
          Map.entry(ScalarFunction.NOT_EQUAL, "<>"),
          Map.entry(ScalarFunction.LESS, "<"),
          Map.entry(ScalarFunction.LESS_OR_EQUAL, "<="),
          Map.entry(ScalarFunction.GREATER, ">"),
          Map.entry(ScalarFunction.GREATER_OR_EQUAL, ">="),
          Map.entry(ScalarFunction.IS_NOT_DISTINCT, "IS NOT DISTINCT FROM"),
          Map.entry(ScalarFunction.ADD, "+"),
          Map.entry(ScalarFunction.SUBTRACT, "-"),
          Map.entry(ScalarFunction.MULTIPLY, "*"),
          Map.entry(ScalarFunction.DIVIDE, "/"),
          Map.entry(ScalarFunction.MODULO, "%"));

  private ExpressionPrinter() {}

  /** Returns the infix symbol of {@code function}, or its name in lower case. */
  public static String getOperatorName(ScalarFunction function) {
    return INFIX_OPERATORS.getOrDefault(function, getFunctionName(function));
  }

  public static String getFunctionName(Enum<?> function) {
    return function.name().toLowerCase(Locale.ROOT);
  }

  public static String formatExpression(Expression expression) {
    return switch (expression) {
      case Variable variable -> variable.name();
      case Literal literal -> formatLiteral(literal);
      case Call call -> formatCall(call);
      case Subquery _ -> "(subquery)";
    };
  }

  /** Returns {@code expressions} separated by commas. */
  public static String formatExpressions(List<? extends Expression> expressions) {
    return expressions.stream().map(ExpressionPrinter::formatExpression).collect(joining(", "));
  }

  private static String formatLiteral(Literal literal) {
    return switch (literal.value()) {
      case null -> "NULL";
      case BigDecimal decimal -> decimal.toPlainString();
      case Number number -> number.toString();
      case Boolean truth -> truth.toString();
      case Object value -> "'" + value.toString().replace("'", "''") + "'";
    };
  }

  private static String formatCall(Call call) {
    List<Expression> arguments = call.arguments();
    String name = getOperatorName(call.function());
    if (INFIX_OPERATORS.containsKey(call.function())) {
      return arguments.stream()
          .map(ExpressionPrinter::formatOperand)
          .collect(joining(" " + name + " "));
    }
    return switch (call.function()) {
      case NOT -> "NOT " + formatOperand(arguments.getFirst());
      // With the seed, a role could test guesses of the columns that it cannot read.
      case RANDOM -> "random()";
      case IS_NULL -> formatOperand(arguments.getFirst()) + " IS NULL";
      case CAST -> formatOperand(arguments.getFirst()) + "::" + call.type();
      case IN ->
          "%s IN (%s)"
              .formatted(
                  formatOperand(arguments.getFirst()),
                  formatExpressions(arguments.subList(1, arguments.size())));
      default -> name + "(" + formatExpressions(arguments) + ")";
    };
  }

  private static String formatOperand(Expression operand) {
    return operand instanceof Call call
            && (INFIX_OPERATORS.containsKey(call.function())
                || call.function() == ScalarFunction.IS_NULL)
        ? "(" + formatCall(call) + ")"
        : formatExpression(operand);
  }
}
