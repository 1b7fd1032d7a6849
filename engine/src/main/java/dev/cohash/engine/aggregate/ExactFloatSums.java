package dev.cohash.engine.aggregate;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.decimal.NumericMath;
import java.math.BigDecimal;
import java.util.Arrays;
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
      addToTerms(group, 0, value);
    } else {
      remainders.addValue(group, Double.isFinite(value) ? new BigDecimal(value) : (Object) value);
    }
  }

  /** Adds the exact product, in which a factor that is not finite counts as 0. */
  void addProduct(int group, double left, double right) {
    double product = left * right;
    if (Math.abs(product) >= MIN_PRODUCT && Math.abs(product) <= MAX_MAGNITUDE) {
      addToTerms(group, 0, product);
      addToTerms(group, 1, Math.fma(left, right, -product));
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
    BigDecimal sum =
        remainders.getState(group) instanceof BigDecimal remainder ? remainder : BigDecimal.ZERO;
    for (int index = group * TERM_COUNT; index < (group + 1) * TERM_COUNT; index++) {
      sum = terms[index] == 0 ? sum : sum.add(new BigDecimal(terms[index]));
    }
    return sum;
  }

  private void addToTerms(int group, int firstIndex, double value) {
    double[] sums = terms;
    double carry = value;
    int end = (group + 1) * TERM_COUNT;
    for (int index = group * TERM_COUNT + firstIndex; carry != 0 && index < end; index++) {
      // Knuth's TwoSum: the new carry is exactly the rounding error of the sum.
      double previous = sums[index];
      double sum = previous + carry;
      double addedPart = sum - previous;
      sums[index] = sum;
      carry = (previous - (sum - addedPart)) + (carry - addedPart);
    }
    if (carry != 0) {
      remainders.addValue(group, new BigDecimal(carry));
    }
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
