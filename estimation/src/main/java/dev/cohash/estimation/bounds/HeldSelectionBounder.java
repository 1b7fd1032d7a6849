package dev.cohash.estimation.bounds;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.source.HeldGroups;
import dev.cohash.estimation.bounds.source.Source;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a Filter, a Sort or a Limit of {@link HeldGroups}. Their owners apply it to the point
 * estimates, and only the groups that pass, with the runners-up and the random sample, are bounded
 * one by one.
 */
final class HeldSelectionBounder {
  /** The groups after the last one of a limit that are tested for overtaking it. */
  private static final long RUNNER_UP_COUNT = 64;

  private final Function<PlanNode, @Nullable Source> sources;
  private final BoundingContext context;
  private final PlanNode site;
  private final HeldGroups groups;

  HeldSelectionBounder(
      Function<PlanNode, @Nullable Source> sources,
      BoundingContext context,
      PlanNode site,
      HeldGroups groups) {
    this.sources = sources;
    this.context = context;
    this.site = site;
    this.groups = groups;
  }

  /** Returns empty unless each row of {@code selection} comes from one of the groups. */
  Optional<BoundedPlan> boundSelection(PlanNode selection) {
    return createCandidatePlan(selection)
        .map(
            candidates -> {
              // The sample shows the ordinary groups, and whether those could be selected too.
              Batch rows = groups.addSample(candidates, context);
              if (context.measuresSelection()) {
                context.recordSelection(
                    rows.rowCount(), (long) (groups.sample().rowCount() / groups.sampledShare()));
              }
              Source subset =
                  subsetContext ->
                      scaleUnseenGroups(groups.subsets().apply(rows).boundRows(subsetContext));
              BoundedPlan result =
                  new PlanBounder(context, node -> node.equals(site) ? subset : sources.apply(node))
                      .boundPlan(selection);
              // The groups that were left out may belong in the result, with any values.
              double maxCount =
                  selection instanceof PlanNode.Limit limit
                      ? requireNonNull(limit.count())
                      : Double.POSITIVE_INFINITY;
              return result.addUnseenRows(
                  new UnseenRows(Map.of(), UnseenRows.Frequency.createLimited(maxCount), null));
            });
  }

  private Optional<PlanNode> createCandidatePlan(PlanNode selection) {
    if (selection instanceof PlanNode.Limit(PlanNode input, long offset, Long count)
        && count != null) {
      return readEstimates(input)
          .map(
              rows ->
                  new PlanNode.Limit(
                      rows,
                      0,
                      LongMath.saturatedAdd(
                          LongMath.saturatedAdd(offset, count), RUNNER_UP_COUNT)));
    }
    if (selection instanceof PlanNode.Sort && groups.listsSortedPrefix()) {
      return readEstimates(selection)
          .map(rows -> new PlanNode.Limit(rows, 0, RUNNER_UP_COUNT + groups.sample().rowCount()));
    }
    if (selection instanceof PlanNode.Filter(PlanNode.Window window, Expression predicate)) {
      RankLimit limit = RankLimit.findLimit(window, Expressions.splitConjuncts(predicate));
      return limit == null
          ? Optional.empty()
          : readEstimates(window.input())
              .map(
                  rows ->
                      new RankLimit(
                              limit.function(),
                              LongMath.saturatedAdd(limit.maxRank(), RUNNER_UP_COUNT))
                          .filterRows(rows, window, context::createVariable));
    }
    return selection instanceof PlanNode.Filter ? readEstimates(selection) : Optional.empty();
  }

  /** Returns {@code node} over the point estimates, with the merged columns of each row's group. */
  private Optional<PlanNode> readEstimates(PlanNode node) {
    if (node.equals(site)) {
      return Optional.of(groups.estimates());
    }
    if (!readsSite(node)) {
      return Optional.of(new PlanBounder(context, sources).boundPlan(node))
          .filter(BoundedPlan::isCertain)
          .map(BoundedPlan::node);
    }
    boolean isRowWise =
        switch (node) {
          case PlanNode.Filter _, PlanNode.Project _, PlanNode.Sort _ -> true;
          case PlanNode.Join join ->
              readsSite(join.right())
                  ? join.type() == JoinType.INNER && !readsSite(join.left())
                  : join.type() != JoinType.FULL;
          default -> false;
        };
    List<PlanNode> inputs =
        isRowWise
            ? node.getInputs().stream().flatMap(input -> readEstimates(input).stream()).toList()
            : List.of();
    if (inputs.size() < node.getInputs().size()) {
      return Optional.empty();
    }
    return Optional.of(groups.adaptOperator(node.replaceInputs(inputs)));
  }

  private boolean readsSite(PlanNode node) {
    return Plans.containsMatch(node, site::equals);
  }

  /** The number of unseen groups was estimated from the rare groups of the sample alone. */
  private BoundedPlan scaleUnseenGroups(BoundedPlan rows) {
    return rows.replaceUnseenRows(
        rows.unseenRows().stream()
            .map(
                unseen ->
                    unseen.replaceFrequency(
                        unseen.frequency().scaleCount(1 / groups.sampledShare())))
            .toList());
  }
}
