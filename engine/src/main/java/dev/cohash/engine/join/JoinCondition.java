package dev.cohash.engine.join;

import com.google.common.collect.ImmutableList;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.GatheredColumns;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.expression.ExpressionCompiler;
import dev.cohash.engine.expression.RowPredicate;
import dev.cohash.engine.operator.Layouts;
import java.util.List;

/** Evaluates the part of a join condition that is not a key, on pairs of rows. */
final class JoinCondition {
  private final RowPredicate predicate;
  private final GatheredColumns leftColumns;
  private final GatheredColumns rightColumns;
  private final ColumnSource pairColumns;
  private final RowSelection acceptedPairs = new RowSelection();

  JoinCondition(PlanNode.Join join) {
    List<Variable> leftLayout = join.left().getOutputs();
    List<Variable> rightLayout = join.right().getOutputs();
    predicate =
        ExpressionCompiler.compilePredicate(
            join.condition(),
            ImmutableList.<Variable>builder().addAll(leftLayout).addAll(rightLayout).build());
    leftColumns = new GatheredColumns(Layouts.getTypes(leftLayout));
    rightColumns = new GatheredColumns(Layouts.getTypes(rightLayout));
    pairColumns =
        columnIndex ->
            columnIndex < leftLayout.size()
                ? leftColumns.getColumn(columnIndex)
                : rightColumns.getColumn(columnIndex - leftLayout.size());
  }

  static boolean isPresent(PlanNode.Join join) {
    return !join.condition().equals(Literal.TRUE);
  }

  /** Selects the pairs {@code (leftRows[i], rightRows[i])} that match; returns their count. */
  int selectPairs(
      ColumnSource left,
      int[] leftRows,
      ColumnSource right,
      int[] rightRows,
      int pairCount,
      int[] selection) {
    if (pairCount == 0) {
      return 0;
    }
    leftColumns.bindRows(left, leftRows, pairCount);
    rightColumns.bindRows(right, rightRows, pairCount);
    predicate.selectRows(pairColumns, pairCount, acceptedPairs);
    System.arraycopy(acceptedPairs.getPositions(), 0, selection, 0, acceptedPairs.getRowCount());
    return acceptedPairs.getRowCount();
  }

  /** Returns the matching ones of {@code pairs}, which has the left and then the right columns. */
  RowSelection selectJoinedRows(ColumnSource pairs, int pairCount) {
    predicate.selectRows(pairs, pairCount, acceptedPairs);
    return acceptedPairs;
  }
}
