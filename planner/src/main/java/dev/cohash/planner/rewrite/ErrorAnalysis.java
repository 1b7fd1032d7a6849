package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.type.CommonTypes;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;

/** Decides whether an expression may be evaluated for rows that the query would not give it. */
final class ErrorAnalysis {
  private ErrorAnalysis() {}

  /** Returns false if no input row can make {@code expression} fail where another succeeds. */
  static boolean canFail(Expression expression) {
    return Expressions.containsMatch(
        expression, operand -> operand instanceof Call call && !isTotal(call));
  }

  private static boolean isTotal(Call call) {
    return switch (call.function()) {
      case AND, OR, NOT, IS_NULL, IS_NOT_DISTINCT, IN, CASE, COALESCE, GREATEST, LEAST -> true;
      case LENGTH, LOWER, UPPER, INITCAP, LEFT, RIGHT, BTRIM, LTRIM, RTRIM, REPLACE -> true;
      case HASHTEXT, RANDOM -> true;
      case STRPOS, STARTS_WITH, CONCAT, CONCAT_STRICT, CONCAT_WS, SIGN, FLOOR, CEIL -> true;
      case ADD, SUBTRACT, MULTIPLY, NEGATE, ABS -> call.type().kind() == TypeKind.NUMERIC;
      case DATE_TRUNC, EXTRACT -> call.arguments().getFirst() instanceof Literal;
      case LIKE, ILIKE, SIMILAR_TO, REGEXP_LIKE, SUBSTRING, SPLIT_PART, TO_CHAR, ROUND, TRUNC ->
          call.arguments().stream().skip(1).allMatch(Literal.class::isInstance);
      case CAST -> isTotalCast(call.arguments().getFirst().type(), call.type());
      default -> call.function().isComparison();
    };
  }

  private static boolean isTotalCast(DataType source, DataType target) {
    return CommonTypes.isLosslessCast(source, target)
        || target.kind().isString()
        || (source.kind().isTemporal() && target.kind().isTemporal())
        || (source.kind().isNumber() && target.kind() == TypeKind.DOUBLE);
  }
}
