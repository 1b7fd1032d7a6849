package dev.cohash.sql.function;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.type.Coercer;
import java.util.List;

/** Lowers the arithmetic of {@code time} values to that of intervals. */
final class TimeArithmetic {
  private TimeArithmetic() {}

  /** {@code operands} are two, at least one of which is a time. */
  static Expression applyOperator(
      String symbol, List<Expression> operands, FunctionContext context) {
    Coercer coercer = context.coercer();
    List<Expression> typed =
        operands.stream()
            .map(
                operand ->
                    Coercer.isUnknown(operand) && symbol.equals("-")
                        ? coercer.convertValue(operand, DataType.TIME)
                        : operand)
            .toList();
    boolean isSum = symbol.equals("+");
    if (isSum && typed.stream().allMatch(TimeArithmetic::isTime)) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          "operator is not unique: time + time",
          "Cast one operand to interval.");
    }
    Expression result =
        new Operators(context)
            .applyOperator(
                symbol,
                typed.stream()
                    .map(
                        operand ->
                            isTime(operand)
                                ? coercer.convertValue(operand, DataType.INTERVAL)
                                : operand)
                    .toList());
    boolean shiftsTime =
        result.type().equals(DataType.INTERVAL)
            && (isSum || (symbol.equals("-") && !isTime(typed.getLast())));
    return shiftsTime ? coercer.convertValue(result, DataType.TIME) : result;
  }

  static boolean isTime(Expression operand) {
    return operand.type().kind() == TypeKind.TIME;
  }
}
