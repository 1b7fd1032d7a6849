package dev.cohash.engine.window;

import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;

/** Computes one window call for all rows, of which there is at least one. */
final class WindowFunctions {
  private final WindowRows rows;
  private final WindowCall call;
  private final ResultBuffers buffers;
  private final int rowCount;
  private final Runs partitions;

  WindowFunctions(WindowRows rows, WindowCall call, ResultBuffers buffers) {
    this.buffers = buffers;
    this.rows = rows;
    this.call = call;
    rowCount = rows.rowCount();
    partitions = rows.partitions();
  }

  Vector computeColumn() {
    DataType type = call.output().type();
    return switch (call.function()) {
      case ROW_NUMBER -> numberRows();
      case RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> rankPeers(rows.getPeers());
      case NTILE -> computeTiles();
      case LAG -> shiftValues(-1);
      case LEAD -> shiftValues(1);
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> selectFrameValues();
      case COUNT ->
          createAggregates()
              .computeCounts(call.arguments().isEmpty() ? null : getArgument(0).nulls());
      case SUM ->
          createAggregates().computeSums(getArgument(0), call.arguments().getFirst().type(), type);
      case MIN -> createAggregates().computeExtremes(getArgument(0), false);
      case MAX -> createAggregates().computeExtremes(getArgument(0), true);
    };
  }

  private Vector rankPeers(Runs peers) {
    return switch (call.function()) {
      case RANK -> computeRanks(peers);
      case DENSE_RANK -> computeDenseRanks(peers);
      case PERCENT_RANK ->
          computeFractions(
              row ->
                  (double) (peers.getStart(row) - partitions.getStart(row))
                      / Math.max(1, getPartitionSize(row) - 1));
      default ->
          computeFractions(
              row ->
                  (double) (peers.getEnd(row) - partitions.getStart(row)) / getPartitionSize(row));
    };
  }

  private Vector getArgument(int argumentIndex) {
    return rows.getColumn(call.arguments().get(argumentIndex));
  }

  private int getPartitionSize(int row) {
    return partitions.getEnd(row) - partitions.getStart(row);
  }

  private FrameAggregates createAggregates() {
    return new FrameAggregates(Frames.computeFrames(rows, call.frame()));
  }

  private Vector numberRows() {
    int[] runIndexes = partitions.runIndexes();
    int[] starts = partitions.starts();
    long[] values = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = row - starts[runIndexes[row]] + 1L;
    }
    return new LongVector(values, null, 1, rowCount);
  }

  private Vector computeRanks(Runs peers) {
    long[] values = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = peers.getStart(row) - partitions.getStart(row) + 1L;
    }
    return new LongVector(values, null, 1, rowCount);
  }

  private Vector computeDenseRanks(Runs peers) {
    long[] values = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = peers.runIndexes()[row] - peers.runIndexes()[partitions.getStart(row)] + 1L;
    }
    return new LongVector(values, null, 1, rowCount);
  }

  private Vector computeFractions(IntToDoubleFunction function) {
    double[] values = new double[rowCount];
    Arrays.setAll(values, function);
    return new DoubleVector(values, null);
  }

  /** As in PostgreSQL, the first row of a partition supplies the tile count. */
  private Vector computeTiles() {
    LongVector tileCounts = (LongVector) getArgument(0);
    VectorBuilder results = new VectorBuilder(call.output().type());
    for (int row = 0; row < rowCount; row++) {
      int start = partitions.getStart(row);
      if (tileCounts.isNull(start)) {
        results.appendNull();
        continue;
      }
      results.appendLong(
          computeTile((long) row - start, getPartitionSize(row), tileCounts.values()[start]));
    }
    return results.build();
  }

  static long computeTile(long position, long partitionSize, long tileCount) {
    long smallSize =
        partitionSize / checkPositive(tileCount, "ntile", SqlState.INVALID_ARGUMENT_FOR_NTILE);
    long largeTileCount = partitionSize % tileCount;
    return position < largeTileCount * (smallSize + 1)
        ? position / (smallSize + 1) + 1
        : (position - largeTileCount) / smallSize + 1;
  }

  static long checkNthPosition(long position) {
    return checkPositive(position, "nth_value", SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE);
  }

  private Vector shiftValues(int direction) {
    Vector values = getArgument(0);
    boolean defaultsToNull =
        call.arguments().get(2) instanceof Literal(_, Object value) && value == null;
    int[] sourceRows = buffers.getInts(rowCount);
    if (call.arguments().get(1) instanceof Literal(_, Long offset)) {
      int distance = direction * Math.clamp(offset, -rowCount, rowCount);
      if (defaultsToNull && values instanceof LongVector longs) {
        return shiftLongs(longs, distance);
      }
      for (int row = 0; row < rowCount; row++) {
        sourceRows[row] = findShiftedRow(row, distance);
      }
    } else {
      LongVector offsets = (LongVector) getArgument(1);
      for (int row = 0; row < rowCount; row++) {
        int distance = direction * Math.clamp(offsets.values()[row], -rowCount, rowCount);
        sourceRows[row] = offsets.isNull(row) ? NO_ROW : findShiftedRow(row, distance);
      }
    }
    if (defaultsToNull) {
      return new GatherBuffer().gatherOptionalRows(values, sourceRows, rowCount);
    }
    Vector offsets = getArgument(1);
    Vector defaults = getArgument(2);
    VectorBuilder results = new VectorBuilder(call.output().type());
    for (int row = 0; row < rowCount; row++) {
      if (offsets.isNull(row)) {
        results.appendNull();
      } else if (sourceRows[row] != NO_ROW) {
        results.appendRow(values, sourceRows[row]);
      } else {
        results.appendRow(defaults, row);
      }
    }
    return results.build();
  }

  /** Moves all rows with one copy, and marks those that have left their partition as NULL. */
  private Vector shiftLongs(LongVector input, int distance) {
    int source = Math.max(distance, 0);
    int target = Math.max(-distance, 0);
    int count = rowCount - Math.abs(distance);
    long[] values = buffers.getLongs(rowCount);
    System.arraycopy(input.values(), source, values, target, count);
    int[] runIndexes = partitions.runIndexes();
    int[] differences = buffers.getInts(rowCount);
    int firstUncoveredRow = distance < 0 ? 0 : count;
    Arrays.fill(
        differences, firstUncoveredRow, firstUncoveredRow + rowCount - count, Integer.MAX_VALUE);
    System.arraycopy(runIndexes, source, differences, target, count);
    for (int row = 0; row < rowCount; row++) {
      differences[row] ^= runIndexes[row];
    }
    boolean[] nulls = buffers.getFlags(rowCount);
    var _ = Kernels.getCurrent().flagInts(differences, 1, Integer.MAX_VALUE, rowCount, nulls);
    boolean[] inputNulls = input.nulls();
    for (int row = 0; inputNulls != null && row < count; row++) {
      nulls[target + row] |= inputNulls[source + row];
    }
    return new LongVector(values, nulls, input.min(), input.max());
  }

  /**
   * Returns {@code NO_ROW} outside the partition, without a branch, which would be mispredicted.
   */
  private int findShiftedRow(int row, int distance) {
    int target = row + distance;
    if (target < 0 || target >= rowCount) {
      return NO_ROW;
    }
    int difference = partitions.runIndexes()[target] - partitions.runIndexes()[row];
    return target | (difference | -difference) >> 31;
  }

  private Vector selectFrameValues() {
    Frames frames = Frames.computeFrames(rows, call.frame());
    IntToLongFunction framePositions =
        switch (call.function()) {
          case FIRST_VALUE -> _ -> 1;
          case LAST_VALUE -> row -> Math.max(1, frames.ends()[row] - frames.starts()[row]);
          default -> createNthPositions((LongVector) getArgument(1));
        };
    int[] sourceRows = buffers.getInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      long position = framePositions.applyAsLong(row);
      int start = frames.starts()[row];
      sourceRows[row] = position > frames.ends()[row] - start ? NO_ROW : start + (int) position - 1;
    }
    return new GatherBuffer().gatherOptionalRows(getArgument(0), sourceRows, rowCount);
  }

  private static IntToLongFunction createNthPositions(LongVector positions) {
    return row ->
        positions.isNull(row) ? Long.MAX_VALUE : checkNthPosition(positions.values()[row]);
  }

  private static long checkPositive(long argument, String functionName, SqlState sqlState) {
    if (argument <= 0) {
      throw new SqlException(
          sqlState,
          "argument of %s must be greater than zero, but is %d".formatted(functionName, argument));
    }
    return argument;
  }
}
