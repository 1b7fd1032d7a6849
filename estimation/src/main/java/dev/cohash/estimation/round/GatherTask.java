package dev.cohash.estimation.round;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.source.Source;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;

/** Builds the fragment of one {@link GatherExchange}, and interprets its result. */
public sealed interface GatherTask permits RowGather, GroupGather {
  /**
   * Returns the task of {@code site}.
   *
   * @param sampleSize the partition count of the planned sample, if this task may choose a part of
   *     it
   */
  static GatherTask createTask(
      GatherExchange site,
      NodePlan plan,
      QueryScope scope,
      RowSample rowSample,
      boolean hasCoarseBins,
      OptionalInt sampleSize) {
    return site.root() instanceof PlanNode.Aggregate aggregate
        ? new GroupGather(site, aggregate, plan, scope, GroupFilter.NONE, hasCoarseBins, sampleSize)
        : new RowGather(site, plan, scope, rowSample);
  }

  Fragment getFragment();

  /**
   * Returns the relation that replaces the site, as a function of the confidence that is asked for.
   *
   * @param mergedRows a leaf with the outputs of the fragment
   * @param replicatedQueries runs a plan over replicated tables, unless no node answers in time
   */
  Source interpretResult(
      FragmentResult result,
      PlanNode mergedRows,
      Function<PlanNode, Optional<Batch>> replicatedQueries);
}
