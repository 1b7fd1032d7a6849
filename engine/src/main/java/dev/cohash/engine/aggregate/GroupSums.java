package dev.cohash.engine.aggregate;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One 64-bit sum per group, without overflow checks. With few groups, neighboring rows often add to
 * the same one, and each addition would wait for the previous store. So such groups have several
 * stripes, which rows use in turn.
 */
final class GroupSums {
  private static final int STRIPE_BIT_COUNT = 3;
  private static final int STRIPE_COUNT = 1 << STRIPE_BIT_COUNT;
  private static final int MAX_STRIPED_GROUP_COUNT = 64;
  private static final int[] STRIPES =
      IntStream.range(0, Chunks.CHUNK_SIZE).map(row -> row % STRIPE_COUNT).toArray();

  private final ExecutionLimits limits;
  private long[] sums = {};
  private long[] stripedSums = {};
  private int stripedGroupCount;

  GroupSums(ExecutionLimits limits) {
    this.limits = limits;
  }

  /** Returns whether the rows repay the cost of collecting the stripes. */
  static boolean prefersStripes(int rowCount, int groupCount) {
    return groupCount > 1
        && groupCount <= MAX_STRIPED_GROUP_COUNT
        && rowCount >= groupCount * STRIPE_COUNT / 2;
  }

  /** Writes the index of each row's stripe among those of all groups. */
  static void assignStripes(int[] groups, int rowCount, int[] stripes) {
    for (int row = 0; row < rowCount; row++) {
      stripes[row] = groups[row] << STRIPE_BIT_COUNT | STRIPES[row];
    }
  }

  void addValues(GroupedRows rows, long[] values) {
    if (rows.groupCount() == 1) {
      getSums(1)[0] += Kernels.getCurrent().sumLongs(values, rows.rowCount());
      return;
    }
    long[] output = reserveOutput(rows);
    int[] indexes = rows.stripes() == null ? rows.groups() : rows.stripes();
    int rowCount = rows.rowCount();
    for (int row = 0; row < rowCount; row++) {
      output[indexes[row]] += values[row];
    }
  }

  void addOnes(GroupedRows rows) {
    if (rows.groupCount() == 1) {
      getSums(1)[0] += rows.rowCount();
      return;
    }
    long[] output = reserveOutput(rows);
    int[] indexes = rows.stripes() == null ? rows.groups() : rows.stripes();
    int rowCount = rows.rowCount();
    for (int row = 0; row < rowCount; row++) {
      output[indexes[row]]++;
    }
  }

  /** Returns the sums by group; the caller may modify them. */
  long[] getSums(int groupCount) {
    sums = limits.growArray(sums, Math.max(groupCount, stripedGroupCount));
    for (int stripe = 0; stripe < stripedGroupCount * STRIPE_COUNT; stripe++) {
      sums[stripe >> STRIPE_BIT_COUNT] += stripedSums[stripe];
      stripedSums[stripe] = 0;
    }
    stripedGroupCount = 0;
    return sums;
  }

  void clearGroups(int groupCount) {
    Arrays.fill(getSums(groupCount), 0, groupCount, 0);
  }

  private long[] reserveOutput(GroupedRows rows) {
    if (rows.stripes() == null) {
      sums = limits.growArray(sums, rows.groupCount());
      return sums;
    }
    stripedGroupCount = rows.groupCount();
    stripedSums = limits.growArray(stripedSums, (long) stripedGroupCount * STRIPE_COUNT);
    return stripedSums;
  }
}
