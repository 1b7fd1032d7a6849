package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BIGINT;
import static dev.cohash.common.type.DataType.DOUBLE;
import static dev.cohash.common.type.DataType.INTEGER;
import static dev.cohash.common.type.DataType.NUMERIC;
import static dev.cohash.common.type.DataType.REAL;
import static dev.cohash.common.type.DataType.SMALLINT;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.Types;
import java.util.List;

/** The mathematical functions. */
final class NumberFunctions {
  /** The largest count of fractional digits for which rounding gives a fixed scale. */
  private static final int MAX_FIXED_SCALE = 1000;

  private NumberFunctions() {}

  static void addOverloads(Overloads table) {
    for (DataType type : List.of(SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE)) {
      table.addOverload(
          "abs",
          (arguments, _) ->
              new Call(
                  Types.removePrecision(arguments.getFirst().type()),
                  ScalarFunction.ABS,
                  arguments),
          type);
    }
    for (DataType type : List.of(NUMERIC, DOUBLE)) {
      DataType integral = type.equals(NUMERIC) ? Types.createNumeric(0) : type;
      table.addCall("sign", integral, ScalarFunction.SIGN, type);
      table.addCall("floor", integral, ScalarFunction.FLOOR, type);
      table.addCall("ceil ceiling", integral, ScalarFunction.CEIL, type);
      table.addCall("round", integral, ScalarFunction.ROUND, type);
      table.addCall("trunc", integral, ScalarFunction.TRUNC, type);
      table.addCall("sqrt", type, ScalarFunction.SQRT, type);
      table.addCall("exp", type, ScalarFunction.EXP, type);
      table.addCall("ln", type, ScalarFunction.LN, type);
      table.addCall("log log10", type, ScalarFunction.LOG10, type);
      table.addCall("power pow", type, ScalarFunction.POWER, type, type);
      table.addCall(
          "width_bucket", INTEGER, ScalarFunction.WIDTH_BUCKET, type, type, type, INTEGER);
    }
    table.addCall("log", NUMERIC, ScalarFunction.LOG, NUMERIC, NUMERIC);
    table.addCall("cbrt", DOUBLE, ScalarFunction.CBRT, DOUBLE);
    table.addOverload(
        "round",
        (arguments, _) -> roundToDigits(ScalarFunction.ROUND, arguments),
        NUMERIC,
        INTEGER);
    table.addOverload(
        "trunc",
        (arguments, _) -> roundToDigits(ScalarFunction.TRUNC, arguments),
        NUMERIC,
        INTEGER);
    table.addOverload("pi", (_, _) -> Expressions.createDouble(Math.PI));
    table.addOverload("div", (arguments, _) -> divideTruncating(arguments), NUMERIC, NUMERIC);
  }

  private static Expression roundToDigits(ScalarFunction function, List<Expression> arguments) {
    DataType type =
        Constants.findConstant(arguments.getLast()).orElse(null) instanceof Literal(_, Long digits)
                && digits <= MAX_FIXED_SCALE
            ? Types.createNumeric(Math.max(digits.intValue(), 0))
            : NUMERIC;
    return new Call(type, function, arguments);
  }

  /** Subtracts the remainder first, so that the division does not round up to an integer. */
  static Expression divideTruncating(List<Expression> arguments) {
    Expression dividend = arguments.getFirst();
    Expression divisor = arguments.getLast();
    Expression multiple =
        Expressions.createArithmetic(
            ScalarFunction.SUBTRACT,
            dividend,
            Expressions.createArithmetic(ScalarFunction.MODULO, dividend, divisor));
    return createCall(
        Types.createNumeric(0),
        ScalarFunction.TRUNC,
        Expressions.createArithmetic(ScalarFunction.DIVIDE, multiple, divisor));
  }
}
