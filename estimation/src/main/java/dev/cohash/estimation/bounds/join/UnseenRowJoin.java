package dev.cohash.estimation.bounds.join;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.RangeEvaluator;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the unseen rows of a Join from those of its inputs. */
record UnseenRowJoin(
    PlanNode.Join join, BoundedPlan left, BoundedPlan right, BoundingContext context) {

  List<UnseenRows> joinUnseenRows(boolean isRightUnique) {
    List<UnseenRows> joined = new ArrayList<>();
    JoinType type = join.type();
    boolean filtersLeft = type == JoinType.SEMI || type == JoinType.ANTI;
    if (!left.unseenRows().isEmpty()) {
      Map<Expression, Range> rightRanges = measureRanges(right, join.right());
      for (UnseenRows rows : left.unseenRows()) {
        UnseenRows named =
            new UnseenRows(rows.ranges(), rows.frequency(), joinNames(rows.names(), right, false));
        addJoinedRows(joined, named.addRanges(rightRanges), isRightUnique || filtersLeft);
      }
    }
    // On the nodes, and in the other joins, the left rows themselves allow for unseen right rows.
    boolean addsRightRows =
        switch (type) {
          case INNER, SEMI -> context.canExecute();
          case LEFT -> context.canExecute() && !isRightUnique;
          case FULL -> true;
          case ANTI -> false;
        };
    if (addsRightRows && !right.unseenRows().isEmpty()) {
      Map<Expression, Range> leftRanges = measureRanges(left, join.left());
      boolean isLeftUnique =
          context.isUnique(join.left(), join.keys().stream().map(JoinKey::left).toList());
      for (UnseenRows rows : right.unseenRows()) {
        UnseenRows.Frequency frequency =
            filtersLeft ? rows.frequency().dropSample() : rows.frequency();
        UnseenRows named =
            new UnseenRows(rows.ranges(), frequency, joinNames(rows.names(), left, true));
        addJoinedRows(joined, named.addRanges(leftRanges), isLeftUnique);
      }
    }
    if (type == JoinType.FULL
        && (left.isUncertain(join.condition()) || right.isUncertain(join.condition()))) {
      joined.add(UnseenRows.UNKNOWN);
    }
    return joined;
  }

  private Map<Expression, Range> measureRanges(BoundedPlan side, PlanNode logicalSide) {
    return context.canExecute()
        ? RangeEvaluator.measureRanges(side, logicalSide.getOutputs(), context)
        : Map.of();
  }

  private void addJoinedRows(List<UnseenRows> joined, UnseenRows rows, boolean matchesOneRow) {
    UnseenRows multiplied =
        matchesOneRow ? rows : rows.replaceFrequency(rows.frequency().repeatRows());
    if (join.type() != JoinType.INNER && join.type() != JoinType.SEMI) {
      joined.add(multiplied);
      return;
    }
    List<Expression> conjuncts = new ArrayList<>(List.of(join.condition()));
    join.keys().stream()
        .filter(key -> !key.nullsEqual())
        .forEach(key -> conjuncts.add(isEqual(key.left(), key.right())));
    multiplied.applyFilter(createAnd(conjuncts)).ifPresent(joined::add);
  }

  /** Returns the names of the candidates with the columns of {@code other}, if that is certain. */
  private @Nullable PlanNode joinNames(
      @Nullable PlanNode names, BoundedPlan other, boolean areRightRows) {
    if (names == null) {
      return null;
    }
    List<JoinKey> keys =
        join.keys().stream()
            .map(key -> areRightRows ? new JoinKey(key.right(), key.left(), key.nullsEqual()) : key)
            .toList();
    boolean canJoin =
        other.isCertain()
            && !keys.isEmpty()
            && keys.stream().allMatch(key -> names.getOutputs().contains(key.left()));
    if (!canJoin) {
      return areRightRows && join.type() == JoinType.SEMI ? null : names;
    }
    JoinType type =
        join.type() == JoinType.INNER || join.type() == JoinType.SEMI
            ? JoinType.INNER
            : JoinType.LEFT;
    return join.type() == JoinType.ANTI
        ? names
        : new PlanNode.Join(type, names, other.node(), keys, Literal.TRUE);
  }
}
