package dev.cohash.engine.aggregate;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.decimal.NumericMath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The exact sum of the doubles of each group. It is the sum of a few doubles, each of which takes
 * the rounding error of the one before, and of a boxed remainder for what they cannot hold.
 */
final class ExactFloatSums {
  /** Holds the 106 bits of a product, and as many again for the range and the count of rows. */
  private static final int TERM_COUNT = 4;

  /** No sum of values up to this magnitude overflows. */
  private static final double MAX_MAGNITUDE = 0x1p960;

  /** The rounding error of a smaller product may underflow. */
  private static final double MIN_PRODUCT = 0x1p-960;

  /** Exact sums have one of few scales, so that most of them add without being rescaled. */
  private static final int SCALE_STEP = 32;

  private static final BigInteger[] POWERS_OF_FIVE =
      IntStream.rangeClosed(0, Math.ceilDiv(Double.PRECISION - Double.MIN_EXPONENT, SCALE_STEP))
          .mapToObj(step -> BigInteger.valueOf(5).pow(step * SCALE_STEP))
          .toArray(BigInteger[]::new);

  private final ExecutionLimits limits;
  private final BoxedGroups remainders;
  private double[] terms = {};

  ExactFloatSums(ExecutionLimits limits) {
    this.limits = limits;
    remainders = new BoxedGroups(ExactFloatSums::addRemainders, limits);
  }

  void reserveGroups(int groupCount) {
    terms = limits.growArray(terms, (long) groupCount * TERM_COUNT);
  }

  void clearGroups(int groupCount) {
    Arrays.fill(terms, 0, (int) Math.min((long) groupCount * TERM_COUNT, terms.length), 0);
    remainders.clearGroups();
  }

  void addValue(int group, double value) {
    if (Math.abs(value) <= MAX_MAGNITUDE) {
      int start = group * TERM_COUNT;
      addToTerms(group, 2, addToTerm(start + 1, addToTerm(start, value)));
    } else {
      remainders.addValue(group, Double.isFinite(value) ? new BigDecimal(value) : (Object) value);
    }
  }

  /** Adds the exact product, in which a factor that is not finite counts as 0. */
  void addProduct(int group, double left, double right) {
    double product = left * right;
    double magnitude = Math.abs(product);
    // A factor of 0, such as the logarithm of 1, takes no branch of its own.
    double lowerBound = Math.min(MIN_PRODUCT, Math.min(Math.abs(left), Math.abs(right)));
    if (magnitude >= Math.ceil(lowerBound) * MIN_PRODUCT && magnitude <= MAX_MAGNITUDE) {
      int start = group * TERM_COUNT;
      double carry = addToTerm(start + 1, addToTerm(start, product));
      double errorCarry = addToTerm(start + 1, Math.fma(left, right, -product));
      addToTerms(group, 3, addToTerm(start + 2, carry));
      addToTerms(group, 3, addToTerm(start + 2, errorCarry));
    } else if (left != 0 && right != 0) {
      remainders.addValue(
          group, NumericMath.convertExactly(left).multiply(NumericMath.convertExactly(right)));
    }
  }

  /** Returns the double nearest to the sum. */
  double roundSum(int group) {
    int start = group * TERM_COUNT;
    return switch (remainders.getState(group)) {
      case Double nonFinite -> nonFinite;
      case null ->
          terms[start + 2] == 0 && terms[start + 3] == 0
              ? terms[start] + terms[start + 1]
              : getExactSum(group).doubleValue();
      default -> getExactSum(group).doubleValue();
    };
  }

  /** Returns the sum of a group whose values are finite. */
  BigDecimal getExactSum(int group) {
    int start = group * TERM_COUNT;
    int scale = 0;
    for (int index = start; index < start + TERM_COUNT; index++) {
      scale = terms[index] == 0 ? scale : Math.max(scale, -getLowestExponent(terms[index]));
    }
    scale = Math.ceilDiv(scale, SCALE_STEP) * SCALE_STEP;
    BigInteger units = BigInteger.ZERO;
    for (int index = start; index < start + TERM_COUNT; index++) {
      if (terms[index] != 0) {
        int exponent = getLowestExponent(terms[index]);
        long mantissa = (long) Math.scalb(terms[index], -exponent);
        units = units.add(BigInteger.valueOf(mantissa).shiftLeft(exponent + scale));
      }
    }
    BigDecimal sum = new BigDecimal(units.multiply(POWERS_OF_FIVE[scale / SCALE_STEP]), scale);
    return remainders.getState(group) instanceof BigDecimal remainder ? sum.add(remainder) : sum;
  }

  /** Returns the exponent of the lowest bit of {@code value} that is set. */
  private static int getLowestExponent(double value) {
    int exponent = Math.max(Math.getExponent(value), Double.MIN_EXPONENT) - (Double.PRECISION - 1);
    return exponent + Long.numberOfTrailingZeros((long) Math.scalb(value, -exponent));
  }

  /** Adds to the terms from {@code firstIndex} on, while there is a rounding error. */
  private void addToTerms(int group, int firstIndex, double value) {
    double carry = value;
    for (int index = firstIndex; carry != 0 && index < TERM_COUNT; index++) {
      carry = addToTerm(group * TERM_COUNT + index, carry);
    }
    if (carry != 0) {
      remainders.addValue(group, new BigDecimal(carry));
    }
  }

  /** Knuth's TwoSum: returns exactly the rounding error of the addition. */
  private double addToTerm(int index, double value) {
    double previous = terms[index];
    double sum = previous + value;
    double addedPart = sum - previous;
    terms[index] = sum;
    return (previous - (sum - addedPart)) + (value - addedPart);
  }

  /** A non-finite operand, which is a {@code Double}, absorbs a finite one. */
  private static Object addRemainders(@Nullable Object state, Object value) {
    return switch (state) {
      case null -> value;
      case BigDecimal finite -> value instanceof BigDecimal other ? finite.add(other) : value;
      default -> value instanceof Double other ? (Double) state + other : state;
    };
  }
}
