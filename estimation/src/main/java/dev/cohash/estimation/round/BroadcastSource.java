package dev.cohash.estimation.round;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.estimation.bounds.BoundedPlan;
import dev.cohash.estimation.bounds.BoundingContext;
import dev.cohash.estimation.bounds.Range;
import dev.cohash.estimation.bounds.Source;
import dev.cohash.estimation.bounds.UnseenMatches;
import java.util.Map;
import java.util.Optional;

/**
 * A broadcast relation as the nodes read it, from the fragment's input {@code inputIndex}.
 *
 * @param ranges the ranges of all broadcast variables of the fragment
 */
record BroadcastSource(
    BroadcastResult result, int inputIndex, Map<Expression, Range> ranges, QueryScope scope)
    implements Source {

  @Override
  public BoundedPlan boundRows(BoundingContext context) {
    BoundedPlan rows = result.getRows();
    return rows.dropSample().replaceNode(new PlanNode.Input(inputIndex, rows.node().getOutputs()));
  }

  @Override
  public Optional<UnseenMatches> describeMatches(PlanNode.Join join) {
    return result
        .findCompletePartitions()
        .filter(_ -> !result.getRows().isCertain())
        .map(_ -> new UnseenMatchAnalysis(join, result, ranges, scope).describeMatches());
  }

  /** Returns the most rows, at least 1, that the nodes' {@code join} counts for one left row. */
  double getMaxMatches(PlanNode.Join join) {
    BoundedPlan rows = result.getRows();
    Optional<UnseenMatches> unseen =
        rows.unseenRows().isEmpty() ? Optional.empty() : describeMatches(join);
    if (!rows.unseenRows().isEmpty() && unseen.isEmpty()) {
      return Double.POSITIVE_INFINITY;
    }
    long seenCount =
        result
            .measureGroups(
                join.keys().stream()
                    .map(JoinKey::right)
                    .filter(key -> !rows.isUncertain(key))
                    .toList())
            .maxRowCount();
    double count = Math.max(1, (double) seenCount);
    return switch (unseen.orElse(null)) {
      case UnseenMatches.WholeKeys keys -> Math.max(count, keys.maxMatchCount());
      case UnseenMatches.Scattered pairs -> count * pairs.matchWeight();
      case null -> count;
    };
  }
}
