package dev.cohash.engine.aggregate;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.group.GroupRuns;

/**
 * ANY_VALUE without a filter. Groups are numbered in order of first appearance, so the first row of
 * each new group is simply appended.
 */
final class FirstValueAccumulator implements Accumulator {
  private final DataType type;
  private final ExecutionLimits limits;
  private final ColumnAppender values;
  private final GatherBuffer buffer = new GatherBuffer();
  private int[] firstRows = {};

  FirstValueAccumulator(DataType type, ExecutionLimits limits) {
    this.type = type;
    this.limits = limits;
    values = new ColumnAppender(type, true, limits);
  }

  @Override
  public void addRows(GroupedRows rows, ColumnSource arguments) {
    int newGroupCount = rows.groupCount() - values.getRowCount();
    if (newGroupCount == rows.rowCount()) {
      values.appendRows(arguments.getColumn(0), newGroupCount);
    } else if (newGroupCount > 0) {
      firstRows = limits.growArray(firstRows, rows.rowCount());
      GroupRuns.selectFirstRows(rows.getGroups(), rows.rowCount(), values.getRowCount(), firstRows);
      values.appendRows(
          buffer.gatherRows(arguments.getColumn(0), firstRows, newGroupCount), newGroupCount);
    }
  }

  @Override
  public Vector computeResults(int groupCount) {
    if (values.getRowCount() == groupCount) {
      return values.getVector();
    }
    // The only group of an aggregation without keys and without input.
    VectorBuilder builder = new VectorBuilder(type);
    builder.appendNull();
    return builder.build();
  }

  @Override
  public void clearGroups(int groupCount) {
    values.clearRows();
  }
}
