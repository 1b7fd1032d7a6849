package dev.cohash.engine.join;

import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.column.GatherSource;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import java.util.List;

/** Probes a {@link JoinTable} from one thread. A match is a group of the table. */
final class HashLookup implements RowLookup, GatherSource {
  private final JoinTable table;
  private final List<JoinKey> keys;
  private final int[] keyColumnIndexes;
  private final GroupTable.KeyFinder finder;
  private long gatheredRowCount;

  HashLookup(PlanNode.Join join, JoinTable table) {
    this.table = table;
    keys = join.keys();
    keyColumnIndexes =
        Layouts.getColumnIndexes(
            keys.stream().map(JoinKey::left).toList(), join.left().getOutputs());
    finder = table.createFinder();
  }

  JoinTable getTable() {
    return table;
  }

  @Override
  public boolean findMatches(ColumnSource left, int rowCount, int[] matches) {
    Kernels.Bounds range = table.getConsecutiveKeys();
    if (range != null) {
      LongVector column = (LongVector) left.getColumn(keyColumnIndexes[0]);
      Kernels.getCurrent()
          .computeOffsets(
              column.values(),
              column.nulls(),
              range.min(),
              range.max(),
              Chunks.NO_ROW,
              rowCount,
              matches);
      return true;
    }
    finder.findKeys(keyIndex -> left.getColumn(keyColumnIndexes[keyIndex]), rowCount, matches);
    for (int keyIndex = 0; keyIndex < keyColumnIndexes.length; keyIndex++) {
      boolean[] nulls = left.getColumn(keyColumnIndexes[keyIndex]).nulls();
      if (nulls != null && !keys.get(keyIndex).nullsEqual() && table.mayHaveNulls(keyIndex)) {
        for (int row = 0; row < rowCount; row++) {
          matches[row] = nulls[row] ? Chunks.NO_ROW : matches[row];
        }
      }
    }
    return true;
  }

  @Override
  public Vector gatherColumn(int columnIndex, int[] rows, int rowCount, GatherBuffer buffer) {
    Vector column = getColumn(columnIndex);
    gatheredRowCount += rowCount;
    // A narrow copy costs a pass over the table, which few probes do not repay.
    NarrowColumn narrow =
        gatheredRowCount > 4L * table.getRows().rowCount()
            ? table.findNarrowColumn(columnIndex).orElse(null)
            : null;
    return narrow == null
        ? buffer.gatherRows(column, rows, rowCount)
        : buffer.gatherNarrowRows(column, narrow, rows, rowCount);
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return table.getRows().columns().get(columnIndex);
  }
}
