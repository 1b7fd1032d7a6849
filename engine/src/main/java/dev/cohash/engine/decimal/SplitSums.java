package dev.cohash.engine.decimal;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.vector.ObjectVector;
import dev.cohash.engine.column.ExecutionLimits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The exact sums of {@link SplitDecimals} or {@link SplitProducts} by group. A sum is a polynomial
 * in {@code 1 / BASE} whose coefficients have 128 bits, so no carry crosses from one to the next.
 */
public final class SplitSums {
  private static final int COEFFICIENT_COUNT = 5;

  /** The low and the high word of each coefficient, then 1 plus the largest scale, or 0. */
  private static final int WORD_COUNT = 2 * COEFFICIENT_COUNT + 1;

  private final ExecutionLimits limits;
  private long[] words = {};
  private int groupCount;

  public SplitSums(ExecutionLimits limits) {
    this.limits = limits;
  }

  public boolean isEmpty() {
    return groupCount == 0;
  }

  public void clearGroups() {
    Arrays.fill(words, 0, groupCount * WORD_COUNT, 0);
    groupCount = 0;
  }

  /** Adds each row to its group, one of {@code totalCount}; {@code values} are split. */
  public void addRows(ObjectVector values, int[] groups, int rowCount, int totalCount) {
    groupCount = Math.max(groupCount, totalCount);
    words = limits.growArray(words, (long) groupCount * WORD_COUNT);
    boolean[] nulls = values.nulls();
    switch (requireNonNull(values.findUnboxed())) {
      case SplitProducts(SplitDecimals left, SplitDecimals right) -> {
        for (int row = 0; row < rowCount; row++) {
          if (nulls == null || !nulls[row]) {
            addProduct(groups[row] * WORD_COUNT, left, right, row);
          }
        }
      }
      case ObjectVector.Unboxed unboxed -> {
        SplitDecimals terms = (SplitDecimals) unboxed;
        for (int row = 0; row < rowCount; row++) {
          if (nulls == null || !nulls[row]) {
            int start = groups[row] * WORD_COUNT;
            addTerm(start, terms.wholes[row], 1);
            addTerm(start + 2, terms.highs[row], 1);
            addTerm(start + 4, terms.lows[row], 1);
            recordScale(start, terms.scales[row]);
          }
        }
      }
    }
  }

  /** Returns null for a group without rows. */
  public @Nullable BigDecimal getSum(int group) {
    int start = group * WORD_COUNT;
    if (group >= groupCount || words[start + WORD_COUNT - 1] == 0) {
      return null;
    }
    BigDecimal sum = BigDecimal.ZERO;
    for (int index = 0; index < COEFFICIENT_COUNT; index++) {
      long low = words[start + 2 * index];
      long high = words[start + 2 * index + 1] + (low >>> 63);
      int scale = index * SplitDecimals.LIMB_DIGITS;
      sum = low == 0 ? sum : sum.add(BigDecimal.valueOf(low, scale));
      sum =
          high == 0
              ? sum
              : sum.add(new BigDecimal(BigInteger.valueOf(high).shiftLeft(Long.SIZE), scale));
    }
    return sum.setScale((int) words[start + WORD_COUNT - 1] - 1);
  }

  private void addProduct(int start, SplitDecimals left, SplitDecimals right, int row) {
    addLimbProducts(start, left.wholes[row], right, row);
    addLimbProducts(start + 2, left.highs[row], right, row);
    addLimbProducts(start + 4, left.lows[row], right, row);
    recordScale(start, left.scales[row] + right.scales[row]);
  }

  private void addLimbProducts(int index, long limb, SplitDecimals right, int row) {
    addTerm(index, limb, right.wholes[row]);
    addTerm(index + 2, limb, right.highs[row]);
    addTerm(index + 4, limb, right.lows[row]);
  }

  private void addTerm(int index, long left, long right) {
    long previous = words[index];
    long product = left * right;
    long sum = previous + product;
    long carry = ((previous & product) | ((previous | product) & ~sum)) >>> 63;
    words[index] = sum;
    words[index + 1] += Math.multiplyHigh(left, right) + carry;
  }

  private void recordScale(int start, int scale) {
    words[start + WORD_COUNT - 1] = Math.max(words[start + WORD_COUNT - 1], scale + 1L);
  }
}
