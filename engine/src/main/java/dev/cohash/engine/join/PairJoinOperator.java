package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.kernel.Kernels;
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
  private final RowSelection matchedRows = new RowSelection();
  private final JoinTable table;
  private final @Nullable JoinCondition condition;
  private final RangeIndex.Probe rangeProbe;
  private final ExecutionLimits limits;
  private final GatheredColumns leftColumns;
  private final GatheredColumns rightColumns;
  private final int[] leftRows = new int[CHUNK_SIZE];
  private final int[] rightRows = new int[CHUNK_SIZE];
  private final int[] selection = new int[CHUNK_SIZE];

  /**
   * Left rows, and the positions in the table of the right rows that remain to be paired with each.
   */
  private final int[] pendingRows = new int[CHUNK_SIZE];

  private final int[] pendingStarts = new int[CHUNK_SIZE];

  private final int[] pendingEnds = new int[CHUNK_SIZE];

  /** By left row: -1 until it has a match, and then 0. */
  private final int[] unmatchedMasks = new int[CHUNK_SIZE];

  private boolean[] isRightMatched = {};
  private State state = State.FINISHED;
  private int leftRowCount;
  private int pendingCount;
  private int nextPending;
  private int pairsPerRow;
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
      Checkpoints.passCheckpoint();
      if (state == State.NEEDS_LEFT_CHUNK) {
        readLeftChunk();
      } else if (state == State.HAS_UNMATCHED_RIGHT_ROWS) {
        rowCount = listUnmatchedRightRows();
      } else if (nextPending < pendingCount) {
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
    if (leftRowCount == 0) {
      state = type == JoinType.FULL ? State.HAS_UNMATCHED_RIGHT_ROWS : State.FINISHED;
      return;
    }
    lookup.selectMatches(left, leftRowCount, matchedRows, rightRows);
    table.findPositions(matchedRows, rightRows, pendingStarts, pendingEnds);
    RangeIndex rangeIndex = table.findRangeIndex();
    if (rangeIndex != null) {
      rangeProbe.narrowRanges(rangeIndex, left, leftRowCount, pendingStarts, pendingEnds);
    }
    Arrays.fill(unmatchedMasks, 0, leftRowCount, -1);
    Chunks.fillSequence(0, leftRowCount, pendingRows);
    pendingCount = leftRowCount;
    nextPending = 0;
    pairsPerRow = 1;
    retainPendingRows();
    state = State.HAS_PAIRS;
  }

  /** Tests up to a chunk of further pairs, and returns how many of them are output. */
  private int listMatchingPairs() {
    int pairCount = outputsPairs() ? listAllPairs() : listUndecidedPairs();
    table.findRows(rightRows, pairCount);
    if (condition != null) {
      pairCount = condition.selectPairs(left, leftRows, lookup, rightRows, pairCount, selection);
      retainPairs(selection, pairCount);
    }
    for (int pair = 0; type != JoinType.INNER && pair < pairCount; pair++) {
      unmatchedMasks[leftRows[pair]] = 0;
      if (type == JoinType.FULL) {
        isRightMatched[rightRows[pair]] = true;
      }
    }
    return outputsPairs() ? pairCount : 0;
  }

  /**
   * Lists the next pairs in order. It writes how each left row's first pair differs from the pair
   * before, and then sums that, since a loop per left row would mispredict its end.
   */
  private int listAllPairs() {
    int[] rows = leftRows;
    int[] positions = rightRows;
    Arrays.fill(rows, 0);
    Arrays.fill(positions, 1);
    int pairCount = 0;
    int previousRow = 0;
    int previousPosition = 0;
    int index = nextPending;
    for (; index < pendingCount && pairCount < CHUNK_SIZE; index++) {
      int start = pendingStarts[index];
      int count = Math.min(pendingEnds[index] - start, CHUNK_SIZE - pairCount);
      rows[pairCount] = pendingRows[index] - previousRow;
      positions[pairCount] = start - previousPosition;
      previousRow = pendingRows[index];
      previousPosition = start + count - 1;
      pairCount += count;
    }
    pendingStarts[index - 1] = previousPosition + 1;
    nextPending = pendingStarts[index - 1] < pendingEnds[index - 1] ? index - 1 : index;
    for (int pair = 0, row = 0, position = 0; pair < pairCount; pair++) {
      row += rows[pair];
      position += positions[pair];
      rows[pair] = row;
      positions[pair] = position;
    }
    return pairCount;
  }

  /** Lists equally many pairs of each left row without a match, since the first often decides. */
  private int listUndecidedPairs() {
    retainPendingRows();
    int maxCount = Math.min(pairsPerRow, CHUNK_SIZE / Math.max(1, pendingCount));
    pairsPerRow = 2 * maxCount;
    int pairCount = 0;
    for (int index = 0; index < pendingCount; index++) {
      int start = pendingStarts[index];
      int end = start + Math.min(pendingEnds[index] - start, maxCount);
      for (int position = start; position < end; position++) {
        leftRows[pairCount] = pendingRows[index];
        rightRows[pairCount++] = position;
      }
      pendingStarts[index] = end;
    }
    return pairCount;
  }

  /** Keeps the pending rows that have further pairs, and no match yet. */
  private void retainPendingRows() {
    int count = 0;
    for (int index = 0; index < pendingCount; index++) {
      int row = pendingRows[index];
      int start = pendingStarts[index];
      int end = pendingEnds[index];
      pendingRows[count] = row;
      pendingStarts[count] = start;
      pendingEnds[count] = end;
      count += ((start - end) & unmatchedMasks[row]) >>> 31;
    }
    pendingCount = count;
  }

  /** Lists the left rows that are output without a right row, and returns their count. */
  private int finishLeftChunk() {
    state = State.NEEDS_LEFT_CHUNK;
    if (type == JoinType.INNER) {
      return 0;
    }
    int rowCount =
        type == JoinType.SEMI
            ? Kernels.getCurrent().compactMatches(unmatchedMasks, leftRowCount, leftRows)
            : Chunks.selectUnmatchedRows(unmatchedMasks, leftRowCount, leftRows);
    Arrays.fill(rightRows, 0, rowCount, NO_ROW);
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
