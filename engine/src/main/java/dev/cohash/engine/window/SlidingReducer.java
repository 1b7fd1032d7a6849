package dev.cohash.engine.window;

import dev.cohash.common.Checkpoints;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reduces consecutive frames. It extends the previous result while only the end moves. Once the
 * start moves, a frame is a suffix of an earlier frame and the rows after that. The grouping of the
 * terms, and so the rounding of a floating-point sum, does not depend on the other partitions.
 */
final class SlidingReducer {
  /** Suffixes are kept for one block of this many rows, and for the ends of the other blocks. */
  private static final int BLOCK_ROW_COUNT = 4096;

  /** An associative operation for which NULL is the identity. */
  interface Reducer {
    @Nullable Object reduceValues(@Nullable Object left, @Nullable Object right);
  }

  private final RowValues values;
  private final RowValues suffixValues;
  private final Reducer reducer;
  private final int maxRepeatedRowCount;

  /** Element i reduces the {@code i * BLOCK_ROW_COUNT} rows before {@link #tailStart}. */
  private final List<@Nullable Object> blockSuffixes = new ArrayList<>();

  /** The suffixes that start in the block at {@link #blockIndex}, from its last row backward. */
  private final List<@Nullable Object> rowSuffixes = new ArrayList<>();

  private int blockIndex;
  private @Nullable Object tail;
  private long start;
  private long tailStart;
  private long end;

  /**
   * Creates a reducer that reads {@code values} at the end of a frame, and the equal {@code
   * suffixValues} at its start. A frame is reduced anew, in order, if it shares at most {@code
   * maxRepeatedRowCount} rows with the previous one.
   */
  SlidingReducer(
      RowValues values, RowValues suffixValues, Reducer reducer, int maxRepeatedRowCount) {
    this.values = values;
    this.suffixValues = suffixValues;
    this.reducer = reducer;
    this.maxRepeatedRowCount = maxRepeatedRowCount;
  }

  /** Returns the reduction of the rows {@code [newStart, newEnd)}. */
  @Nullable Object reduceFrame(long newStart, long newEnd) {
    Checkpoints.passCheckpoint();
    if ((newStart != start || newEnd < end) && end - newStart <= maxRepeatedRowCount) {
      startTail(newStart);
    } else if (newStart < start || newStart > tailStart || newEnd < end) {
      startTail(newEnd);
    }
    start = newStart;
    for (; end < newEnd; end++) {
      tail = reducer.reduceValues(tail, values.getValue(end));
    }
    return start < tailStart ? reducer.reduceValues(computeSuffix(), tail) : tail;
  }

  private void startTail(long row) {
    tail = null;
    tailStart = row;
    end = row;
    blockSuffixes.clear();
    blockSuffixes.add(null);
    blockIndex = -1;
  }

  /** Returns the reduction of the rows {@code [start, tailStart)}. */
  private @Nullable Object computeSuffix() {
    long distance = tailStart - 1 - start;
    int requiredIndex = (int) (distance / BLOCK_ROW_COUNT);
    while (blockIndex != requiredIndex) {
      blockIndex = Math.min(requiredIndex, blockSuffixes.size() - 1);
      long blockEnd = tailStart - (long) blockIndex * BLOCK_ROW_COUNT;
      Object suffix = blockSuffixes.get(blockIndex);
      rowSuffixes.clear();
      for (long row = blockEnd - 1; row >= Math.max(start, blockEnd - BLOCK_ROW_COUNT); row--) {
        suffix = reducer.reduceValues(suffixValues.getValue(row), suffix);
        rowSuffixes.add(suffix);
      }
      if (blockIndex < requiredIndex) {
        blockSuffixes.add(suffix);
      }
    }
    return rowSuffixes.get((int) (distance % BLOCK_ROW_COUNT));
  }
}
