package dev.cohash.estimation.bounds.relation;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import java.util.List;

/** The window frames that bounds use. */
public final class WindowFrames {
  private static final WindowCall.Bound START =
      createBound(WindowCall.BoundKind.UNBOUNDED_PRECEDING);
  private static final WindowCall.Bound CURRENT = createBound(WindowCall.BoundKind.CURRENT_ROW);
  private static final WindowCall.Bound END = createBound(WindowCall.BoundKind.UNBOUNDED_FOLLOWING);

  public static final WindowCall.Frame WHOLE_PARTITION =
      new WindowCall.Frame(WindowCall.Unit.ROWS, START, END);
  public static final WindowCall.Frame RUNNING =
      new WindowCall.Frame(WindowCall.Unit.ROWS, START, CURRENT);

  private WindowFrames() {}

  public static boolean isWholePartition(WindowCall.Frame frame, List<SortKey> order) {
    return (frame.start().equals(START) && frame.end().equals(END))
        || (order.isEmpty() && frame.unit() == WindowCall.Unit.RANGE);
  }

  public static boolean isCumulative(WindowCall.Frame frame) {
    return frame.start().equals(START) && frame.end().equals(CURRENT);
  }

  /** Returns whether a further row in the partition can push another row out of {@code frame}. */
  public static boolean countsNeighbors(WindowCall.Frame frame) {
    return frame.unit() != WindowCall.Unit.RANGE
        && (frame.start().offset() != null || frame.end().offset() != null);
  }

  /** Returns {@code input} with {@code output}, the position of each row in its partition. */
  public static PlanNode appendRowNumber(
      PlanNode input, Variable output, List<Variable> partitionBy, List<SortKey> order) {
    return new PlanNode.Window(
        input,
        partitionBy,
        order,
        List.of(new WindowCall(output, WindowCall.Function.ROW_NUMBER, List.of(), RUNNING)));
  }

  public static PlanNode appendCalls(
      PlanNode input, List<Variable> partitionBy, List<SortKey> order, List<WindowCall> calls) {
    return appendCalls(input, partitionBy, order, List.of(), calls);
  }

  public static PlanNode appendCalls(
      PlanNode input,
      List<Variable> partitionBy,
      List<SortKey> order,
      List<SortKey> tieBreakers,
      List<WindowCall> calls) {
    return calls.isEmpty()
        ? input
        : new PlanNode.Window(input, partitionBy, order, tieBreakers, List.copyOf(calls));
  }

  private static WindowCall.Bound createBound(WindowCall.BoundKind kind) {
    return new WindowCall.Bound(kind, null);
  }
}
