package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.GatherSource;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.group.GroupTable;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.operator.Layouts;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Probes a {@link JoinTable} from one thread. A match is a group of the table. */
final class HashLookup implements RowLookup, GatherSource {
  private final JoinTable table;
  private final List<JoinKey> keys;
  private final int[] keyColumnIndexes;
  private final GroupTable.KeyFinder finder;
  private final @Nullable DictionaryIndex dictionaryIndex;
  private final boolean readsRightRows;
  private long gatheredRowCount;
  private long probeCount;
  private boolean expectsMisses;

  HashLookup(PlanNode.Join join, JoinTable table) {
    this.table = table;
    keys = join.keys();
    keyColumnIndexes =
        Layouts.getColumnIndexes(
            keys.stream().map(JoinKey::left).toList(), join.left().getOutputs());
    finder = table.createFinder();
    boolean hasTextKey = keys.size() == 1 && keys.getFirst().left().type().kind().isText();
    dictionaryIndex =
        hasTextKey && !keys.getFirst().nullsEqual() ? new DictionaryIndex(table, finder) : null;
    readsRightRows = LookupJoinOperator.readsRightRows(join);
  }

  JoinTable getTable() {
    return table;
  }

  @Override
  public void selectMatches(
      ColumnSource left, int rowCount, RowSelection leftRows, int[] rightRows) {
    Kernels.Bounds range = table.getConsecutiveKeys();
    if (range != null) {
      selectConsecutiveKeys(range, left, rowCount, leftRows, rightRows);
      return;
    }
    if (dictionaryIndex != null
        && dictionaryIndex.selectMatches(
            (TextVector) left.getColumn(keyColumnIndexes[0]), rowCount, leftRows, rightRows)) {
      return;
    }
    probeCount += rowCount;
    DenseKeyIndex index =
        probeCount > DenseKeyIndex.MIN_PROBE_COUNT ? table.findDenseIndex().orElse(null) : null;
    if (index == null) {
      leftRows.setPositions(
          rowCount, selectKeys(left, rowCount, leftRows.getPositionBuffer(), rightRows));
    } else {
      index.computeOffsets(left, keyColumnIndexes[0], rowCount, rightRows);
      boolean needsGroups = readsRightRows || !table.isUnique();
      if (index.exceedsCache() && (expectsMisses || !needsGroups)) {
        index.selectPresentKeys(rightRows, rowCount, leftRows);
        index.findGroups(rightRows, needsGroups ? leftRows.getRowCount() : 0);
      } else {
        index.findGroups(rightRows, rowCount);
        leftRows.selectMatches(rightRows, rowCount);
      }
      expectsMisses = 3 * leftRows.getRowCount() < 2 * rowCount;
    }
  }

  private int selectKeys(ColumnSource left, int rowCount, int[] leftRows, int[] rightRows) {
    int matchCount =
        finder.selectKeys(left.selectColumns(keyColumnIndexes), rowCount, leftRows, rightRows);
    for (int keyIndex = 0; keyIndex < keyColumnIndexes.length; keyIndex++) {
      if (!keys.get(keyIndex).nullsEqual() && table.mayHaveNulls(keyIndex)) {
        if (matchCount == rowCount) {
          Chunks.fillSequence(0, rowCount, leftRows);
        }
        matchCount =
            removeNullKeys(
                left.getColumn(keyColumnIndexes[keyIndex]), matchCount, leftRows, rightRows);
      }
    }
    return matchCount;
  }

  @Override
  public @Nullable NarrowColumn findNarrowColumn(int columnIndex, int rowCount) {
    gatheredRowCount += rowCount;
    // A narrow copy costs a pass over the table, which few probes do not repay.
    return gatheredRowCount > 4L * table.getRows().rowCount()
        ? table.findNarrowColumn(columnIndex).orElse(null)
        : null;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return table.getRows().columns().get(columnIndex);
  }

  private void selectConsecutiveKeys(
      Kernels.Bounds range,
      ColumnSource left,
      int rowCount,
      RowSelection leftRows,
      int[] rightRows) {
    if (Offsets.rebaseColumn(
        left, keyColumnIndexes[0], range.min(), range.max(), NO_ROW, rowCount, rightRows)) {
      leftRows.selectAll(rowCount);
    } else {
      leftRows.selectMatches(rightRows, rowCount);
    }
  }

  private static int removeNullKeys(Vector key, int matchCount, int[] leftRows, int[] rightRows) {
    int retainedCount = 0;
    for (int index = 0; index < matchCount; index++) {
      leftRows[retainedCount] = leftRows[index];
      rightRows[retainedCount] = rightRows[index];
      retainedCount += key.isNull(leftRows[index]) ? 0 : 1;
    }
    return retainedCount;
  }
}
