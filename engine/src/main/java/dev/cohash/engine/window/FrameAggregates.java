package dev.cohash.engine.window;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.aggregate.BoxedSums;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.scalar.NumberFunctions;
import dev.cohash.engine.sort.OrderCodes;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Aggregates one column over the frame of each row. */
final class FrameAggregates {
  private static final double MAX_PREFIX_SUM = 0x1p62;

  /** Adding this many doubles again costs about as much as one row of a {@link SlidingReducer}. */
  private static final int MAX_REPEATED_ROW_COUNT = 128;

  private final Frames frames;
  private final int rowCount;

  FrameAggregates(Frames frames) {
    this.frames = frames;
    rowCount = frames.starts().length;
  }

  /** Counts the rows that {@code nulls} does not flag. */
  LongVector computeCounts(boolean @Nullable [] nulls) {
    if (nulls == null) {
      long[] counts = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        counts[row] = (long) frames.ends()[row] - frames.starts()[row];
      }
      return new LongVector(counts, null, 0, rowCount);
    }
    long[] prefixCounts = new long[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      prefixCounts[row + 1] = prefixCounts[row] + (nulls[row] ? 0 : 1);
    }
    return new LongVector(subtractPrefixes(prefixCounts), null, 0, rowCount);
  }

  Vector computeSums(Vector input, DataType inputType, DataType outputType) {
    if (input instanceof LongVector longs
        && outputType.scale() == inputType.scale()
        && LongValues.getMaxMagnitude(LongValues.tightenBounds(longs, rowCount)) * rowCount
            < MAX_PREFIX_SUM) {
      long[] prefixSums = new long[rowCount + 1];
      long[] counts = computeCounts(longs.nulls()).values();
      boolean[] nulls = new boolean[rowCount];
      for (int row = 0; row < rowCount; row++) {
        prefixSums[row + 1] = prefixSums[row] + (longs.isNull(row) ? 0 : longs.values()[row]);
        nulls[row] = counts[row] == 0;
      }
      return new LongVector(subtractPrefixes(prefixSums), nulls);
    }
    if (input instanceof DoubleVector doubles
        && outputType.kind() == TypeKind.DOUBLE
        && sumDoubles(doubles) instanceof DoubleVector sums) {
      return sums;
    }
    VectorBuilder results = new VectorBuilder(outputType);
    SlidingReducer adder =
        createAdder(() -> row -> input.getValue(inputType, (int) row), inputType, outputType);
    for (int row = 0; row < rowCount; row++) {
      Object sum = adder.reduceFrame(frames.starts()[row], frames.ends()[row]);
      results.appendValue(BoxedSums.convertSum(sum, outputType));
    }
    return results.build();
  }

  /** Returns a reducer whose results are arguments of {@link BoxedSums#convertSum}. */
  static SlidingReducer createAdder(
      Supplier<RowValues> values, DataType inputType, DataType outputType) {
    // Short floating-point frames are added in order, as in sumDoubles.
    return new SlidingReducer(
        values.get(),
        values.get(),
        (left, right) ->
            left instanceof Double first && right instanceof Double second
                ? (Object) NumberFunctions.addFloats(first, second, outputType)
                : BoxedSums.addValues(left, right),
        inputType.kind().isFloatingPoint() ? MAX_REPEATED_ROW_COUNT : 0);
  }

  /** Keeps a queue of the frame's rows that no later one beats, whose head is the extreme. */
  Vector computeExtremes(Vector input, boolean isMaximum) {
    long[] codes = OrderCodes.encodeValues(input, rowCount).values();
    long complement = isMaximum ? 0 : -1;
    int[] queue = new int[rowCount];
    int[] extremeRows = new int[rowCount];
    int head = 0;
    int tail = 0;
    int start = 0;
    int end = 0;
    for (int row = 0; row < rowCount; row++) {
      // A bound of RANGE can move back, since adding a month does not preserve order.
      if (frames.starts()[row] < start || frames.ends()[row] < end) {
        Checkpoints.passCheckpoint();
        head = 0;
        tail = 0;
        end = frames.starts()[row];
      }
      start = frames.starts()[row];
      for (; end < frames.ends()[row]; end++) {
        if (!input.isNull(end)) {
          while (tail > head && (codes[queue[tail - 1]] ^ complement) < (codes[end] ^ complement)) {
            tail--;
          }
          queue[tail++] = end;
        }
      }
      while (head < tail && queue[head] < start) {
        head++;
      }
      extremeRows[row] = head < tail ? queue[head] : Chunks.NO_ROW;
    }
    return new GatherBuffer().gatherOptionalRows(input, extremeRows, rowCount);
  }

  /**
   * Adds each frame's rows in order. Returns null if a long frame slides or a sum is not finite.
   */
  private @Nullable Vector sumDoubles(DoubleVector input) {
    double[] sums = new double[rowCount];
    boolean[] nulls = new boolean[rowCount];
    for (int row = 0; row < rowCount; row++) {
      Checkpoints.passCheckpoint();
      int end = frames.ends()[row];
      boolean extendsPrevious =
          row > 0
              && frames.starts()[row] == frames.starts()[row - 1]
              && end >= frames.ends()[row - 1];
      int start = extendsPrevious ? frames.ends()[row - 1] : frames.starts()[row];
      if (row > 0 && frames.ends()[row - 1] - start > MAX_REPEATED_ROW_COUNT) {
        return null;
      }
      double sum = extendsPrevious ? sums[row - 1] : -0.0;
      boolean isEmpty = !extendsPrevious || nulls[row - 1];
      for (int index = start; index < end; index++) {
        if (!input.isNull(index)) {
          sum += input.values()[index];
          isEmpty = false;
        }
      }
      sums[row] = sum;
      nulls[row] = isEmpty;
    }
    return LongValues.containsNonFinite(sums, rowCount) ? null : new DoubleVector(sums, nulls);
  }

  private long[] subtractPrefixes(long[] prefixes) {
    long[] results = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      results[row] = prefixes[frames.ends()[row]] - prefixes[frames.starts()[row]];
    }
    return results;
  }
}
