package dev.cohash.engine.window;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.plan.WindowCall.BoundKind;
import dev.cohash.common.plan.WindowCall.Unit;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.ValueOrder;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The frame of row {@code i} is {@code [starts[i], ends[i])}, and {@code starts[i] <= ends[i]}. */
record Frames(int[] starts, int[] ends) {
  static Frames computeFrames(WindowRows rows, WindowCall.Frame frame) {
    int[] starts = new int[rows.rowCount()];
    int[] ends = new int[rows.rowCount()];
    Arrays.setAll(starts, createBound(rows, frame.unit(), frame.start(), 0));
    IntUnaryOperator endBound = createBound(rows, frame.unit(), frame.end(), 1);
    Arrays.setAll(ends, row -> Math.max(starts[row], endBound.applyAsInt(row)));
    return new Frames(starts, ends);
  }

  /** {@code endOffset} is 0 for the start of the frame, and 1 for its exclusive end. */
  private static IntUnaryOperator createBound(
      WindowRows rows, Unit unit, WindowCall.Bound bound, int endOffset) {
    Runs partitions = rows.partitions();
    Runs peers = rows.getPeers();
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> partitions::getStart;
      case UNBOUNDED_FOLLOWING -> partitions::getEnd;
      case CURRENT_ROW ->
          unit == Unit.ROWS
              ? row -> row + endOffset
              : row -> peers.starts()[peers.runIndexes()[row] + endOffset];
      case PRECEDING, FOLLOWING -> {
        Expression offset = requireNonNull(bound.offset());
        if (unit == Unit.RANGE) {
          yield createRangeBound(rows, offset, endOffset);
        }
        long distance =
            getDistance(rows, offset) * (bound.kind() == BoundKind.PRECEDING ? -1 : 1) + endOffset;
        if (unit == Unit.ROWS) {
          yield row -> Math.clamp(row + distance, partitions.getStart(row), partitions.getEnd(row));
        }
        int[] peerIndexes = peers.runIndexes();
        yield row -> {
          int first = peerIndexes[partitions.getStart(row)];
          int last = peerIndexes[partitions.getEnd(row) - 1];
          return peers.starts()[Math.clamp(peerIndexes[row] + distance, first, last + 1)];
        };
      }
    };
  }

  private static long getDistance(WindowRows rows, Expression offset) {
    LongVector distances = (LongVector) rows.getColumn(offset);
    if (distances.isNull(0) || distances.values()[0] < 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "frame offset must not be null or negative, but is %s"
              .formatted(distances.getValue(offset.type(), 0)));
    }
    return Math.min(distances.values()[0], Integer.MAX_VALUE);
  }

  private static IntUnaryOperator createRangeBound(
      WindowRows rows, Expression boundValue, int endOffset) {
    SortKey key = rows.orderBy().getFirst();
    Vector keys = rows.getColumn(key.variable());
    Vector boundValues = rows.getColumn(boundValue);
    return row -> {
      Object target = boundValues.getValue(boundValue.type(), row);
      if (target == null) {
        return endOffset == 0 ? rows.getPeers().getStart(row) : rows.getPeers().getEnd(row);
      }
      int low = rows.partitions().getStart(row);
      int high = rows.partitions().getEnd(row);
      while (low < high) {
        int middle = (low + high) >>> 1;
        Object value = keys.getValue(key.variable().type(), middle);
        int order = Integer.signum(ValueOrder.compareValues(value, target));
        if (value == null ? key.nullsFirst() : (key.descending() ? -order : order) < endOffset) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    };
  }
}
