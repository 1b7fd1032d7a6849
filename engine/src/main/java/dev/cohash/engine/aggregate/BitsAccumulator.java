package dev.cohash.engine.aggregate;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.Arrays;

/** BIT_OR or COUNTER_SUM. */
final class BitsAccumulator implements Accumulator {
  private static final long LOW_BITS = 0x5555_5555_5555_5555L;

  private final boolean addsCounters;
  private final ExecutionLimits limits;
  private long[] words = {};

  BitsAccumulator(boolean addsCounters, ExecutionLimits limits) {
    this.addsCounters = addsCounters;
    this.limits = limits;
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    LongVector input = (LongVector) arguments.getColumn(0);
    long[] output = limits.growArray(words, rows.groupCount());
    words = output;
    int[] groups = rows.getGroups();
    long[] values = input.values();
    boolean[] nulls = input.nulls();
    for (int row = 0, rowCount = rows.rowCount(); row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        long word = output[groups[row]];
        output[groups[row]] = addsCounters ? addCounters(word, values[row]) : word | values[row];
      }
    }
  }

  @Override
  public Vector computeResults(int groupCount) {
    words = limits.growArray(words, groupCount);
    return new LongVector(words, null);
  }

  @Override
  public void clearGroups(int groupCount) {
    Arrays.fill(words, 0, Math.min(groupCount, words.length), 0);
  }

  /** Adds 32 pairs of two-bit counters, each of which stays at 3 instead of overflowing. */
  static long addCounters(long left, long right) {
    long leftHigh = left >>> 1 & LOW_BITS;
    long rightHigh = right >>> 1 & LOW_BITS;
    long carries = left & right & LOW_BITS;
    long overflows = (leftHigh & rightHigh) | (carries & (leftHigh | rightHigh));
    return (leftHigh | rightHigh | carries) << 1 | ((left ^ right) & LOW_BITS) | overflows;
  }
}
