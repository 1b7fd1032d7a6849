package dev.cohash.metadata.placement;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Swaps nodes between cells until no zone or rack has more of a cell's nodes than one replica of
 * each partition can use. A partition stays in one cell, so a cell within one zone could hold none.
 * Nodes that are down still count, so that an outage causes no swap.
 *
 * @param swapCosts by node id, how many replicas must be copied only because the node is swapped
 */
record CellMixer(
    FailureDomains domains,
    ClusterCondition condition,
    int replicaCount,
    ToLongFunction<Integer> swapCosts) {
  /** Each swap lowers the sum of {@link #computeExcess}, so this ends. */
  void swapNodes(List<List<Integer>> cells) {
    for (List<Integer> cell : cells) {
      for (int index = 0; index < cells.size() && computeExcess(countNodes(cell)) > 0; ) {
        if (cell.equals(cells.get(index)) || !swapAnyNodes(cell, cells.get(index))) {
          index++;
        }
      }
    }
  }

  private boolean swapAnyNodes(List<Integer> cell, List<Integer> otherCell) {
    Multiset<String> counts = countNodes(cell);
    Multiset<String> otherCounts = countNodes(otherCell);
    int excess = computeExcess(counts) + computeExcess(otherCounts);
    for (int nodeId : listCheapestNodes(cell)) {
      if (counts.count(domains.getWidestDomain(nodeId)) <= computeShare(counts)) {
        continue;
      }
      for (int otherId : listCheapestNodes(otherCell)) {
        if (computeExcess(replaceNode(counts, nodeId, otherId))
                + computeExcess(replaceNode(otherCounts, otherId, nodeId))
            < excess) {
          cell.set(cell.indexOf(nodeId), otherId);
          otherCell.set(otherCell.indexOf(otherId), nodeId);
          return true;
        }
      }
    }
    return false;
  }

  /** Returns, for each domain, the available node with the lowest swap cost. */
  private Collection<Integer> listCheapestNodes(List<Integer> cell) {
    Map<String, Integer> nodeIds = new TreeMap<>();
    BinaryOperator<Integer> selectCheaper =
        BinaryOperator.minBy(Comparator.comparingLong(swapCosts));
    cell.stream()
        .filter(condition.availableNodeIds()::contains)
        .forEach(id -> nodeIds.merge(domains.getWidestDomain(id), id, selectCheaper));
    return nodeIds.values();
  }

  private Multiset<String> countNodes(List<Integer> cell) {
    return cell.stream()
        .filter(id -> !condition.decommissionedNodeIds().contains(id))
        .map(domains::getWidestDomain)
        .collect(Collectors.toCollection(TreeMultiset::create));
  }

  private Multiset<String> replaceNode(Multiset<String> counts, int removedId, int addedId) {
    Multiset<String> nextCounts = TreeMultiset.create(counts);
    nextCounts.remove(domains.getWidestDomain(removedId));
    nextCounts.add(domains.getWidestDomain(addedId));
    return nextCounts;
  }

  /** Returns how many nodes of a cell one domain may have. */
  private int computeShare(Multiset<String> counts) {
    return Math.ceilDiv(
        counts.size(), Math.clamp(replicaCount, 1, domains.countConstrainedDomains()));
  }

  /** Sums squares, so that an excess which no swap can remove is spread over all cells. */
  private int computeExcess(Multiset<String> counts) {
    int share = computeShare(counts);
    return counts.entrySet().stream()
        .mapToInt(entry -> Math.max(0, entry.getCount() - share))
        .map(excess -> excess * excess)
        .sum();
  }
}
