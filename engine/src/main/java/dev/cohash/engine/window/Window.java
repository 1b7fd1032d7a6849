package dev.cohash.engine.window;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.ProjectOperator;
import dev.cohash.engine.sort.Sort;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Sorts its input together with the arguments of the calls, then computes a column per call. */
public final class Window {
  /** The estimated size of the runs and frames of a row, and of each of its results. */
  private static final int BYTES_PER_ROW = 32;

  private final PlanNode.Window window;
  private final List<DataType> outputTypes;
  private final int inputColumnCount;
  private final List<Expression> expressions;
  private final Sort sort;
  private final ExecutionLimits limits;
  private int reservedRowCount;

  public Window(Operator input, PlanNode.Window window, ExecutionLimits limits) {
    this.window = window;
    this.limits = limits;
    List<Variable> layout = window.input().getOutputs();
    outputTypes = Layouts.getTypes(window.getOutputs());
    inputColumnCount = layout.size();
    expressions = new ArrayList<>(layout);
    Plans.getExpressions(window).stream()
        .distinct()
        .filter(expression -> !layout.contains(expression))
        .forEach(expressions::add);
    List<SortKey> sortKeys =
        Stream.concat(
                window.partitionBy().stream().map(key -> new SortKey(key, false, false)),
                window.orderBy().stream())
            .toList();
    sort =
        new Sort(
            new ProjectOperator(input, layout, expressions),
            expressions,
            sortKeys,
            Long.MAX_VALUE,
            limits);
  }

  /** Returns the input rows with the results of the calls, valid until the next call. */
  public Batch computeRows() {
    Batch sorted = sort.computeRows();
    int rowCount = sorted.rowCount();
    if (rowCount == 0) {
      return Batch.fromRows(outputTypes, List.of());
    }
    if (rowCount > reservedRowCount) {
      limits.reserveBytes(
          (long) (rowCount - reservedRowCount) * BYTES_PER_ROW * (1 + window.calls().size()));
      reservedRowCount = rowCount;
    }
    List<Variable> peerKeys = new ArrayList<>(window.partitionBy());
    peerKeys.addAll(Plans.getSortVariables(window.orderBy()));
    WindowRows rows =
        new WindowRows(
            sorted,
            expressions,
            window.orderBy(),
            findRuns(sorted, window.partitionBy()),
            findRuns(sorted, peerKeys));
    List<Vector> columns = new ArrayList<>(sorted.columns().subList(0, inputColumnCount));
    for (WindowCall call : window.calls()) {
      limits.checkCancellation();
      columns.add(new WindowFunctions(rows, call).computeColumn());
    }
    return new Batch(outputTypes, columns, rowCount);
  }

  private Runs findRuns(Batch sorted, List<Variable> keys) {
    return Runs.findRuns(
        keys.stream().map(key -> sorted.columns().get(expressions.indexOf(key))).toList(),
        sorted.rowCount());
  }
}
