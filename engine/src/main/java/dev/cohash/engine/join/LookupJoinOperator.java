package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.Arrays;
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
  private final int[] matches = new int[CHUNK_SIZE];
  private final int[] selection = new int[CHUNK_SIZE];
  private final int[] candidateLeftRows;
  private final int[] candidateRightRows;

  public LookupJoinOperator(PlanNode.Join join, Operator left, RowLookup lookup) {
    this.left = left;
    this.lookup = lookup;
    type = join.type();
    leftColumnCount = join.left().getOutputs().size();
    condition = JoinCondition.isPresent(join) ? new JoinCondition(join) : null;
    rightColumns = new GatheredColumns(Layouts.getTypes(join.right().getOutputs()));
    candidateLeftRows = new int[condition == null ? 0 : CHUNK_SIZE];
    candidateRightRows = new int[candidateLeftRows.length];
  }

  @Override
  public void openCursor() {
    lookup.openLookup();
    left.openCursor();
  }

  @Override
  public int nextChunk() {

    for (int rowCount = left.nextChunk(); rowCount > 0; rowCount = left.nextChunk()) {
      if (!lookup.findMatches(left, rowCount, matches)) {
        if (requiresMatch()) {
          continue;
        }
        Arrays.fill(matches, 0, rowCount, Chunks.NO_ROW);
      }
      if (condition != null) {
        rejectMatches(condition, rowCount);
      }
      int selectedCount =
          type == JoinType.LEFT
              ? rowCount
              : requiresMatch()
                  ? Chunks.selectMatchedRows(matches, rowCount, selection)
                  : Chunks.selectUnmatchedRows(matches, rowCount, selection);
      if (selectedCount == rowCount) {
        bindRightColumns(rowCount);
        return rowCount;
      }
      if (selectedCount > 0) {
        retainRows(selection, selectedCount);
        return selectedCount;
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
  public void retainRows(int[] selection, int rowCount) {
    left.retainRows(selection, rowCount);
    if (type == JoinType.INNER || type == JoinType.LEFT) {
      Chunks.gatherInts(matches, selection, rowCount, matches);
      bindRightColumns(rowCount);
    }
  }

  private boolean requiresMatch() {
    return type == JoinType.INNER || type == JoinType.SEMI;
  }

  private void bindRightColumns(int rowCount) {
    if (type == JoinType.LEFT) {
      rightColumns.bindOptionalRows(lookup, matches, rowCount);
    } else {
      rightColumns.bindRows(lookup, matches, rowCount);
    }
  }

  private void rejectMatches(JoinCondition condition, int rowCount) {
    int candidateCount = Chunks.selectMatchedRows(matches, rowCount, candidateLeftRows);
    Chunks.gatherInts(matches, candidateLeftRows, candidateCount, candidateRightRows);
    int acceptedCount =
        condition.selectPairs(
            left, candidateLeftRows, lookup, candidateRightRows, candidateCount, selection);
    Arrays.fill(matches, 0, rowCount, Chunks.NO_ROW);
    for (int index = 0; index < acceptedCount; index++) {
      matches[candidateLeftRows[selection[index]]] = candidateRightRows[selection[index]];
    }
  }
}
