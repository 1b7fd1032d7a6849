package dev.cohash.engine.window;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.aggregate.BoxedSums;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.expression.scalar.ValueOrder;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.slice.EncodedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Computes a window over one partition that exceeds the memory. Each call reads the sorted rows
 * through cursors of its own, a row at a time, and so is several times slower than in {@link
 * Window}.
 */
public final class ExternalWindow implements ChunkReader {
  private interface FrameFunction {
    @Nullable Object computeValue(long row, long start, long end);
  }

  private final PlanNode.Window window;
  private final StoredPartition partition;
  private final long rowCount;
  private final ChunkReader input;

  /** Each is called once per row, in order. */
  private final List<RowValues> calls;

  private long nextRow;

  /** {@code chunks} are sorted, and have the columns of {@link Window#listStoredExpressions}. */
  public ExternalWindow(PlanNode.Window window, List<EncodedRows> chunks, ExecutionLimits limits) {
    this.window = window;
    partition = new StoredPartition(window, chunks, limits);
    rowCount = partition.getRowCount();
    input =
        new EncodedRows(
                Layouts.getTypes(Window.listStoredExpressions(window)),
                Iterables.concat(Lists.transform(chunks, EncodedRows::blocks)),
                Set.of(),
                rowCount,
                chunks.stream().mapToLong(EncodedRows::byteCount).sum())
            .openReader(limits);
    calls = rowCount == 0 ? List.of() : window.calls().stream().map(this::openCall).toList();
  }

  @Override
  public @Nullable Batch readChunk() {
    Batch chunk = input.readChunk();
    if (chunk == null) {
      return null;
    }
    List<Vector> columns =
        new ArrayList<>(chunk.columns().subList(0, window.input().getOutputs().size()));
    for (int index = 0; index < calls.size(); index++) {
      VectorBuilder results = new VectorBuilder(window.calls().get(index).output().type());
      results.reserveRows(chunk.rowCount());
      for (int row = 0; row < chunk.rowCount(); row++) {
        results.appendValue(calls.get(index).getValue(nextRow + row));
      }
      columns.add(results.build());
    }
    nextRow += chunk.rowCount();
    return new Batch(Layouts.getTypes(window.getOutputs()), columns, chunk.rowCount());
  }

  private RowValues openCall(WindowCall call) {
    PeerCursor peers = new PeerCursor(partition);
    List<RowValues> arguments = call.arguments().stream().map(partition::openValues).toList();
    return switch (call.function()) {
      case ROW_NUMBER -> row -> row + 1;
      case RANK -> row -> peers.findStart(row) + 1;
      case DENSE_RANK -> row -> peers.findGroupIndex(row) + 1;
      case PERCENT_RANK ->
          row -> (double) peers.findStart(row) / (double) Math.max(1, rowCount - 1);
      case CUME_DIST -> row -> (double) peers.findEnd(row) / (double) rowCount;
      case NTILE ->
          row ->
              arguments.getFirst().getValue(0) instanceof Long tileCount
                  ? WindowFunctions.computeTile(row, rowCount, tileCount)
                  : null;
      case LAG -> row -> shiftValue(arguments, row, -1);
      case LEAD -> row -> shiftValue(arguments, row, 1);
      case FIRST_VALUE ->
          openFrames(
              call, (_, start, end) -> start < end ? arguments.getFirst().getValue(start) : null);
      case LAST_VALUE ->
          openFrames(
              call, (_, start, end) -> start < end ? arguments.getFirst().getValue(end - 1) : null);
      case NTH_VALUE ->
          openFrames(
              call,
              (row, start, end) ->
                  arguments.get(1).getValue(row) instanceof Long position
                          && WindowFunctions.checkNthPosition(position) <= end - start
                      ? arguments.getFirst().getValue(start + position - 1)
                      : null);
      case COUNT -> openFrames(call, openCount(call));
      case SUM -> openFrames(call, openSum(call));
      case MIN -> openFrames(call, openExtreme(call, -1));
      case MAX -> openFrames(call, openExtreme(call, 1));
    };
  }

  private @Nullable Object shiftValue(List<RowValues> arguments, long row, int direction) {
    if (!(arguments.get(1).getValue(row) instanceof Long offset)) {
      return null;
    }
    long target = row + direction * Math.clamp(offset, -rowCount, rowCount);
    return target >= 0 && target < rowCount
        ? arguments.getFirst().getValue(target)
        : arguments.get(2).getValue(row);
  }

  private RowValues openArgument(WindowCall call) {
    return partition.openValues(call.arguments().getFirst());
  }

  private FrameFunction openCount(WindowCall call) {
    if (call.arguments().isEmpty()) {
      return (_, start, end) -> end - start;
    }
    UnaryOperator<RowValues> toOnes = values -> row -> values.getValue(row) == null ? null : 1L;
    SlidingReducer counter =
        new SlidingReducer(
            toOnes.apply(openArgument(call)),
            toOnes.apply(openArgument(call)),
            (left, right) -> toCount(left) + toCount(right),
            0);
    return (_, start, end) -> toCount(counter.reduceFrame(start, end));
  }

  private static long toCount(@Nullable Object count) {
    return count == null ? 0 : (Long) count;
  }

  private FrameFunction openSum(WindowCall call) {
    DataType type = call.output().type();
    SlidingReducer adder =
        FrameAggregates.createAdder(
            () -> openArgument(call), call.arguments().getFirst().type(), type);
    return (_, start, end) -> BoxedSums.convertSum(adder.reduceFrame(start, end), type);
  }

  /** {@code sign} is 1 for the maximum and -1 for the minimum. The first of equal values wins. */
  private FrameFunction openExtreme(WindowCall call, int sign) {
    SlidingReducer reducer =
        new SlidingReducer(
            openArgument(call),
            openArgument(call),
            (left, right) ->
                left == null
                        || (right != null
                            && Integer.signum(ValueOrder.compareValues(left, right)) == -sign)
                    ? right
                    : left,
            0);
    return (_, start, end) -> reducer.reduceFrame(start, end);
  }

  private RowValues openFrames(WindowCall call, FrameFunction function) {
    WindowCall.Frame frame = call.frame();
    LongUnaryOperator starts = openBound(frame.unit(), frame.start(), 0);
    LongUnaryOperator ends = openBound(frame.unit(), frame.end(), 1);
    return row -> {
      long start = starts.applyAsLong(row);
      return function.computeValue(row, start, Math.max(start, ends.applyAsLong(row)));
    };
  }

  /** {@code endOffset} is 0 for the start of the frame, and 1 for its exclusive end. */
  private LongUnaryOperator openBound(WindowCall.Unit unit, WindowCall.Bound bound, int endOffset) {
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> _ -> 0;
      case UNBOUNDED_FOLLOWING -> _ -> rowCount;
      case CURRENT_ROW -> openShiftedBound(unit, endOffset);
      case PRECEDING, FOLLOWING -> {
        RowValues offsets = partition.openValues(requireNonNull(bound.offset()));
        if (unit == WindowCall.Unit.RANGE) {
          yield openRangeBound(offsets, endOffset);
        }
        long magnitude = Math.min(rowCount, Frames.checkDistance(offsets.getValue(0)));
        yield openShiftedBound(
            unit,
            (bound.kind() == WindowCall.BoundKind.PRECEDING ? -magnitude : magnitude) + endOffset);
      }
    };
  }

  private LongUnaryOperator openShiftedBound(WindowCall.Unit unit, long distance) {
    PeerCursor current = new PeerCursor(partition);
    PeerCursor target = new PeerCursor(partition);
    return unit == WindowCall.Unit.ROWS
        ? row -> Math.clamp(row + distance, 0, rowCount)
        : row -> target.findGroupStart(current.findGroupIndex(row) + distance);
  }

  /**
   * Searches from the previous bound. It can move back, since adding a month preserves no order.
   */
  private LongUnaryOperator openRangeBound(RowValues targets, int endOffset) {
    SortKey key = window.orderBy().getFirst();
    RowValues keys = partition.openValues(key.variable());
    LongUnaryOperator peerBounds = openShiftedBound(WindowCall.Unit.RANGE, endOffset);
    long[] previousBound = {0};
    return row -> {
      Object target = targets.getValue(row);
      if (target == null) {
        return peerBounds.applyAsLong(row);
      }
      long bound = previousBound[0];
      while (bound > 0 && !Frames.precedesBound(key, keys.getValue(bound - 1), target, endOffset)) {
        bound--;
      }
      while (bound < rowCount
          && Frames.precedesBound(key, keys.getValue(bound), target, endOffset)) {
        bound++;
      }
      previousBound[0] = bound;
      return bound;
    };
  }
}
