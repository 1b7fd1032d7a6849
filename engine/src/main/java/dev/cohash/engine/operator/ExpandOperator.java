package dev.cohash.engine.operator;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.Projection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns each input chunk once per projection. */
public final class ExpandOperator implements Operator {
  private final Operator input;
  private final List<Projection> projections;
  private final GatheredColumns retainedInput;
  private final int[] retainedRows = new int[Chunks.CHUNK_SIZE];
  private boolean retainsAllRows;
  private int inputRowCount;
  private int projectionIndex;

  public ExpandOperator(Operator input, PlanNode.Expand expand) {
    this.input = input;
    List<Variable> layout = expand.input().getOutputs();
    projections =
        expand.projections().stream()
            .map(expressions -> ExpressionCompiler.compileProjection(expressions, layout))
            .toList();
    retainedInput = new GatheredColumns(Layouts.getTypes(layout));
  }

  @Override
  public void openCursor() {
    input.openCursor();
    projectionIndex = projections.size();
  }

  @Override
  public int nextChunk() {
    if (++projectionIndex >= projections.size()) {
      inputRowCount = input.nextChunk();
      projectionIndex = 0;
    }
    retainsAllRows = true;
    projections.get(projectionIndex).bindRows(input, inputRowCount);
    return inputRowCount;
  }

  /** Returns the projection of the current chunk. */
  public int getProjectionIndex() {
    return projectionIndex;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return projections.get(projectionIndex).evaluateColumn(columnIndex);
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    return projections.get(projectionIndex).findOffsets(columnIndex);
  }

  @Override
  public @Nullable Codes findCodes(int columnIndex) {
    return projections.get(projectionIndex).findCodes(columnIndex);
  }

  /** Leaves the input chunk whole, because the later projections need all its rows. */
  @Override
  public void retainRows(int[] selection, int rowCount) {
    if (retainsAllRows) {
      System.arraycopy(selection, 0, retainedRows, 0, rowCount);
    } else {
      Chunks.gatherInts(retainedRows, selection, rowCount, retainedRows);
    }
    retainsAllRows = false;
    retainedInput.bindRows(input, retainedRows, rowCount);
    projections.get(projectionIndex).bindRows(retainedInput, rowCount);
  }
}
