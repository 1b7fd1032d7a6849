package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.column.StoredRows;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.storage.table.ValueBounds;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A join, other than FULL, in which a left row has at most one match. It filters the left chunk in
 * place, so left columns stay undecoded, and gathers right columns on demand.
 */
public final class LookupJoinOperator implements Operator {
  private final JoinType type;
  private final Operator left;
  private final int leftColumnCount;
  private final RowLookup lookup;
  private final @Nullable JoinCondition condition;
  private final GatheredColumns rightColumns;
  private final boolean keepsUnmatchedRows;

  /** By output: the left column with the same values, or -1. */
  private final int[] leftColumnIndexes;

  /** The columns of the only key of an inner join in its left input and in its right one, or -1. */
  private final int leftKeyIndex;

  private final int rightKeyIndex;
  private final boolean hasTextKey;

  /** The matching pairs. */
  private final RowSelection leftRows = new RowSelection();

  private final int[] rightRows = new int[CHUNK_SIZE];

  /** Holds the pairs that a condition accepts, and then the match of each left row. */
  private final int[] buffer;

  private boolean hasUnmatchedRows;

  public LookupJoinOperator(PlanNode.Join join, Operator left, RowLookup lookup) {
    this.left = left;
    this.lookup = lookup;
    type = join.type();
    leftColumnCount = join.left().getOutputs().size();
    leftColumnIndexes = findLeftColumns(join);
    JoinKey key = type == JoinType.INNER && join.keys().size() == 1 ? join.keys().getFirst() : null;
    leftKeyIndex = key == null ? -1 : join.left().getOutputs().indexOf(key.left());
    rightKeyIndex = key == null ? -1 : join.right().getOutputs().indexOf(key.right());
    hasTextKey = key != null && key.left().type().kind().isText();
    condition = JoinCondition.isPresent(join) ? new JoinCondition(join) : null;
    rightColumns = new GatheredColumns(Layouts.getTypes(join.right().getOutputs()));
    keepsUnmatchedRows = type == JoinType.LEFT || type == JoinType.ANTI;
    buffer = new int[keepsUnmatchedRows ? CHUNK_SIZE : 0];
  }

  /** Returns whether this operator reads the matches that the lookup of {@code join} writes. */
  static boolean readsRightRows(PlanNode.Join join) {
    return Arrays.stream(findLeftColumns(join)).anyMatch(index -> index < 0);
  }

  /** Where every row has a match, an integer key on the right repeats the one on the left. */
  private static int[] findLeftColumns(PlanNode.Join join) {
    List<Variable> leftLayout = join.left().getOutputs();
    List<Variable> rightLayout = join.right().getOutputs();
    int[] indexes = new int[leftLayout.size() + rightLayout.size()];
    Arrays.setAll(indexes, index -> index < leftLayout.size() ? index : -1);
    for (JoinKey key : join.keys()) {
      if ((join.type() == JoinType.INNER || join.type() == JoinType.SEMI)
          && key.left().type().kind().isInteger()
          && key.right().type().kind().isInteger()) {
        indexes[leftLayout.size() + Layouts.getColumnIndex(key.right(), rightLayout)] =
            Layouts.getColumnIndex(key.left(), leftLayout);
      }
    }
    return indexes;
  }

  @Override
  public void openCursor() {
    lookup.openLookup();
    left.openCursor();
  }

  @Override
  public int nextChunk() {
    for (int rowCount = left.nextChunk(); rowCount > 0; rowCount = left.nextChunk()) {
      lookup.selectMatches(left, rowCount, leftRows, rightRows);
      int outputCount = keepsUnmatchedRows ? bindOptionalMatches(rowCount) : bindMatches();
      if (outputCount > 0) {
        return outputCount;
      }
    }
    return 0;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    if (columnIndex == leftKeyIndex && hasTextKey && lookup.encodesTextKeys()) {
      return rightColumns.getColumn(rightKeyIndex);
    }
    return leftColumnIndexes[columnIndex] >= 0
        ? left.getColumn(leftColumnIndexes[columnIndex])
        : rightColumns.getColumn(columnIndex - leftColumnCount);
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    return leftColumnIndexes[columnIndex] >= 0
        ? left.findOffsets(leftColumnIndexes[columnIndex])
        : rightColumns.findOffsets(columnIndex - leftColumnCount);
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    left.retainRows(selection, rowCount);
    if (hasUnmatchedRows) {
      Chunks.gatherInts(rightColumns.getOptionalRows(), selection, rowCount, buffer);
      rightColumns.bindOptionalRows(lookup, buffer, rowCount);
    } else if (type == JoinType.INNER || type == JoinType.LEFT) {
      Chunks.gatherInts(rightRows, selection, rowCount, rightRows);
      rightColumns.bindRows(lookup, rightRows, rowCount);
    }
  }

  @Override
  public void retainRows(RowSelection rows) {
    if (hasUnmatchedRows) {
      retainRows(rows.getPositions(), rows.getRowCount());
      return;
    }
    left.retainRows(rows);
    if (type == JoinType.INNER || type == JoinType.LEFT) {
      rows.compactInts(rightRows, rightRows);
      rightColumns.bindRows(lookup, rightRows, rows.getRowCount());
    }
  }

  @Override
  public @Nullable Codes findCodes(int columnIndex) {
    boolean isKey =
        leftKeyIndex >= 0
            && (columnIndex == leftKeyIndex || columnIndex == leftColumnCount + rightKeyIndex);
    long[] sparseKeys = isKey ? lookup.findSparseKeys() : null;
    if (sparseKeys != null) {
      return new Codes(rightRows, sparseKeys);
    }
    return leftColumnIndexes[columnIndex] >= 0
        ? left.findCodes(leftColumnIndexes[columnIndex])
        : rightColumns.findCodes(columnIndex - leftColumnCount);
  }

  @Override
  public @Nullable ValueBounds findBounds(int columnIndex) {
    return columnIndex < leftColumnCount ? left.findBounds(columnIndex) : null;
  }

  @Override
  public @Nullable StoredRows findStoredRows(int columnIndex) {
    return leftColumnIndexes[columnIndex] >= 0
        ? left.findStoredRows(leftColumnIndexes[columnIndex])
        : null;
  }

  /** Shrinks the left chunk to the rows that have a match, and returns their count. */
  private int bindMatches() {
    int matchCount = leftRows.getRowCount();
    if (matchCount == 0) {
      return 0;
    }
    if (!leftRows.isWhole()) {
      left.retainRows(leftRows);
    }
    rightColumns.bindRows(lookup, rightRows, matchCount);
    if (condition == null) {
      return matchCount;
    }
    RowSelection accepted = condition.selectJoinedRows(this, matchCount);
    if (accepted.getRowCount() > 0 && !accepted.isWhole()) {
      retainRows(accepted);
    }
    return accepted.getRowCount();
  }

  /** Binds the output of a LEFT or ANTI join, and returns its row count. */
  private int bindOptionalMatches(int rowCount) {
    int[] positions = leftRows.getPositions();
    int matchCount = leftRows.getRowCount();
    if (condition != null) {
      matchCount = condition.selectPairs(left, positions, lookup, rightRows, matchCount, buffer);
      Chunks.gatherInts(positions, buffer, matchCount, positions);
      Chunks.gatherInts(rightRows, buffer, matchCount, rightRows);
    }
    hasUnmatchedRows = type == JoinType.LEFT && matchCount < rowCount;
    if (hasUnmatchedRows) {
      rightColumns.bindSparseRows(lookup, positions, rightRows, matchCount, rowCount);
    } else if (type == JoinType.LEFT) {
      rightColumns.bindRows(lookup, rightRows, rowCount);
    } else if (matchCount > 0 && matchCount < rowCount) {
      Chunks.scatterMatches(positions, rightRows, matchCount, rowCount, buffer);
      left.retainRows(positions, Chunks.selectUnmatchedRows(buffer, rowCount, positions));
    }
    return type == JoinType.ANTI ? rowCount - matchCount : rowCount;
  }
}
