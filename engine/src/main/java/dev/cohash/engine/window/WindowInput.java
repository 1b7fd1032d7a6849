package dev.cohash.engine.window;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.ProjectOperator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Buffers the rows of a window. Its columns are {@link Window#listStoredExpressions}. */
final class WindowInput implements ColumnSource {
  private final PlanNode.Window window;
  private final ExecutionLimits limits;
  private final List<Expression> expressions;

  /** The distinct {@link #expressions}, after the casts that keep their encoding are removed. */
  private final List<Expression> bufferedExpressions;

  private final Operator arguments;
  private final List<BufferedColumn> buffers;

  /** The partition keys that are not integers. One {@link GroupTable} numbers them. */
  private final List<Variable> numberedKeys;

  private final ColumnSource numberedColumns;
  private final GroupTable keyTable;
  private final KeyDigits partitionDigits;
  private final KeyDigits sortDigits;
  private int[] keyNumbers = {};
  private int rowCount;

  WindowInput(Operator input, PlanNode.Window window, ExecutionLimits limits) {
    this.window = window;
    this.limits = limits;
    expressions = Window.listStoredExpressions(window);
    bufferedExpressions = expressions.stream().map(WindowInput::stripCast).distinct().toList();
    arguments = new ProjectOperator(input, window.input().getOutputs(), bufferedExpressions);
    buffers =
        bufferedExpressions.stream()
            .map(expression -> new BufferedColumn(expression.type(), limits))
            .toList();
    numberedKeys =
        window.partitionBy().stream()
            .filter(key -> !key.type().hasLongEncoding() || key.type().kind() == TypeKind.NUMERIC)
            .toList();
    numberedColumns =
        arguments.selectColumns(
            numberedKeys.stream().mapToInt(bufferedExpressions::indexOf).toArray());
    keyTable = GroupTable.createTable(Layouts.getTypes(numberedKeys), limits);
    partitionDigits = new KeyDigits(limits);
    sortDigits = new KeyDigits(limits);
  }

  private static Expression stripCast(Expression expression) {
    return Expressions.stripLosslessCasts(expression) instanceof Variable variable
            && variable.type().hasLongEncoding()
            && variable.type().kind() == expression.type().kind()
            && variable.type().scale() == expression.type().scale()
        ? variable
        : expression;
  }

  /** Runs the input, and replaces the buffered rows. */
  void collectRows() {
    buffers.forEach(BufferedColumn::clearRows);
    keyTable.clearGroups();
    rowCount = 0;
    arguments.openCursor();
    for (int count = arguments.nextChunk(); count > 0; count = arguments.nextChunk()) {
      if (!numberedKeys.isEmpty()) {
        keyNumbers = limits.growArray(keyNumbers, (long) rowCount + count);
        int[] numbers = keyTable.insertKeys(numberedColumns, count).getRowGroups();
        System.arraycopy(numbers, 0, keyNumbers, rowCount, count);
      }
      for (int index = 0; index < buffers.size(); index++) {
        buffers.get(index).appendRows(arguments, index, count);
      }
      rowCount = Math.addExact(rowCount, count);
    }
    buffers.forEach(BufferedColumn::finishRows);
  }

  int getRowCount() {
    return rowCount;
  }

  List<Expression> getExpressions() {
    return expressions;
  }

  BufferedColumn getBuffer(Expression expression) {
    return buffers.get(bufferedExpressions.indexOf(stripCast(expression)));
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return getBuffer(expressions.get(columnIndex)).getVector();
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    return getBuffer(expressions.get(columnIndex)).findOffsets();
  }

  KeyDigits computePartitionDigits() {
    partitionDigits.clearDigits();
    partitionDigits.appendDigit(keyNumbers, keyTable.getGroupCount() - 1, 1);
    for (Variable key : window.partitionBy()) {
      if (!numberedKeys.contains(key)) {
        partitionDigits.appendColumn(getBuffer(key), false, false, rowCount);
      }
    }
    return partitionDigits;
  }

  KeyDigits computeSortDigits() {
    sortDigits.clearDigits();
    for (SortKey key : window.getSortKeys()) {
      sortDigits.appendColumn(
          getBuffer(key.variable()), key.descending(), key.nullsFirst(), rowCount);
    }
    return sortDigits;
  }
}
