package dev.cohash.engine.decimal;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.vector.ObjectVector;
import dev.cohash.engine.column.ExecutionLimits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The exact sums of {@link SplitDecimals} or {@link SplitProducts} by group. A sum is a polynomial
 * in {@code 1 / BASE}. A coefficient is two sums that need no carry: of its terms modulo 2^64, and
 * of their high bits, which tells how often the first has wrapped around.
 */
public final class SplitSums {
  private static final int COEFFICIENT_COUNT = 5;

  /** After the words of the coefficients come 1 plus the largest scale, or 0, and the row count. */
  private static final int SCALE_INDEX = 2 * COEFFICIENT_COUNT;

  private static final int ROW_COUNT_INDEX = SCALE_INDEX + 1;
  private static final int WORD_COUNT = ROW_COUNT_INDEX + 1;

  /** The high bits of a term are those above this many, which is also the width of a limb. */
  private static final int LOW_BIT_COUNT = 40;

  /**
   * Neither the high nor the low bits of this many rows, with three terms each, overflow a long.
   */
  private static final int MAX_ROW_COUNT = 1 << 21;

  private final ExecutionLimits limits;
  private final Map<Integer, BigDecimal> boxedSums = new HashMap<>();
  private final NonNullRows nonNullRows = new NonNullRows();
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
    boxedSums.clear();
  }

  /** Adds each row to its group, one of {@code totalCount}; {@code values} are split. */
  public void addRows(ObjectVector values, int[] groups, int rowCount, int totalCount) {
    groupCount = Math.max(groupCount, totalCount);
    words = limits.growArray(words, (long) groupCount * WORD_COUNT);
    int count = nonNullRows.selectRows(values.nulls(), null, rowCount);
    int[] rows = nonNullRows.getRows();
    switch (requireNonNull(values.findUnboxed())) {
      case SplitProducts(SplitDecimals left, SplitDecimals right) -> {
        for (int index = 0; index < count; index++) {
          addProduct(groups[rows[index]], left, right, rows[index]);
        }
      }
      case ObjectVector.Unboxed unboxed -> {
        SplitDecimals terms = (SplitDecimals) unboxed;
        for (int index = 0; index < count; index++) {
          int row = rows[index];
          int start = groups[row] * WORD_COUNT;
          words[start] += terms.wholes[row];
          words[start + 2] += terms.highs[row];
          words[start + 4] += terms.lows[row];
          countRow(groups[row], terms.scales[row]);
        }
      }
    }
  }

  /** Returns null for a group without rows. */
  public @Nullable BigDecimal getSum(int group) {
    int start = group * WORD_COUNT;
    if (group >= groupCount || words[start + SCALE_INDEX] == 0) {
      return null;
    }
    BigDecimal sum = boxedSums.getOrDefault(group, BigDecimal.ZERO);
    for (int index = 0; index < COEFFICIENT_COUNT; index++) {
      long high = words[start + 2 * index + 1];
      long low = words[start + 2 * index] - (high << LOW_BIT_COUNT);
      int scale = index * SplitDecimals.LIMB_DIGITS;
      sum = low == 0 ? sum : sum.add(BigDecimal.valueOf(low, scale));
      sum =
          high == 0
              ? sum
              : sum.add(new BigDecimal(BigInteger.valueOf(high).shiftLeft(LOW_BIT_COUNT), scale));
    }
    return sum.setScale((int) words[start + SCALE_INDEX] - 1);
  }

  private void addProduct(int group, SplitDecimals left, SplitDecimals right, int row) {
    long whole = left.wholes[row];
    long high = left.highs[row];
    long low = left.lows[row];
    long otherWhole = right.wholes[row];
    long otherHigh = right.highs[row];
    long otherLow = right.lows[row];
    long[] sums = words;
    int start = group * WORD_COUNT;
    sums[start] += whole * otherWhole;
    sums[start + 1] += multiplyHigh(whole, otherWhole);
    sums[start + 2] += whole * otherHigh + high * otherWhole;
    sums[start + 3] += multiplyHigh(whole, otherHigh) + multiplyHigh(high, otherWhole);
    sums[start + 4] += whole * otherLow + high * otherHigh + low * otherWhole;
    sums[start + 5] +=
        multiplyHigh(whole, otherLow)
            + multiplyHigh(high, otherHigh)
            + multiplyHigh(low, otherWhole);
    sums[start + 6] += high * otherLow + low * otherHigh;
    sums[start + 7] += multiplyHigh(high, otherLow) + multiplyHigh(low, otherHigh);
    sums[start + 8] += low * otherLow;
    sums[start + 9] += multiplyHigh(low, otherLow);
    countRow(group, left.scales[row] + right.scales[row]);
  }

  private static long multiplyHigh(long left, long right) {
    int shift = (Long.SIZE - LOW_BIT_COUNT) / 2;
    return Math.multiplyHigh(left << shift, right << shift);
  }

  private void countRow(int group, int scale) {
    int start = group * WORD_COUNT;
    if (scale >= words[start + SCALE_INDEX]) {
      words[start + SCALE_INDEX] = scale + 1L;
    }
    if (++words[start + ROW_COUNT_INDEX] == MAX_ROW_COUNT) {
      boxSum(group);
    }
  }

  private void boxSum(int group) {
    boxedSums.put(group, requireNonNull(getSum(group)));
    int start = group * WORD_COUNT;
    Arrays.fill(words, start, start + SCALE_INDEX, 0);
    words[start + ROW_COUNT_INDEX] = 0;
  }
}
