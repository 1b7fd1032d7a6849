package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.GatherSource;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds the right row whose period contains a left time, in a {@link RangeIndex} that is disjoint.
 */
final class PeriodLookup implements RowLookup, GatherSource {
  private final HashLookup keys;
  private final int timeColumnIndex;
  private final int[] starts = new int[CHUNK_SIZE];
  private final int[] ends = new int[CHUNK_SIZE];

  private PeriodLookup(HashLookup keys, int timeColumnIndex) {
    this.keys = keys;
    this.timeColumnIndex = timeColumnIndex;
  }

  /** Returns empty unless both bounds compare one temporal column, which the index does exactly. */
  static Optional<Operator> createJoin(PlanNode.Join join, Operator left, HashLookup keys) {
    RangeCondition lower = RangeCondition.findCondition(join, /* isLowerBound= */ true);
    RangeCondition upper = RangeCondition.findCondition(join, /* isLowerBound= */ false);
    if (lower == null
        || upper == null
        || !(lower.left() instanceof Variable time)
        || !time.type().kind().isTemporal()) {
      return Optional.empty();
    }
    List<Expression> residuals = Expressions.splitConjuncts(join.condition());
    residuals.removeAll(List.of(lower.conjunct(), upper.conjunct()));
    return Optional.of(
        new LookupJoinOperator(
            new PlanNode.Join(
                join.type(),
                join.left(),
                join.right(),
                join.keys(),
                Expressions.createAnd(residuals)),
            left,
            new PeriodLookup(keys, Layouts.getColumnIndex(time, join.left().getOutputs()))));
  }

  @Override
  public void selectMatches(
      ColumnSource left, int rowCount, RowSelection leftRows, int[] rightRows) {
    JoinTable table = keys.getTable();
    keys.selectMatches(left, rowCount, leftRows, rightRows);
    table.findPositions(leftRows, rightRows, starts, ends);
    requireNonNull(table.findRangeIndex())
        .findPeriods(
            (LongVector) left.getColumn(timeColumnIndex), rowCount, starts, ends, rightRows);
    leftRows.selectMatches(rightRows, rowCount);
    table.findRows(rightRows, leftRows.getRowCount());
  }

  @Override
  public @Nullable NarrowColumn findNarrowColumn(int columnIndex, int rowCount) {
    return keys.findNarrowColumn(columnIndex, rowCount);
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return keys.getColumn(columnIndex);
  }
}
