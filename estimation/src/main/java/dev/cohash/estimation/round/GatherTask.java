package dev.cohash.estimation.round;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.query.FragmentResult;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.Source;
import java.util.Optional;
import java.util.function.Function;

/** Builds the fragment of one {@link GatherSite}, and interprets its result. */
sealed interface GatherTask permits RowGather, GroupGather {
  static GatherTask createTask(
      GatherSite site, NodePlan plan, QueryScope scope, RowSample rowSample) {
    return site.root() instanceof PlanNode.Aggregate aggregate
        ? new GroupGather(site, aggregate, plan, scope)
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

  /** The same, given only the merged rows with one in {@code divisor} hashes of the range keys. */
  default Source interpretSample(FragmentResult result, PlanNode sampledRows, int divisor) {
    Source sampled = interpretResult(result, sampledRows, _ -> Optional.empty());
    return context -> sampled.boundRows(context).addUnsampledRows(divisor);
  }
}
