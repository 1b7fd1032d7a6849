package dev.cohash.engine.expression.scalar;

import dev.cohash.common.error.DivisionByZeroException;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.decimal.NumericMath;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Arithmetic and mathematical functions of integers, numerics and floating-point numbers. */
public final class NumberFunctions {
  private NumberFunctions() {}

  /**
   * Returns the IEEE 754 result of {@code function}; a unary one ignores {@code right}. Every
   * result that is an error in SQL is infinite or NaN.
   */
  public static double computeUnchecked(ScalarFunction function, double left, double right) {
    return switch (function) {
      case ADD -> left + right;
      case SUBTRACT -> left - right;
      case MULTIPLY -> left * right;
      case DIVIDE -> left / right;
      case NEGATE -> -left;
      case ABS -> Math.abs(left);
      case SIGN -> left > 0 ? 1 : left < 0 ? -1 : 0;
      case FLOOR -> Math.floor(left);
      case CEIL -> Math.ceil(left);
      case ROUND -> Math.rint(left);
      case TRUNC -> left < 0 ? Math.ceil(left) : Math.floor(left);
      case SQRT -> Math.sqrt(left);
      case CBRT -> Math.cbrt(left);
      case EXP -> Math.exp(left);
      case LN -> Math.log(left);
      case LOG10 -> Math.log10(left);
      case POWER ->
          left == 1 || (left == -1 && Double.isInfinite(right)) ? 1 : Math.pow(left, right);
      default -> throw new IllegalArgumentException(function + " has no floating-point form");
    };
  }

  /** Adds in the precision of {@code type}; SQLSTATE 22003 if finite operands overflow. */
  public static double addFloats(double left, double right, DataType type) {
    double sum = type.kind() == TypeKind.REAL ? (float) (left + right) : left + right;
    if (Double.isInfinite(sum) && Double.isFinite(left) && Double.isFinite(right)) {
      throw TypeLimits.createRangeError(type, left + " + " + right);
    }
    return sum;
  }

  static Object applyFunction(Arguments arguments) {
    TypeKind kind = arguments.getResultType().kind();
    int lastIndex = arguments.getCount() - 1;
    if (kind.isInteger()) {
      return applyToIntegers(arguments, arguments.getLong(0), arguments.getLong(lastIndex));
    }
    if (kind.isFloatingPoint()) {
      return applyToDoubles(arguments, arguments.getDouble(0), arguments.getDouble(lastIndex));
    }
    return applyToNumerics(arguments, arguments.getDecimal(0), arguments.getDecimal(lastIndex));
  }

  static long findBucket(Arguments arguments) {
    long bucketCount = arguments.getLong(3);
    if (bucketCount <= 0
        || Double.isNaN(arguments.getDouble(0))
        || !Double.isFinite(arguments.getDouble(2) - arguments.getDouble(1))
        || arguments.getDecimal(1).compareTo(arguments.getDecimal(2)) == 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION,
          "width_bucket requires a number, two different finite bounds and a positive count: "
              + arguments);
    }
    if (arguments.getValue(0) instanceof Double value) {
      double low = arguments.getDouble(1);
      double position = bucketCount * (value - low) / (arguments.getDouble(2) - low);
      return (long) Math.clamp(Math.floor(position), -1, (double) bucketCount) + 1;
    }
    BigDecimal count = BigDecimal.valueOf(bucketCount);
    BigDecimal offset = arguments.getDecimal(0).subtract(arguments.getDecimal(1));
    BigDecimal width = arguments.getDecimal(2).subtract(arguments.getDecimal(1));
    BigDecimal position = offset.multiply(count).divide(width, 0, RoundingMode.FLOOR);
    return position.signum() < 0 ? 0 : position.min(count).longValue() + 1;
  }

  private static long applyToIntegers(Arguments arguments, long left, long right) {
    return switch (arguments.getFunction()) {
      case ADD -> Math.addExact(left, right);
      case SUBTRACT -> Math.subtractExact(left, right);
      case MULTIPLY -> Math.multiplyExact(left, right);
      case DIVIDE, MODULO -> {
        if (right == 0) {
          throw new DivisionByZeroException();
        }
        yield arguments.getFunction() == ScalarFunction.DIVIDE
            ? Math.divideExact(left, right)
            : left % right;
      }
      case NEGATE -> Math.negateExact(left);
      case ABS -> Math.absExact(left);
      default -> throw arguments.createSignatureError();
    };
  }

  private static double applyToDoubles(Arguments arguments, double left, double right) {
    ScalarFunction function = arguments.getFunction();
    double result = computeUnchecked(function, left, right);
    if (Double.isFinite(result) || Double.isNaN(left) || Double.isNaN(right)) {
      return result;
    }
    if (function == ScalarFunction.DIVIDE && right == 0) {
      throw new DivisionByZeroException();
    }
    checkDomain(arguments, (int) Math.signum(left), right < 0, right == Math.rint(right));
    if (Double.isFinite(left) && Double.isFinite(right)) {
      throw new ArithmeticException("overflow");
    }
    return result;
  }

  private static BigDecimal applyToNumerics(
      Arguments arguments, BigDecimal left, BigDecimal right) {
    return switch (arguments.getFunction()) {
      case ADD -> left.add(right);
      case SUBTRACT -> left.subtract(right);
      case MULTIPLY -> left.multiply(right);
      case DIVIDE -> NumericMath.divideNumerics(left, right);
      case MODULO -> NumericMath.computeRemainder(left, right);
      case NEGATE -> left.negate();
      case ABS -> left.abs();
      case SIGN -> BigDecimal.valueOf(left.signum());
      case FLOOR -> left.setScale(0, RoundingMode.FLOOR);
      case CEIL -> left.setScale(0, RoundingMode.CEILING);
      case ROUND -> left.setScale(getDigitCount(arguments), RoundingMode.HALF_UP);
      case TRUNC -> left.setScale(getDigitCount(arguments), RoundingMode.DOWN);
      default -> applyTranscendental(arguments, left, right);
    };
  }

  private static BigDecimal applyTranscendental(
      Arguments arguments, BigDecimal left, BigDecimal right) {
    int sign =
        arguments.getFunction() == ScalarFunction.LOG ? left.min(right).signum() : left.signum();
    checkDomain(arguments, sign, right.signum() < 0, NumericMath.isInteger(right));
    return switch (arguments.getFunction()) {
      case SQRT -> NumericMath.computeSquareRoot(left);
      case EXP -> NumericMath.computeExponential(left);
      case LN -> NumericMath.computeNaturalLogarithm(left);
      case LOG10 -> NumericMath.computeLogarithm(BigDecimal.TEN, left);
      case LOG -> NumericMath.computeLogarithm(left, right);
      case POWER -> NumericMath.computePower(left, right);
      default -> throw arguments.createSignatureError();
    };
  }

  private static int getDigitCount(Arguments arguments) {
    return arguments.getCount() == 1
        ? 0
        : Math.clamp(
            arguments.getLong(1),
            -TypeLimits.MAX_NUMERIC_INTEGER_DIGITS - 1,
            TypeLimits.MAX_NUMERIC_SCALE);
  }

  private static void checkDomain(
      Arguments arguments, int sign, boolean isExponentNegative, boolean isExponentInteger) {
    SqlState powerError = SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION;
    SqlState state =
        switch (arguments.getFunction()) {
          case SQRT -> sign < 0 ? powerError : null;
          case LN, LOG10, LOG -> sign <= 0 ? SqlState.INVALID_ARGUMENT_FOR_LOGARITHM : null;
          case POWER ->
              (sign == 0 && isExponentNegative) || (sign < 0 && !isExponentInteger)
                  ? powerError
                  : null;
          default -> null;
        };
    if (state != null) {
      throw new SqlException(state, arguments + " has no real result");
    }
  }
}
