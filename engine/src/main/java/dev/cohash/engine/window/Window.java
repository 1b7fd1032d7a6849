package dev.cohash.engine.window;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.ForwardingOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.sort.RowSorter;
import dev.cohash.engine.sort.SortColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Buffers its input, links the rows of each partition, and computes a column per call. If the calls
 * need only links and the rows arrive nearly in order, no row moves ({@link LinkedOutput}).
 * Otherwise the rows are sorted, with the partitions in order of first appearance, and a column is
 * put in order only when it is read. See journal/windows.md.
 */
public final class Window extends ForwardingOperator {
  /** The estimated size of the runs and frames of a sorted row, and of each of its results. */
  private static final int BYTES_PER_ROW = 16;

  private final PlanNode.Window window;
  private final ExecutionLimits limits;
  private final WindowInput input;
  private final PartitionLinker linker;
  private final RowLinks links;
  private final @Nullable Operator linkedOutput;
  private final Operator sortedOutput;
  private final RowSorter sorter;
  private final List<ResultBuffers> resultBuffers;
  private final GatheredColumns sortedColumns;
  private Operator output;
  private int reservedRowCount;

  /** How many inputs in a row were sorted. */
  private long sortCount;

  /** Unless {@code allowsAnyOrder}, the output is sorted by the window's keys. */
  public Window(
      Operator source, PlanNode.Window window, boolean allowsAnyOrder, ExecutionLimits limits) {
    this.window = window;
    this.limits = limits;
    input = new WindowInput(source, window, limits);
    linker = new PartitionLinker(limits);
    links =
        new RowLinks(
            window.calls().stream()
                .anyMatch(call -> call.function() == WindowCall.Function.ROW_NUMBER),
            limits);
    linkedOutput =
        allowsAnyOrder && window.calls().stream().allMatch(LinkedOutput::supportsCall)
            ? new LinkedOutput(window, input, links, limits)
            : null;
    sorter = new RowSorter(limits);
    resultBuffers = window.calls().stream().map(_ -> new ResultBuffers()).toList();
    sortedColumns = new GatheredColumns(Layouts.getTypes(input.getExpressions()));
    sortedOutput =
        new BatchOperator(Layouts.getTypes(window.getOutputs()), this::computeSortedRows, limits);
    output = sortedOutput;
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

  @Override
  public void openCursor() {
    input.collectRows();
    // The buckets of a table resemble each other, so failed attempts back off exponentially.
    if (linkedOutput != null
        && Long.bitCount(sortCount) <= 1
        && links.sortLinks(linkPartitions(), input.getRowCount(), input.computeSortDigits())) {
      output = linkedOutput;
      sortCount = 0;
    } else {
      output = sortedOutput;
      sortCount++;
    }
    output.openCursor();
  }

  @Override
  public int nextChunk() {
    return output.nextChunk();
  }

  @Override
  protected Operator getDelegate() {
    return output;
  }

  private int[] linkPartitions() {
    return linker.linkRows(input.computePartitionDigits().getDigits(), input.getRowCount());
  }

  private BatchOperator.Rows computeSortedRows() {
    int rowCount = input.getRowCount();
    if (rowCount == 0) {
      return new BatchOperator.Rows(input, 0);
    }
    if (rowCount > reservedRowCount) {
      limits.reserveBytes(
          (long) (rowCount - reservedRowCount)
              * ((long) Long.BYTES * input.getExpressions().size()
                  + BYTES_PER_ROW * (1L + window.calls().size())));
      reservedRowCount = rowCount;
    }
    Runs partitions = sortRows(rowCount);
    WindowRows rows =
        new WindowRows(
            sortedColumns,
            rowCount,
            input.getExpressions(),
            window.orderBy(),
            partitions,
            Suppliers.memoize(() -> findPeers(partitions, rowCount)));
    List<Vector> results = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      limits.checkCancellation();
      results.add(
          new WindowFunctions(rows, call, resultBuffers.get(results.size())).computeColumn());
    }
    int inputColumnCount = window.input().getOutputs().size();
    return new BatchOperator.Rows(
        index ->
            index < inputColumnCount
                ? sortedColumns.getColumn(index)
                : results.get(index - inputColumnCount),
        rowCount);
  }

  /** Binds {@link #sortedColumns}, and returns its partitions. */
  private Runs sortRows(int rowCount) {
    List<SortColumn> keys =
        window.getSortKeys().stream()
            .map(
                key ->
                    SortColumn.createForKey(input.getBuffer(key.variable()).getOrderCodes(), key))
            .toList();
    int[] partitionsByRow = linkPartitions();
    int[] starts = new int[PartitionLinker.numberKeys(partitionsByRow, rowCount) + 1];
    sortedColumns.bindRows(
        input, sorter.sortGroups(partitionsByRow, starts, keys, rowCount), rowCount);
    return Runs.fromStarts(starts, partitionsByRow);
  }

  private Runs findPeers(Runs partitions, int rowCount) {
    return partitions.divideRuns(
        window.orderBy().stream()
            .map(key -> sortedColumns.getColumn(input.getExpressions().indexOf(key.variable())))
            .toList(),
        rowCount);
  }
}
