package dev.cohash.engine.join;

import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import java.util.List;

/** Probes a {@link JoinTable} from one thread. A match is a group of the table. */
final class HashLookup implements RowLookup {
  private final JoinTable table;
  private final List<JoinKey> keys;
  private final int[] keyColumnIndexes;
  private final GroupTable.KeyFinder finder;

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
    if (range != null && left.getColumn(keyColumnIndexes[0]) instanceof LongVector column) {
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
  public Vector getColumn(int columnIndex) {
    return table.getRows().columns().get(columnIndex);
  }
}
