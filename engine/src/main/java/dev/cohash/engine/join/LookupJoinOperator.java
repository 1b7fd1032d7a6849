package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.expression.Offsets;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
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

  /** The matching pairs. {@code leftRows} is undefined while every left row has one. */
  private final int[] leftRows = new int[CHUNK_SIZE];

  private final int[] rightRows = new int[CHUNK_SIZE];

  /** Holds the pairs that a condition accepts, and then the match of each left row. */
  private final int[] buffer;

  private boolean hasUnmatchedRows;

  public LookupJoinOperator(PlanNode.Join join, Operator left, RowLookup lookup) {
    this.left = left;
    this.lookup = lookup;
    type = join.type();
    leftColumnCount = join.left().getOutputs().size();
    condition = JoinCondition.isPresent(join) ? new JoinCondition(join) : null;
    rightColumns = new GatheredColumns(Layouts.getTypes(join.right().getOutputs()));
    boolean keepsUnmatchedRows = type == JoinType.LEFT || type == JoinType.ANTI;
    buffer = new int[condition != null || keepsUnmatchedRows ? CHUNK_SIZE : 0];
  }

  @Override
  public void openCursor() {
    lookup.openLookup();
    left.openCursor();
  }

  @Override
  public int nextChunk() {
    for (int rowCount = left.nextChunk(); rowCount > 0; rowCount = left.nextChunk()) {
      int outputCount = bindMatches(selectMatches(rowCount), rowCount);
      if (outputCount > 0) {
        return outputCount;
      }
    }
    return 0;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return columnIndex < leftColumnCount
        ? left.getColumn(columnIndex)
        : rightColumns.getColumn(columnIndex - leftColumnCount);
  }

  @Override
  public @Nullable Offsets findOffsets(int columnIndex) {
    return columnIndex < leftColumnCount
        ? left.findOffsets(columnIndex)
        : rightColumns.findOffsets(columnIndex - leftColumnCount);
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    left.retainRows(selection, rowCount);
    if (hasUnmatchedRows) {
      Chunks.gatherInts(buffer, selection, rowCount, buffer);
      rightColumns.bindOptionalRows(lookup, buffer, rowCount);
    } else if (type == JoinType.INNER || type == JoinType.LEFT) {
      Chunks.gatherInts(rightRows, selection, rowCount, rightRows);
      rightColumns.bindRows(lookup, rightRows, rowCount);
    }
  }

  private int selectMatches(int rowCount) {
    int matchCount = lookup.selectMatches(left, rowCount, leftRows, rightRows);
    if (condition == null) {
      return matchCount;
    }
    if (matchCount == rowCount) {
      Chunks.fillSequence(0, rowCount, leftRows);
    }
    int acceptedCount =
        condition.selectPairs(left, leftRows, lookup, rightRows, matchCount, buffer);
    Chunks.gatherInts(leftRows, buffer, acceptedCount, leftRows);
    Chunks.gatherInts(rightRows, buffer, acceptedCount, rightRows);
    return acceptedCount;
  }

  /** Shrinks the left chunk to the rows that the join outputs, and returns their count. */
  private int bindMatches(int matchCount, int rowCount) {
    hasUnmatchedRows = type == JoinType.LEFT && matchCount < rowCount;
    if (hasUnmatchedRows) {
      Chunks.scatterMatches(leftRows, rightRows, matchCount, rowCount, buffer);
      rightColumns.bindSparseRows(lookup, leftRows, rightRows, matchCount, rowCount);
      return rowCount;
    }
    int outputCount = type == JoinType.ANTI ? rowCount - matchCount : matchCount;
    if (outputCount > 0 && outputCount < rowCount) {
      if (type == JoinType.ANTI) {
        Chunks.scatterMatches(leftRows, rightRows, matchCount, rowCount, buffer);
        Chunks.selectUnmatchedRows(buffer, rowCount, leftRows);
      }
      left.retainRows(leftRows, outputCount);
    }
    rightColumns.bindRows(lookup, rightRows, outputCount);
    return outputCount;
  }
}
