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
import java.util.function.Supplier;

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

  /** The {@link #expressions} in {@link #buffer}. The others are read from the partitions' keys. */
  private final List<Expression> bufferedExpressions;

  private final ColumnSource bufferedArguments;
  private final RowAppender buffer;
  private final ColumnSource partitionKeys;
  private final GroupTable partitionTable;
  private final RowSorter sorter;
  private final List<ResultBuffers> resultBuffers;
  private final GatheredColumns sortedBuffer;
  private final GatheredColumns sortedPartitionKeys;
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
    bufferedExpressions =
        expressions.stream().filter(expression -> !isOnlyPartitionKey(window, expression)).toList();
    bufferedArguments =
        arguments.selectColumns(
            bufferedExpressions.stream().mapToInt(expressions::indexOf).toArray());
    buffer = new RowAppender(Layouts.getTypes(bufferedExpressions), limits);
    partitionKeys = arguments.selectColumns(Layouts.getColumnIndexes(window.partitionBy(), layout));
    partitionTable = GroupTable.createTable(Layouts.getTypes(window.partitionBy()), limits);
    sorter = new RowSorter(limits);
    resultBuffers = window.calls().stream().map(_ -> new ResultBuffers()).toList();
    sortedBuffer = new GatheredColumns(Layouts.getTypes(bufferedExpressions));
    sortedPartitionKeys = new GatheredColumns(Layouts.getTypes(window.partitionBy()));
  }

  /** Equal integers are identical, so the key of a partition is that of each of its rows. */
  private static boolean isOnlyPartitionKey(PlanNode.Window window, Expression expression) {
    return expression instanceof Variable variable
        && variable.type().kind().isInteger()
        && window.partitionBy().contains(variable)
        && window.getSortKeys().stream().noneMatch(key -> key.variable().equals(variable));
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
      return new BatchOperator.Rows(this::getSortedColumn, 0);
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
                        unsorted.columns().get(bufferedExpressions.indexOf(key.variable())), key))
            .toList();
    int[] starts = new int[partitionTable.getGroupCount() + 1];
    int[] order = sorter.sortGroups(partitionsByRow, starts, keys, rowCount);
    sortedBuffer.bindRows(unsorted.columns()::get, order, rowCount);
    partitionsByPosition = limits.growArray(partitionsByPosition, rowCount);
    Runs partitions = Runs.fromStarts(starts, partitionsByPosition);
    Supplier<Batch> keysByPartition = Suppliers.memoize(partitionTable::getKeys);
    sortedPartitionKeys.bindRows(
        index -> keysByPartition.get().columns().get(index), partitionsByPosition, rowCount);
    WindowRows rows =
        new WindowRows(
            this::getSortedColumn,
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
                ? getSortedColumn(index)
                : results.get(index - inputColumnCount),
        rowCount);
  }

  private Vector getSortedColumn(int expressionIndex) {
    Expression expression = expressions.get(expressionIndex);
    int bufferIndex = bufferedExpressions.indexOf(expression);
    return bufferIndex >= 0
        ? sortedBuffer.getColumn(bufferIndex)
        : sortedPartitionKeys.getColumn(window.partitionBy().indexOf((Variable) expression));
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
      buffer.appendRows(bufferedArguments, rowCount);
    }
    return buffer.getBatch();
  }

  private Runs findPeers(Runs partitions, int rowCount) {
    return partitions.divideRuns(
        window.orderBy().stream()
            .map(key -> getSortedColumn(expressions.indexOf(key.variable())))
            .toList(),
        rowCount);
  }
}
