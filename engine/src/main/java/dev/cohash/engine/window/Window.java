package dev.cohash.engine.window;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.ProjectOperator;
import dev.cohash.engine.sort.RowSorter;
import dev.cohash.engine.sort.SortColumn;
import java.util.ArrayList;
import java.util.List;

/**
 * Numbers the partitions of its input, sorts the rows within each, and computes a column per call.
 * Partitions are output in order of first appearance. A column is put in order only when it is
 * read.
 */
public final class Window {
  /** The estimated size of the runs and frames of a row, and of each of its results. */
  private static final int BYTES_PER_ROW = 16;

  private final PlanNode.Window window;

  private final int inputColumnCount;
  private final List<Expression> expressions;
  private final Operator arguments;
  private final RowAppender buffer;
  private final ColumnSource partitionKeys;
  private final GroupTable partitionTable;
  private final RowSorter sorter;
  private final List<ResultBuffers> resultBuffers;
  private final GatheredColumns sortedColumns;
  private final ExecutionLimits limits;
  private int[] partitionsByRow = {};
  private int[] partitionsByPosition = {};
  private int reservedRowCount;

  public Window(Operator input, PlanNode.Window window, ExecutionLimits limits) {
    this.window = window;
    this.limits = limits;
    List<Variable> layout = window.input().getOutputs();

    inputColumnCount = layout.size();
    expressions = listStoredExpressions(window);

    arguments = new ProjectOperator(input, layout, expressions);
    buffer = new RowAppender(Layouts.getTypes(expressions), limits);
    partitionKeys = arguments.selectColumns(Layouts.getColumnIndexes(window.partitionBy(), layout));
    partitionTable = GroupTable.createTable(Layouts.getTypes(window.partitionBy()), limits);
    sorter = new RowSorter(limits);
    resultBuffers = window.calls().stream().map(_ -> new ResultBuffers()).toList();
    sortedColumns = new GatheredColumns(Layouts.getTypes(expressions));
  }

  /** Returns the input columns of {@code window}, and then its other non-constant expressions. */
  public static List<Expression> listStoredExpressions(PlanNode.Window window) {
    List<Variable> layout = window.input().getOutputs();
    List<Expression> expressions = new ArrayList<>(layout);
    Plans.getExpressions(window).stream()
        .distinct()
        .filter(expression -> !layout.contains(expression) && !(expression instanceof Literal))
        .forEach(expressions::add);
    return expressions;
  }

  /** Returns the input rows with the results of the calls, valid until the next call. */
  public BatchOperator.Rows computeRows() {
    Batch unsorted = collectRows();
    int rowCount = unsorted.rowCount();
    if (rowCount == 0) {
      return new BatchOperator.Rows(sortedColumns, 0);
    }
    if (rowCount > reservedRowCount) {
      limits.reserveBytes(
          (long) (rowCount - reservedRowCount)
              * ((long) Long.BYTES * expressions.size()
                  + BYTES_PER_ROW * (1L + window.calls().size())));
      reservedRowCount = rowCount;
    }
    List<SortColumn> keys =
        window.getSortKeys().stream()
            .map(
                key ->
                    SortColumn.createForKey(
                        unsorted.columns().get(expressions.indexOf(key.variable())), key))
            .toList();
    int[] starts = new int[partitionTable.getGroupCount() + 1];
    int[] order = sorter.sortGroups(partitionsByRow, starts, keys, rowCount);
    sortedColumns.bindRows(unsorted.columns()::get, order, rowCount);
    partitionsByPosition = limits.growArray(partitionsByPosition, rowCount);
    Runs partitions = Runs.fromStarts(starts, partitionsByPosition);
    WindowRows rows =
        new WindowRows(
            sortedColumns,
            rowCount,
            expressions,
            window.orderBy(),
            partitions,
            Suppliers.memoize(() -> findPeers(partitions, rowCount)));
    List<Vector> results = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      limits.checkCancellation();
      results.add(
          new WindowFunctions(rows, call, resultBuffers.get(results.size())).computeColumn());
    }
    return new BatchOperator.Rows(
        index ->
            index < inputColumnCount
                ? sortedColumns.getColumn(index)
                : results.get(index - inputColumnCount),
        rowCount);
  }

  /** Buffers the input, and fills {@link #partitionsByRow}. */
  private Batch collectRows() {
    buffer.clearRows();
    partitionTable.clearGroups();
    arguments.openCursor();
    for (int rowCount = arguments.nextChunk(); rowCount > 0; rowCount = arguments.nextChunk()) {
      int[] partitions = partitionTable.insertKeys(partitionKeys, rowCount).getRowGroups();
      partitionsByRow = limits.growArray(partitionsByRow, (long) buffer.getRowCount() + rowCount);
      System.arraycopy(partitions, 0, partitionsByRow, buffer.getRowCount(), rowCount);
      buffer.appendRows(arguments, rowCount);
    }
    return buffer.getBatch();
  }

  private Runs findPeers(Runs partitions, int rowCount) {
    return partitions.divideRuns(
        window.orderBy().stream()
            .map(key -> sortedColumns.getColumn(expressions.indexOf(key.variable())))
            .toList(),
        rowCount);
  }
}
