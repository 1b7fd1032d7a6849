package dev.cohash.metadata.placement;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The imbalance that every balancing move must lower, so that balancing ends. Its terms are sums
 * over the nodes, in falling priority: the squared distance of the load from the tolerated range,
 * the scans above their limit, and the squared load. A node's load is its replica count.
 *
 * @param minLoad two less than the mean load, rounded down, since a partition that leaves for its
 *     scan takes a replica from each of its nodes
 * @param maxLoad one more than the mean load, rounded up
 * @param maxScanCount the mean scan count, rounded up
 */
record BalanceObjective(ReplicaLayout layout, int minLoad, int maxLoad, int maxScanCount) {
  static BalanceObjective fromMeans(ReplicaLayout layout, Collection<Integer> nodeIds) {
    int nodeCount = Math.max(1, nodeIds.size());
    int totalLoad = nodeIds.stream().mapToInt(layout::getLoad).sum();
    return new BalanceObjective(
        layout,
        totalLoad / nodeCount - 2,
        Math.ceilDiv(totalLoad, nodeCount) + 1,
        Math.ceilDiv(nodeIds.stream().mapToInt(layout::getScanCount).sum(), nodeCount));
  }

  /** Returns whether moving a partition from {@code nodeIds} to {@code targetIds} lowers it. */
  boolean isImprovement(List<Integer> nodeIds, List<Integer> targetIds) {
    long[] termsBefore = new long[3];
    long[] termsAfter = new long[3];
    for (int nodeId : Stream.concat(nodeIds.stream(), targetIds.stream()).distinct().toList()) {
      int load = layout.getLoad(nodeId);
      addTerms(termsBefore, load, layout.getScanCount(nodeId));
      addTerms(
          termsAfter,
          load - (nodeIds.contains(nodeId) ? 1 : 0) + (targetIds.contains(nodeId) ? 1 : 0),
          layout.countOtherScans(nodeId, nodeIds) + (targetIds.getFirst() == nodeId ? 1 : 0));
    }
    return Arrays.compare(termsAfter, termsBefore) < 0;
  }

  private void addTerms(long[] terms, long load, int scanCount) {
    long distance = load - Math.clamp(load, minLoad, maxLoad);
    terms[0] += distance * distance;
    terms[1] += Math.max(0, scanCount - maxScanCount);
    terms[2] += load * load;
  }
}
