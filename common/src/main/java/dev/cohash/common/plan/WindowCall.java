package dev.cohash.common.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Defines {@code output} as a window function. A FILTER clause is a CASE in the argument. */
public record WindowCall(
    Variable output, Function function, List<Expression> arguments, Frame frame) {
  /** The frame of a window that has no frame clause. */
  public static final Frame DEFAULT_FRAME =
      new Frame(
          Unit.RANGE,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.CURRENT_ROW, null));

  public static final Frame WHOLE_PARTITION_FRAME =
      new Frame(
          Unit.ROWS,
          new Bound(BoundKind.UNBOUNDED_PRECEDING, null),
          new Bound(BoundKind.UNBOUNDED_FOLLOWING, null));

  /** Returns a call of a ranking function, which has no argument and ignores its frame. */
  public static WindowCall createRankingCall(Variable output, Function function) {
    return new WindowCall(output, function, List.of(), DEFAULT_FRAME);
  }

  /** LAG and LEAD take (value, bigint offset, default); NTH_VALUE takes (value, bigint). */
  public enum Function {
    ROW_NUMBER,
    RANK,
    DENSE_RANK,
    PERCENT_RANK,
    CUME_DIST,
    NTILE,
    LAG,
    LEAD,
    FIRST_VALUE,
    LAST_VALUE,
    NTH_VALUE,
    COUNT,
    SUM,
    MIN,
    MAX
  }

  /** The rows that an aggregate or value function reads. */
  public record Frame(Unit unit, Bound start, Bound end) {}

  public enum Unit {
    ROWS,
    RANGE,
    GROUPS
  }

  public enum BoundKind {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  /**
   * One end of a frame. For PRECEDING and FOLLOWING, {@code offset} is a bigint constant, or under
   * RANGE the sort key's value at the bound (the key plus or minus the distance, in the key's
   * type).
   */
  public record Bound(BoundKind kind, @Nullable Expression offset) {}
}
