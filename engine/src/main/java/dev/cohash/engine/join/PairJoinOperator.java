package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A hash join of any type, which enumerates the pairs of rows with equal keys. Without keys it is a
 * nested-loop join, unless a {@link RangeIndex} applies.
 */
final class PairJoinOperator implements Operator {
  private enum State {
    NEEDS_LEFT_CHUNK,
    HAS_PAIRS,
    HAS_UNMATCHED_RIGHT_ROWS,
    FINISHED
  }

  private final JoinType type;
  private final Operator left;
  private final int leftColumnCount;
  private final HashLookup lookup;
  private final JoinTable table;
  private final @Nullable JoinCondition condition;
  private final RangeIndex.Probe rangeProbe;
  private final ExecutionLimits limits;
  private final GatheredColumns leftColumns;
  private final GatheredColumns rightColumns;
  private final int[] leftRows = new int[CHUNK_SIZE];
  private final int[] rightRows = new int[CHUNK_SIZE];
  private final int[] selection = new int[CHUNK_SIZE];

  /** By left row: the positions in the table of the right rows that remain to be paired with it. */
  private final int[] pendingStarts = new int[CHUNK_SIZE];

  private final int[] pendingEnds = new int[CHUNK_SIZE];

  private final boolean[] isLeftMatched = new boolean[CHUNK_SIZE];
  private boolean[] isRightMatched = {};
  private State state = State.FINISHED;
  private int leftRowCount;
  private int leftRow;
  private int rightRow;

  PairJoinOperator(PlanNode.Join join, Operator left, HashLookup lookup, ExecutionLimits limits) {
    this.left = left;
    this.lookup = lookup;
    this.limits = limits;
    type = join.type();
    rangeProbe = new RangeIndex.Probe(join);
    table = lookup.getTable();
    leftColumnCount = join.left().getOutputs().size();
    condition = JoinCondition.isPresent(join) ? new JoinCondition(join) : null;
    leftColumns = new GatheredColumns(Layouts.getTypes(join.left().getOutputs()));
    rightColumns = new GatheredColumns(Layouts.getTypes(join.right().getOutputs()));
  }

  @Override
  public void openCursor() {
    left.openCursor();
    state = State.NEEDS_LEFT_CHUNK;
    rightRow = 0;
    if (type == JoinType.FULL) {
      isRightMatched = limits.growArray(isRightMatched, table.getRows().rowCount());
      Arrays.fill(isRightMatched, 0, table.getRows().rowCount(), false);
    }
  }

  @Override
  public int nextChunk() {
    int rowCount = 0;
    while (rowCount == 0 && state != State.FINISHED) {
      limits.checkCancellation();
      if (state == State.NEEDS_LEFT_CHUNK) {
        readLeftChunk();
      } else if (state == State.HAS_UNMATCHED_RIGHT_ROWS) {
        rowCount = listUnmatchedRightRows();
      } else if (leftRow < leftRowCount) {
        rowCount = listMatchingPairs();
      } else {
        rowCount = finishLeftChunk();
      }
    }
    bindColumns(rowCount);
    return rowCount;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return columnIndex < leftColumnCount
        ? leftColumns.getColumn(columnIndex)
        : rightColumns.getColumn(columnIndex - leftColumnCount);
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    retainPairs(selection, rowCount);
    bindColumns(rowCount);
  }

  private boolean outputsPairs() {
    return type != JoinType.SEMI && type != JoinType.ANTI;
  }

  private void retainPairs(int[] selection, int pairCount) {
    Chunks.gatherInts(leftRows, selection, pairCount, leftRows);
    Chunks.gatherInts(rightRows, selection, pairCount, rightRows);
  }

  private void bindColumns(int rowCount) {
    leftColumns.bindOptionalRows(left, leftRows, rowCount);
    rightColumns.bindOptionalRows(lookup, rightRows, rowCount);
  }

  private void readLeftChunk() {
    leftRowCount = left.nextChunk();
    leftRow = 0;
    if (leftRowCount == 0) {
      state = type == JoinType.FULL ? State.HAS_UNMATCHED_RIGHT_ROWS : State.FINISHED;
      return;
    }
    int matchCount = lookup.selectMatches(left, leftRowCount, leftRows, rightRows);
    Chunks.scatterMatches(leftRows, rightRows, matchCount, leftRowCount, pendingStarts);
    for (int row = 0; row < leftRowCount; row++) {
      int group = pendingStarts[row];
      pendingStarts[row] = table.getGroupStart(Math.max(group, 0));
      pendingEnds[row] = table.getGroupStart(group + 1);
    }
    RangeIndex rangeIndex = table.findRangeIndex();
    if (rangeIndex != null) {
      rangeProbe.narrowRanges(rangeIndex, left, leftRowCount, pendingStarts, pendingEnds);
    }
    Arrays.fill(isLeftMatched, 0, leftRowCount, false);
    state = State.HAS_PAIRS;
  }

  /** Tests up to a chunk of further pairs, and returns how many of them are output. */
  private int listMatchingPairs() {
    int pairCount = 0;
    while (pairCount < CHUNK_SIZE && leftRow < leftRowCount) {
      int start = pendingStarts[leftRow];
      boolean isDecided = isLeftMatched[leftRow] && !outputsPairs();
      int end =
          isDecided
              ? start
              : Math.min(pendingEnds[leftRow] - start, CHUNK_SIZE - pairCount) + start;
      for (int position = start; position < end; position++) {
        leftRows[pairCount] = leftRow;
        rightRows[pairCount++] = table.getRow(position);
      }
      pendingStarts[leftRow] = end;
      leftRow += isDecided || end == pendingEnds[leftRow] ? 1 : 0;
    }
    if (condition != null) {
      pairCount = condition.selectPairs(left, leftRows, lookup, rightRows, pairCount, selection);
      retainPairs(selection, pairCount);
    }
    for (int pair = 0; type != JoinType.INNER && pair < pairCount; pair++) {
      isLeftMatched[leftRows[pair]] = true;
      if (type == JoinType.FULL) {
        isRightMatched[rightRows[pair]] = true;
      }
    }
    return outputsPairs() ? pairCount : 0;
  }

  /** Lists the left rows that are output without a right row, and returns their count. */
  private int finishLeftChunk() {
    state = State.NEEDS_LEFT_CHUNK;
    int rowCount = 0;
    for (int row = 0; type != JoinType.INNER && row < leftRowCount; row++) {
      if (isLeftMatched[row] == (type == JoinType.SEMI)) {
        leftRows[rowCount] = row;
        rightRows[rowCount++] = NO_ROW;
      }
    }
    return rowCount;
  }

  private int listUnmatchedRightRows() {
    int rowCount = 0;
    for (; rowCount < CHUNK_SIZE && rightRow < table.getRows().rowCount(); rightRow++) {
      if (!isRightMatched[rightRow]) {
        leftRows[rowCount] = NO_ROW;
        rightRows[rowCount++] = rightRow;
      }
    }
    if (rowCount == 0) {
      state = State.FINISHED;
    }
    return rowCount;
  }
}
