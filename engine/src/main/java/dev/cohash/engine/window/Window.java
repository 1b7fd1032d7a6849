package dev.cohash.engine.window;

import com.google.common.base.Suppliers;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.ProjectOperator;
import dev.cohash.engine.sort.RowSorter;
import dev.cohash.engine.sort.SortColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Sorts its input together with the arguments of the calls, then computes a column per call. A
 * column is put in order only when it is read.
 */
public final class Window {
  /** The estimated size of the runs and frames of a row, and of each of its results. */
  private static final int BYTES_PER_ROW = 16;

  private final PlanNode.Window window;

  private final int inputColumnCount;
  private final List<Expression> expressions;
  private final Operator arguments;
  private final RowAppender buffer;
  private final List<SortKey> sortKeys;
  private final RowSorter sorter;
  private final GatheredColumns sortedColumns;
  private final ExecutionLimits limits;
  private int reservedRowCount;

  public Window(Operator input, PlanNode.Window window, ExecutionLimits limits) {
    this.window = window;
    this.limits = limits;
    List<Variable> layout = window.input().getOutputs();

    inputColumnCount = layout.size();
    expressions = new ArrayList<>(layout);
    Plans.getExpressions(window).stream()
        .distinct()
        .filter(expression -> !layout.contains(expression))
        .forEach(expressions::add);
    sortKeys =
        Stream.concat(
                window.partitionBy().stream().map(key -> new SortKey(key, false, false)),
                window.orderBy().stream())
            .toList();
    arguments = new ProjectOperator(input, layout, expressions);
    buffer = new RowAppender(Layouts.getTypes(expressions), limits);
    sorter = new RowSorter(limits);
    sortedColumns = new GatheredColumns(Layouts.getTypes(expressions));
  }

  /** Returns the input rows with the results of the calls, valid until the next call. */
  public BatchOperator.Rows computeRows() {
    Batch unsorted = BatchOperator.collectRows(arguments, buffer);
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
        sortKeys.stream()
            .map(
                key ->
                    SortColumn.createForKey(
                        unsorted.columns().get(expressions.indexOf(key.variable())), key))
            .toList();
    sortedColumns.bindRows(unsorted.columns()::get, sorter.sortRows(keys, rowCount), rowCount);
    WindowRows rows =
        new WindowRows(
            sortedColumns,
            rowCount,
            expressions,
            window.orderBy(),
            findRuns(window.partitionBy(), rowCount),
            Suppliers.memoize(() -> findRuns(Plans.getSortVariables(sortKeys), rowCount)));
    List<Vector> results = new ArrayList<>();
    for (WindowCall call : window.calls()) {
      limits.checkCancellation();
      results.add(new WindowFunctions(rows, call).computeColumn());
    }
    return new BatchOperator.Rows(
        index ->
            index < inputColumnCount
                ? sortedColumns.getColumn(index)
                : results.get(index - inputColumnCount),
        rowCount);
  }

  private Runs findRuns(List<Variable> keys, int rowCount) {
    return Runs.findRuns(
        keys.stream().map(key -> sortedColumns.getColumn(expressions.indexOf(key))).toList(),
        rowCount);
  }
}
