package dev.cohash.engine.operator;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.column.StoredRows;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes expressions over its input. */
public final class ProjectOperator implements Operator {
  private final Operator input;
  private final Projection projection;

  /** By output: the input column that it repeats, or -1. */
  private final int[] inputColumnIndexes;

  public ProjectOperator(Operator input, List<Variable> layout, List<Expression> expressions) {
    this.input = input;

    projection = ExpressionCompiler.compileProjection(expressions, layout);
    inputColumnIndexes =
        expressions.stream()
            .mapToInt(
                expression ->
                    expression instanceof Variable variable ? layout.indexOf(variable) : -1)
            .toArray();
  }

  @Override
  public void openCursor() {
    input.openCursor();
  }

  @Override
  public int nextChunk() {
    int rowCount = input.nextChunk();
    projection.bindRows(input, rowCount);
    return rowCount;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return projection.evaluateColumn(columnIndex);
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    return projection.findOffsets(columnIndex);
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    input.retainRows(selection, rowCount);
    projection.bindRows(input, rowCount);
  }

  @Override
  public void retainRows(RowSelection rows) {
    input.retainRows(rows);
    projection.bindRows(input, rows.getRowCount());
  }

  @Override
  public @Nullable Codes findCodes(int columnIndex) {
    return projection.findCodes(columnIndex);
  }

  @Override
  public @Nullable StoredRows findStoredRows(int columnIndex) {
    return inputColumnIndexes[columnIndex] < 0
        ? null
        : input.findStoredRows(inputColumnIndexes[columnIndex]);
  }
}
