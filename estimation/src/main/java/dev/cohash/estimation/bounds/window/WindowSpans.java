package dev.cohash.estimation.bounds.window;

import static dev.cohash.common.plan.Expressions.createBigint;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.estimation.bounds.relation.WindowFrames;
import org.jspecify.annotations.Nullable;

/**
 * Counts the positions at which an unseen row shifts the rows that a window function reads. The
 * chance that its result changes is proportional to that <em>span</em>.
 */
final class WindowSpans {
  private WindowSpans() {}

  /** Returns the span of {@code call}, which is at least 1 and may be infinity. */
  static double getSpan(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    return Math.max(
        1,
        switch (call.function()) {
          case LAG, LEAD -> getDistance(call.arguments().get(1));
          case FIRST_VALUE, LAST_VALUE -> getOffsetSpan(frame);
          case NTH_VALUE -> getOffsetSpan(frame) + getDistance(call.arguments().get(1));
          case SUM, COUNT -> isUnbounded(frame) ? Double.POSITIVE_INFINITY : getOffsetSpan(frame);
          default -> getOffsetSpan(frame);
        });
  }

  /** Returns how many rows the offsets of {@code frame} count, which groups of peers leave open. */
  static double getOffsetSpan(WindowCall.Frame frame) {
    if (!WindowFrames.countsNeighbors(frame)) {
      return 0;
    }
    if (frame.unit() == WindowCall.Unit.GROUPS) {
      return Double.POSITIVE_INFINITY;
    }
    double start = getDistance(frame.start().offset());
    double end = getDistance(frame.end().offset());
    return frame.start().kind() == frame.end().kind() ? Math.max(start, end) : start + end;
  }

  static boolean isUnbounded(WindowCall.Frame frame) {
    return frame.start().kind() == WindowCall.BoundKind.UNBOUNDED_PRECEDING
        || frame.end().kind() == WindowCall.BoundKind.UNBOUNDED_FOLLOWING;
  }

  /**
   * Returns the seen rows of a ROWS frame with constant offsets that {@code unseenCount} unseen
   * rows cannot push out of it. Unseen rows only increase the distance from the current row.
   */
  static WindowCall.Frame shrinkFrame(WindowCall.Frame frame, double unseenCount) {
    return new WindowCall.Frame(
        frame.unit(),
        shrinkBound(frame.start(), WindowCall.BoundKind.PRECEDING, unseenCount),
        shrinkBound(frame.end(), WindowCall.BoundKind.FOLLOWING, unseenCount));
  }

  /** Returns how many rows the true frame may have beyond those of {@link #shrinkFrame}. */
  static double countShiftedRows(WindowCall.Frame frame, double unseenCount) {
    double start = Math.min(unseenCount, getDistance(frame.start().offset()));
    double end = Math.min(unseenCount, getDistance(frame.end().offset()));
    return frame.start().kind() == frame.end().kind() ? Math.max(start, end) : start + end;
  }

  /**
   * Returns the seen rows that {@code unseenCount} unseen rows can move to {@code offset}, which is
   * negative for a preceding row.
   */
  static WindowCall.Frame findShiftedNeighbors(long offset, double unseenCount) {
    WindowCall.BoundKind kind =
        offset < 0 ? WindowCall.BoundKind.PRECEDING : WindowCall.BoundKind.FOLLOWING;
    WindowCall.Bound far = new WindowCall.Bound(kind, createBigint(Math.abs(offset)));
    WindowCall.Bound near = shrinkBound(far, kind, unseenCount);
    return new WindowCall.Frame(
        WindowCall.Unit.ROWS, offset < 0 ? far : near, offset < 0 ? near : far);
  }

  private static WindowCall.Bound shrinkBound(
      WindowCall.Bound bound, WindowCall.BoundKind outward, double unseenCount) {
    return bound.kind() == outward && bound.offset() instanceof Literal(_, Long offset)
        ? new WindowCall.Bound(outward, createBigint(Math.max(0, offset - (long) unseenCount)))
        : bound;
  }

  private static double getDistance(@Nullable Expression offset) {
    if (offset == null) {
      return 0;
    }
    return offset instanceof Literal(_, Long value)
        ? Math.abs((double) value)
        : Double.POSITIVE_INFINITY;
  }
}
