package dev.cohash.engine.decimal;

import ch.obermuhlner.math.big.BigDecimalMath;
import dev.cohash.common.error.DivisionByZeroException;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.query.UninterruptibleCalls;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.Function;

/** The numeric operations whose result scale PostgreSQL 15 chooses from the operands' values. */
public final class NumericMath {
  public static final int MIN_SIGNIFICANT_DIGITS = 16;
  private static final int MAX_RESULT_SCALE = 1000;
  private static final int MAX_RESULT_DIGITS = 2605;
  private static final int GUARD_DIGITS = 12;
  private static final int POWER_ESTIMATE_DIGITS = 8;
  private static final int MAX_DIRECT_EXPONENT = 100;
  private static final int MAX_INLINE_DIGITS = 300;
  private static final double LOG10_OF_E = Math.log10(Math.E);
  private static final BigDecimal TENTH = new BigDecimal("0.1");

  /** PostgreSQL stores numerics in base 10,000, and its scale rules count those digits. */
  public static final int DIGITS_PER_GROUP = 4;

  private NumericMath() {}

  /** Returns the quotient with at least 16 significant digits, as {@code /} and avg do. */
  public static BigDecimal divideNumerics(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw new DivisionByZeroException();
    }
    boolean isLeadingQuotientAtMostOne = getLeadingGroup(dividend) <= getLeadingGroup(divisor);
    int weight =
        getGroupWeight(dividend) - getGroupWeight(divisor) - (isLeadingQuotientAtMostOne ? 1 : 0);
    int scale = chooseScale(weight * DIGITS_PER_GROUP, dividend, divisor);
    return dividend.divide(divisor, scale, RoundingMode.HALF_UP);
  }

  /** Returns all decimal digits of {@code value}, or 0 if it is not finite. */
  public static BigDecimal convertExactly(double value) {
    return Double.isFinite(value) ? new BigDecimal(value) : BigDecimal.ZERO;
  }

  public static BigDecimal computeRemainder(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw new DivisionByZeroException();
    }
    return dividend.subtract(dividend.divide(divisor, 0, RoundingMode.DOWN).multiply(divisor));
  }

  public static BigDecimal computeSquareRoot(BigDecimal value) {
    int weight = (getGroupWeight(value) + 1) * DIGITS_PER_GROUP / 2 - 1;
    int scale = chooseScale(weight, value, value);
    // The root is truncated to one further digit, which decides the rounding exactly.
    BigInteger root = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
    return new BigDecimal(root, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal computeExponential(BigDecimal exponent) {
    BigDecimal result = SplitPower.findPower(null, exponent);
    return result == null ? expandExponential(exponent) : result;
  }

  /** Computes the exponential with as many digits as it needs. */
  static BigDecimal expandExponential(BigDecimal exponent) {
    double weight = exponent.doubleValue() * LOG10_OF_E;
    int scale = chooseScale(clampWeight(weight), exponent, exponent);
    return weight < -MAX_RESULT_DIGITS
        ? BigDecimal.valueOf(0, scale)
        : runSeries(createContext(weight, scale), context -> BigDecimalMath.exp(exponent, context))
            .setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal computeNaturalLogarithm(BigDecimal value) {
    int scale = chooseLogarithmScale(value);
    BigDecimal result = SplitLogarithm.findLogarithm(value, scale);
    return result != null
        ? result
        : runSeries(
                createContext(estimateLogarithmWeight(value), scale),
                context -> approximateLogarithm(value, context))
            .setScale(scale, RoundingMode.HALF_UP);
  }

  /** Returns the scale of the natural logarithm of {@code value}. */
  public static int chooseLogarithmScale(BigDecimal value) {
    return chooseScale(estimateLogarithmWeight(value), value, value);
  }

  public static BigDecimal computeLogarithm(BigDecimal base, BigDecimal value) {
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw new DivisionByZeroException();
    }
    int weight = estimateLogarithmWeight(value) - estimateLogarithmWeight(base);
    int scale = chooseScale(weight, base, value);
    return runSeries(
        createContext(weight, scale),
        context ->
            approximateLogarithm(value, context)
                .divide(approximateLogarithm(base, context), scale, RoundingMode.HALF_UP));
  }

  public static BigDecimal computePower(BigDecimal base, BigDecimal exponent) {
    BigDecimal result = SplitPower.findPower(base, exponent);
    return result == null ? expandPower(base, exponent) : result;
  }

  /** Computes the power with as many digits as it needs. */
  static BigDecimal expandPower(BigDecimal base, BigDecimal exponent) {
    if (base.signum() == 0) {
      return BigDecimal.valueOf(exponent.signum() == 0 ? 1 : 0).setScale(MIN_SIGNIFICANT_DIGITS);
    }
    double weight = exponent.doubleValue() * estimateLog10(base.abs());
    int scale =
        isInteger(exponent)
            ? chooseScale(0, base, base)
            : chooseScale(clampWeight(estimatePowerWeight(base, exponent)), base, exponent);
    return weight < -MAX_RESULT_DIGITS
        ? BigDecimal.valueOf(0, scale)
        : runSeries(
                createContext(weight, scale), context -> approximatePower(base, exponent, context))
            .setScale(scale, RoundingMode.HALF_UP);
  }

  public static boolean isInteger(BigDecimal value) {
    return value.stripTrailingZeros().scale() <= 0;
  }

  /** A series of thousands of digits takes seconds, and the library passes no checkpoint. */
  private static BigDecimal runSeries(
      MathContext context, Function<MathContext, BigDecimal> series) {
    return context.getPrecision() <= MAX_INLINE_DIGITS
        ? series.apply(context)
        : UninterruptibleCalls.runCall(() -> series.apply(context));
  }

  /**
   * Separates a large power of ten first. Near the limits of a double, the library starts from no
   * estimate and takes minutes, which no checkpoint can interrupt.
   */
  private static BigDecimal approximateLogarithm(BigDecimal value, MathContext context) {
    int exponent = getExponent(value);
    if (Math.abs(exponent) <= MAX_DIRECT_EXPONENT) {
      return BigDecimalMath.log(value, context);
    }
    MathContext wider = new MathContext(context.getPrecision() + GUARD_DIGITS);
    return BigDecimalMath.log(value.scaleByPowerOfTen(-exponent).round(wider), wider)
        .add(
            BigDecimalMath.log(BigDecimal.TEN, wider).multiply(BigDecimal.valueOf(exponent)),
            context);
  }

  private static BigDecimal approximatePower(
      BigDecimal base, BigDecimal exponent, MathContext context) {
    if (Math.abs(getExponent(base)) <= MAX_DIRECT_EXPONENT || isInteger(exponent)) {
      return BigDecimalMath.pow(base, exponent, context);
    }
    MathContext wider = new MathContext(context.getPrecision() + GUARD_DIGITS);
    return BigDecimalMath.exp(exponent.multiply(approximateLogarithm(base, wider), wider), context);
  }

  private static int chooseScale(int resultWeight, BigDecimal first, BigDecimal second) {
    int operandScale = Math.max(first.scale(), second.scale());
    return Math.clamp(
        Math.max(MIN_SIGNIFICANT_DIGITS - resultWeight, operandScale), 0, MAX_RESULT_SCALE);
  }

  private static int clampWeight(double weight) {
    return Math.clamp((long) weight, -TypeLimits.MAX_NUMERIC_SCALE, TypeLimits.MAX_NUMERIC_SCALE);
  }

  private static MathContext createContext(double resultWeight, int scale) {
    if (!(resultWeight <= MAX_RESULT_DIGITS)) {
      throw new ArithmeticException("overflow");
    }
    return new MathContext(Math.max(0, (int) resultWeight + scale) + GUARD_DIGITS);
  }

  /** Returns the approximate decimal exponent of the natural logarithm of {@code value}. */
  private static int estimateLogarithmWeight(BigDecimal value) {
    BigDecimal distance = value.subtract(BigDecimal.ONE).abs();
    if (distance.compareTo(TENTH) <= 0) {
      return distance.signum() == 0 ? 0 : getExponent(distance);
    }
    return (int) Math.log10(Math.abs(estimateLog10(value) / LOG10_OF_E));
  }

  /**
   * Returns the decimal logarithm of a power of a positive {@code base}. It rounds as PostgreSQL
   * does, which decides the scale of a result near a power of ten.
   */
  private static double estimatePowerWeight(BigDecimal base, BigDecimal exponent) {
    int logarithmWeight = estimateLogarithmWeight(base);
    int scale = Math.clamp(POWER_ESTIMATE_DIGITS - logarithmWeight, 0, MAX_RESULT_SCALE);
    double logarithm =
        logarithmWeight < 0
            ? Math.log1p(base.subtract(BigDecimal.ONE).doubleValue())
            : estimateLog10(base) / LOG10_OF_E;
    return new BigDecimal(logarithm)
            .setScale(scale, RoundingMode.HALF_UP)
            .multiply(exponent)
            .setScale(scale, RoundingMode.HALF_UP)
            .doubleValue()
        * LOG10_OF_E;
  }

  private static double estimateLog10(BigDecimal value) {
    int exponent = getExponent(value);
    return exponent + Math.log10(value.scaleByPowerOfTen(-exponent).doubleValue());
  }

  private static int getExponent(BigDecimal value) {
    return value.precision() - value.scale() - 1;
  }

  private static int getGroupWeight(BigDecimal value) {
    return value.signum() == 0 ? 0 : Math.floorDiv(getExponent(value), DIGITS_PER_GROUP);
  }

  private static long getLeadingGroup(BigDecimal value) {
    BigDecimal shifted = value.scaleByPowerOfTen(-getGroupWeight(value) * DIGITS_PER_GROUP);
    return Math.abs(shifted.setScale(0, RoundingMode.DOWN).longValue());
  }
}
