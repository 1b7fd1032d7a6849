package dev.cohash.estimation.bounds.window;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The rows of each window partition that a query tells from the others: those whose {@code rank} is
 * at most {@code rowLimit}.
 */
record FirstRows(WindowCall rank, long rowLimit) {
  static Optional<FirstRows> findFirstRows(PlanNode query, PlanNode.Window window) {
    List<Variable> ranks = RankComparisons.listRanks(window);
    return window.calls().stream()
        .filter(call -> ranks.contains(call.output()))
        .flatMap(
            call ->
                findRowLimit(query, window, call.output()).stream()
                    .mapToObj(limit -> new FirstRows(call, limit)))
        .filter(rows -> rows.rowLimit > 0)
        .min(Comparator.comparingLong(FirstRows::rowLimit));
  }

  private static OptionalLong findRowLimit(PlanNode query, PlanNode.Window window, Variable rank) {
    OptionalLong filterLimit = RankComparisons.findRankLimit(query, window, rank);
    double maxRank = RankComparisons.findMaxComparedRank(query, rank);
    return filterLimit.isPresent() || Double.isInfinite(maxRank)
        ? filterLimit
        : OptionalLong.of((long) maxRank);
  }
}
