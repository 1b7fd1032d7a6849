package dev.cohash.estimation.round;

import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.estimation.statistics.AggregateDecomposition;
import java.util.List;
import java.util.stream.Stream;

/**
 * A Gather, with the operators above it that also run on the nodes.
 *
 * @param root the Gather, an Aggregate directly above it, or a Limit above it or above its Sort
 */
record GatherSite(PlanNode root, PlanNode.Gather gather, boolean isPartitioned) {

  /** Returns the sites whose results {@code plan} reads directly. */
  static List<GatherSite> findSites(PlanNode plan, PropertyDeriver properties) {
    PlanNode node = plan;
    if (plan instanceof PlanNode.Aggregate aggregate
        && AggregateDecomposition.isDecomposable(aggregate)) {
      node = aggregate.input();
    } else if (plan instanceof PlanNode.Limit limit && limit.count() != null) {
      node = limit.input() instanceof PlanNode.Sort sort ? sort.input() : limit.input();
    }
    if (node instanceof PlanNode.Gather gather) {
      boolean isPartitioned = properties.getProperties(gather.input()).isPartitioned();
      return List.of(new GatherSite(isPartitioned ? plan : gather, gather, isPartitioned));
    }
    return plan.getInputs().stream()
        .flatMap(input -> findSites(input, properties).stream())
        .distinct()
        .toList();
  }

  /** Returns the node whose rows the result of the fragment replaces. */
  PlanNode getReplacedNode() {
    return root instanceof PlanNode.Aggregate ? root : gather;
  }

  /** Returns the earlier results that the fragment reads. */
  List<PlanNode.Broadcast> getBroadcasts() {
    return findBroadcasts(gather).distinct().toList();
  }

  /** Returns the number of the round in which the fragment can run, starting at 1. */
  int getRoundNumber(PropertyDeriver properties) {
    return 1
        + getBroadcasts().stream()
            .flatMap(broadcast -> findSites(broadcast.input(), properties).stream())
            .mapToInt(site -> site.getRoundNumber(properties))
            .max()
            .orElse(0);
  }

  private static Stream<PlanNode.Broadcast> findBroadcasts(PlanNode node) {
    return node instanceof PlanNode.Broadcast broadcast
        ? Stream.of(broadcast)
        : node.getInputs().stream().flatMap(GatherSite::findBroadcasts);
  }
}
