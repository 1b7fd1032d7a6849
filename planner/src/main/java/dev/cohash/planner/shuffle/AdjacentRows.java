package dev.cohash.planner.shuffle;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.support.PlanCopy;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes window calls that read a constant number of rows around the current one. Each range is
 * extended by the last rows of the earlier ranges and the first rows of the later ones.
 *
 * @param ranges the rows of a range exchange
 * @param keys the order of those rows, in which only equal rows tie
 */
record AdjacentRows(Exchanges exchanges, Relation ranges, List<SortKey> keys) {
  /** Every range receives up to twice this many rows of every other. */
  private static final long MAX_DISTANCE = 400;

  /** Every range holds the edges of all ranges, encoded and decoded. */
  private static final long MAX_EDGE_TEXT_BYTES = 4 << 20;

  private static final long UNBOUNDED = Long.MAX_VALUE;

  static boolean supportsCall(WindowCall call) {
    return getDistance(call) <= MAX_DISTANCE;
  }

  /** Returns false if the texts of {@code rows} make the edges of all ranges too large. */
  static boolean canBroadcastEdges(Exchanges exchanges, PlanNode.Window window, Relation rows) {
    long distance =
        window.calls().stream()
            .filter(AdjacentRows::supportsCall)
            .mapToLong(AdjacentRows::getDistance)
            .max()
            .orElse(0);
    double excessBytes =
        exchanges.estimateRowBytes(rows) - Relation.estimateRowBytes(rows.outputs());
    return 2 * distance * exchanges.chooseRangeCount(rows) * excessBytes <= MAX_EDGE_TEXT_BYTES;
  }

  /** Returns the greatest distance between the current row and one that {@code call} reads. */
  private static long getDistance(WindowCall call) {
    WindowCall.Frame frame = call.frame();
    return switch (call.function()) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, NTILE -> UNBOUNDED;
      case LAG, LEAD -> getDistance(call.arguments().get(1));
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE, COUNT, SUM, MIN, MAX ->
          frame.unit() == WindowCall.Unit.ROWS
              ? Math.max(getDistance(frame.start()), getDistance(frame.end()))
              : UNBOUNDED;
    };
  }

  private static long getDistance(WindowCall.Bound bound) {
    return bound.kind() == WindowCall.BoundKind.CURRENT_ROW ? 0 : getDistance(bound.offset());
  }

  private static long getDistance(@Nullable Expression offset) {
    return offset instanceof Literal(_, Long rowCount) && rowCount != Long.MIN_VALUE
        ? Math.abs(rowCount)
        : UNBOUNDED;
  }

  /** Returns the plan of {@code window} in one range, which is its input. */
  PlanNode computeWindow(PlanNode.Window window) {
    long distance = window.calls().stream().mapToLong(AdjacentRows::getDistance).max().orElse(0);
    Variable sourceIndex = exchanges.context().createVariable("source_range", DataType.BIGINT);
    Variable isFirst = exchanges.context().createVariable("is_first", DataType.BOOLEAN);
    PlanNode edges =
        exchanges.broadcastRows(
            selectEdge(distance, sourceIndex, isFirst, true)
                .appendParts(selectEdge(distance, sourceIndex, isFirst, false)));
    Variable rangeIndex = exchanges.context().createVariable("range", DataType.BIGINT);
    PlanNode adjacent =
        new PlanNode.Filter(
            Exchanges.appendRangeIndex(edges, rangeIndex),
            Expressions.createCase(
                isFirst,
                Expressions.createComparison(ScalarFunction.GREATER, sourceIndex, rangeIndex),
                Expressions.createComparison(ScalarFunction.LESS, sourceIndex, rangeIndex)));
    Variable isOwn = exchanges.context().createVariable("is_own", DataType.BOOLEAN);
    PlanNode extended =
        new PlanNode.UnionAll(
            List.of(copyRows(window.input(), Literal.TRUE), copyRows(adjacent, Literal.FALSE)),
            Stream.concat(ranges.outputs().stream(), Stream.of(isOwn)).toList());
    return new PlanNode.Filter(window.replaceInputs(List.of(extended)), isOwn);
  }

  /** Returns the first or the last {@code rowCount} rows of each range. */
  private Relation selectEdge(
      long rowCount, Variable sourceIndex, Variable isFirst, boolean selectsFirst) {
    List<SortKey> order =
        selectsFirst
            ? keys
            : keys.stream()
                .map(key -> new SortKey(key.variable(), !key.descending(), !key.nullsFirst()))
                .toList();
    return ranges.mapPlans(
        plan ->
            Plans.appendAssignments(
                Exchanges.appendRangeIndex(
                    new PlanNode.Limit(new PlanNode.Sort(plan, order), 0, rowCount), sourceIndex),
                List.of(new Assignment(isFirst, new Literal(DataType.BOOLEAN, selectsFirst)))));
  }

  /** Returns the exchanged columns of {@code rows} and {@code isOwn}, under new variables. */
  private PlanNode copyRows(PlanNode rows, Literal isOwn) {
    Variable flag = exchanges.context().createVariable("is_own", DataType.BOOLEAN);
    return new PlanCopy(
            Plans.appendAssignments(
                Plans.selectOutputs(rows, ranges.outputs()), List.of(new Assignment(flag, isOwn))),
            exchanges.context())
        .getPlan();
  }
}
