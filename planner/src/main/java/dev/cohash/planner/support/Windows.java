package dev.cohash.planner.support;

import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.WindowCall;
import java.util.List;

/** Builds window calls. */
public final class Windows {
  private static final WindowCall.Frame DEFAULT_FRAME =
      new WindowCall.Frame(
          WindowCall.Unit.RANGE,
          new WindowCall.Bound(WindowCall.BoundKind.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.BoundKind.CURRENT_ROW, null));

  private Windows() {}

  /** Returns a call of a ranking function, which has no argument and ignores its frame. */
  public static WindowCall createRankingCall(Variable output, WindowCall.Function function) {
    return new WindowCall(output, function, List.of(), DEFAULT_FRAME);
  }
}
