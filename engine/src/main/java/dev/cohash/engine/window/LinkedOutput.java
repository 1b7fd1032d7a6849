package dev.cohash.engine.window;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Outputs a window's rows in input order, and computes its calls from {@link RowLinks}. */
final class LinkedOutput implements Operator {
  /** Following more links than this costs more than sorting the rows. */
  private static final int MAX_DISTANCE = 8;

  private final WindowInput input;
  private final RowLinks links;
  private final ExecutionLimits limits;
  private final int inputColumnCount;
  private final GatheredColumns inputColumns;
  private final List<CallColumn> callColumns;
  private final int[] rows = new int[CHUNK_SIZE];
  private int rowCount;
  private int nextRow;

  LinkedOutput(PlanNode.Window window, WindowInput input, RowLinks links, ExecutionLimits limits) {
    this.input = input;
    this.links = links;
    this.limits = limits;
    inputColumnCount = window.input().getOutputs().size();
    inputColumns = new GatheredColumns(Layouts.getTypes(window.input().getOutputs()));
    callColumns = window.calls().stream().map(CallColumn::new).toList();
  }

  /** Accepts {@code row_number}, and {@code lag} and {@code lead} of near rows with no default. */
  static boolean supportsCall(WindowCall call) {
    return switch (call.function()) {
      case ROW_NUMBER -> true;
      case LAG, LEAD ->
          !(call.arguments().get(0) instanceof Literal)
              && call.arguments().get(1) instanceof Literal(_, Long distance)
              && distance >= -MAX_DISTANCE
              && distance <= MAX_DISTANCE
              && call.arguments().get(2) instanceof Literal(_, Object value)
              && value == null;
      default -> false;
    };
  }

  @Override
  public void openCursor() {
    nextRow = 0;
  }

  @Override
  public int nextChunk() {
    limits.checkCancellation();
    int count = Math.min(CHUNK_SIZE, input.getRowCount() - nextRow);
    Chunks.fillSequence(nextRow, count, rows);
    nextRow += count;
    bindRows(count);
    return count;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return columnIndex < inputColumnCount
        ? inputColumns.getColumn(columnIndex)
        : callColumns.get(columnIndex - inputColumnCount).getValues();
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    return columnIndex < inputColumnCount
        ? inputColumns.findOffsets(columnIndex)
        : callColumns.get(columnIndex - inputColumnCount).findOffsets();
  }

  @Override
  public void retainRows(int[] selection, int retainedCount) {
    Chunks.gatherInts(rows, selection, retainedCount, rows);
    bindRows(retainedCount);
  }

  private void bindRows(int count) {
    rowCount = count;
    inputColumns.bindRows(input, rows, count);
    for (CallColumn column : callColumns) {
      column.values = null;
      column.rowNumbers = null;
    }
  }

  /** The results of one call for the current rows, computed when they are first requested. */
  private final class CallColumn {
    private final WindowCall call;
    private final GatherBuffer buffer = new GatherBuffer();
    private int[] sourceRows = {};
    private boolean[] nulls = {};
    private @Nullable Vector values;
    private @Nullable Offsets rowNumbers;

    CallColumn(WindowCall call) {
      this.call = call;
    }

    @Nullable Offsets findOffsets() {
      if (rowNumbers == null && call.function() == WindowCall.Function.ROW_NUMBER) {
        Offsets allRows = new Offsets(links.getPositions(), 1, input.getRowCount());
        rowNumbers = buffer.gatherOffsets(allRows, rows, rowCount);
      }
      return rowNumbers;
    }

    Vector getValues() {
      if (values == null) {
        Offsets numbers = findOffsets();
        values = numbers == null ? shiftValues() : buffer.widenOffsets(numbers, rowCount);
      }
      return values;
    }

    private Vector shiftValues() {
      int offset = call.arguments().get(1) instanceof Literal(_, Long value) ? value.intValue() : 0;
      sourceRows = limits.growArray(sourceRows, rowCount);
      links.followLinks(
          rows,
          rowCount,
          call.function() == WindowCall.Function.LAG ? -offset : offset,
          sourceRows);
      BufferedColumn argument = input.getBuffer(call.arguments().getFirst());
      Offsets offsets = argument.findOffsets();
      if (offsets == null) {
        return buffer.gatherOptionalRows(argument.getVector(), sourceRows, rowCount);
      }
      nulls = limits.growArray(nulls, rowCount);
      int nullCount = Kernels.getCurrent().flagInts(sourceRows, NO_ROW, NO_ROW, rowCount, nulls);
      int[] clampedRows = sourceRows;
      for (int row = 0; row < rowCount; row++) {
        clampedRows[row] = Math.max(clampedRows[row], 0);
      }
      Offsets shifted = buffer.gatherOffsets(offsets, clampedRows, rowCount);
      long[] longs = ((LongVector) buffer.widenOffsets(shifted, rowCount)).values();
      return new LongVector(longs, nullCount == 0 ? null : nulls, offsets.min(), offsets.max());
    }
  }
}
