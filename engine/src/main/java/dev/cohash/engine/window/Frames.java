package dev.cohash.engine.window;

import com.google.common.primitives.Ints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.plan.WindowCall.BoundKind;
import dev.cohash.common.plan.WindowCall.Unit;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.scalar.ValueOrder;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The frame of row {@code i} is {@code [starts[i], ends[i])}, and {@code starts[i] <= ends[i]}. */
record Frames(int[] starts, int[] ends) {
  static Frames computeFrames(WindowRows rows, WindowCall.Frame frame) {
    int[] starts = computeBounds(rows, frame.unit(), frame.start(), 0);
    int[] ends = computeBounds(rows, frame.unit(), frame.end(), 1);
    for (int row = 0; row < ends.length; row++) {
      ends[row] = Math.max(starts[row], ends[row]);
    }
    return new Frames(starts, ends);
  }

  /** {@code endOffset} is 0 for the start of the frame, and 1 for its exclusive end. */
  private static int[] computeBounds(
      WindowRows rows, Unit unit, WindowCall.Bound bound, int endOffset) {
    boolean hasOffset = bound.kind() == BoundKind.PRECEDING || bound.kind() == BoundKind.FOLLOWING;
    Expression offset = hasOffset ? bound.offset() : null;
    if (offset != null && unit == Unit.RANGE) {
      return IntStream.range(0, rows.rowCount())
          .map(createRangeBound(rows, offset, endOffset))
          .toArray();
    }
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> shiftByRows(rows, -rows.rowCount());
      case UNBOUNDED_FOLLOWING -> shiftByRows(rows, rows.rowCount());
      case CURRENT_ROW, PRECEDING, FOLLOWING -> {
        long magnitude =
            offset == null
                ? 0
                : Math.min(
                    checkDistance(rows.getColumn(offset).getValue(offset.type(), 0)),
                    Integer.MAX_VALUE);
        long distance = (bound.kind() == BoundKind.PRECEDING ? -magnitude : magnitude) + endOffset;
        yield unit == Unit.ROWS ? shiftByRows(rows, distance) : shiftByPeers(rows, distance);
      }
    };
  }

  private static int[] shiftByRows(WindowRows rows, long distance) {
    Runs partitions = rows.partitions();
    int[] bounds = new int[rows.rowCount()];
    int shift = Ints.saturatedCast(distance);
    for (int row = 0; row < bounds.length; row++) {
      bounds[row] =
          row
              + Math.max(
                  partitions.getStart(row) - row, Math.min(shift, partitions.getEnd(row) - row));
    }
    return bounds;
  }

  private static int[] shiftByPeers(WindowRows rows, long distance) {
    Runs partitions = rows.partitions();
    Runs peers = rows.getPeers();
    int[] bounds = new int[rows.rowCount()];
    int peerCount = peers.runIndexes()[bounds.length - 1] + 1;
    for (int row = 0; row < bounds.length; row++) {
      int target = peers.starts()[Math.clamp(peers.runIndexes()[row] + distance, 0, peerCount)];
      bounds[row] = Math.max(partitions.getStart(row), Math.min(target, partitions.getEnd(row)));
    }
    return bounds;
  }

  /** Returns the offset of a ROWS or GROUPS bound. */
  static long checkDistance(@Nullable Object offset) {
    if (offset instanceof Long distance && distance >= 0) {
      return distance;
    }
    throw new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "frame offset must not be null or negative, but is %s".formatted(offset));
  }

  /**
   * Returns whether a row whose key is {@code value} precedes the RANGE bound at {@code target}.
   */
  static boolean precedesBound(SortKey key, @Nullable Object value, Object target, int endOffset) {
    int order = Integer.signum(ValueOrder.compareValues(value, target));
    return value == null ? key.nullsFirst() : (key.descending() ? -order : order) < endOffset;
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
        if (precedesBound(key, value, target, endOffset)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    };
  }
}
