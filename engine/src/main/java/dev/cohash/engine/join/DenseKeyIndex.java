package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.Optional;

/**
 * Finds the groups of a {@link JoinTable} by the offset of its only key. If most probes miss, as
 * they do in a filtered dimension, they read one bit per key, which stays in the cache. Immutable.
 */
final class DenseKeyIndex {
  /** Fewer probes do not repay building an index. */
  static final int MIN_PROBE_COUNT = 1 << 15;

  /** The groups of more keys do not fit the L2 cache. */
  static final int MAX_KEY_SPAN = 1 << 19;

  /** The groups of fewer keys fit the L1 cache. */
  private static final int MIN_FILTERED_KEY_SPAN = 1 << 12;

  private final long min;
  private final long max;

  // By offset. The last entry stands for NULL and for all keys outside the bounds.
  private final int[] presenceBits;
  private final int[] groups;

  private DenseKeyIndex(LongVector keys, int groupCount, ExecutionLimits limits) {
    min = keys.min();
    max = keys.max();
    presenceBits = limits.growArray(new int[0], (max - min + 1) / Integer.SIZE + 1);
    groups = limits.growArray(new int[0], max - min + 2);
    Arrays.fill(groups, NO_ROW);
    for (int group = 0; group < groupCount; group++) {
      int offset = (int) (keys.values()[group] - min);
      presenceBits[offset / Integer.SIZE] |= 1 << offset;
      groups[offset] = group;
    }
  }

  /** Returns an index of the keys by group, unless they have a NULL or a wide range. */
  static Optional<DenseKeyIndex> createIndex(Batch keys, ExecutionLimits limits) {
    LongVector tight =
        LongValues.tightenBounds((LongVector) keys.columns().getFirst(), keys.rowCount());
    return tight.nulls() == null
            && Offsets.canSpan(tight.min(), tight.max())
            && tight.max() - tight.min() < MAX_KEY_SPAN
        ? Optional.of(new DenseKeyIndex(tight, keys.rowCount(), limits))
        : Optional.empty();
  }

  /** Returns whether {@link #findGroups} is slower than {@link #selectPresentKeys}. */
  boolean exceedsCache() {
    return max - min >= MIN_FILTERED_KEY_SPAN;
  }

  /** Writes the offset of the key in column {@code keyIndex} of each row. */
  void computeOffsets(ColumnSource left, int keyIndex, int rowCount, int[] output) {
    var _ = Offsets.rebaseColumn(left, keyIndex, min, max, (int) (max - min) + 1, rowCount, output);
  }

  /** Selects the rows whose key is present, and moves their offsets to the front. */
  void selectPresentKeys(int[] offsets, int rowCount, RowSelection rows) {
    rows.setFlags(
        rowCount,
        Kernels.getCurrent()
            .flagSetBits(
                presenceBits, offsets, rowCount, rows.getFlagBuffer(), rows.getPositionBuffer()));
  }

  /** Replaces each offset by its group, or by {@code NO_ROW}. */
  void findGroups(int[] offsets, int rowCount) {
    Kernels.getCurrent().gatherInts(groups, offsets, rowCount, offsets);
  }
}
