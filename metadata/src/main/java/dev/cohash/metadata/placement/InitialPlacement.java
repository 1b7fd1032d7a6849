package dev.cohash.metadata.placement;

import com.google.common.collect.Maps;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.cluster.Placement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Places the partitions of a new cluster. Nodes form copysets: groups as large as the replication
 * factor, in distinct domains, whose members hold the same partitions. A partition is then
 * unavailable only if a whole copyset is down. A domain is a zone, a rack or a host: the widest of
 * which the cluster has several. A replay of the Raft log repeats this computation, so its results
 * must never change. See journal/placement.md.
 */
public final class InitialPlacement {
  static final int TARGET_CELL_SIZE = 40;

  private InitialPlacement() {}

  public static Placement computePlacement(
      Collection<NodeInfo> nodes, int partitionCount, int replicationFactor) {
    int replicaCount = Math.min(replicationFactor, nodes.size());
    List<Copyset> copysets = createCopysets(nodes, replicaCount);
    PriorityQueue<Copyset> queue =
        new PriorityQueue<>(
            Comparator.comparingDouble(Copyset::getNextLoad)
                .thenComparingInt(copyset -> copyset.nodes.getFirst().id()));
    queue.addAll(copysets);
    List<PartitionPlacement> partitions = new ArrayList<>();
    while (partitions.size() < partitionCount) {
      Copyset copyset = queue.remove();
      partitions.add(new PartitionPlacement(copyset.addPartition(), List.of()));
      queue.add(copyset);
    }
    int cellCount = Math.max(1, Math.round((float) nodes.size() / TARGET_CELL_SIZE));
    cellCount = Math.min(cellCount, copysets.size());
    List<List<Integer>> cells = new ArrayList<>();
    for (int cellIndex = 0; cellIndex < cellCount; cellIndex++) {
      cells.add(
          copysets
              .subList(
                  cellIndex * copysets.size() / cellCount,
                  (cellIndex + 1) * copysets.size() / cellCount)
              .stream()
              .flatMap(copyset -> copyset.nodes.stream().map(NodeInfo::id))
              .sorted()
              .toList());
    }
    return new Placement(1, replicationFactor, cells, partitions);
  }

  /** Takes one node from each of the domains that have most left. Leftover nodes join a copyset. */
  private static List<Copyset> createCopysets(Collection<NodeInfo> nodes, int replicaCount) {
    Map<Integer, NodeInfo> nodesById = Maps.uniqueIndex(nodes, NodeInfo::id);
    FailureDomains failureDomains = new FailureDomains(nodesById, nodesById.keySet());
    Function<NodeInfo, String> getDomain = node -> failureDomains.getWidestDomain(node.id());
    Map<String, Deque<NodeInfo>> nodesByDomain = new LinkedHashMap<>();
    nodes.stream()
        .sorted(Comparator.comparingInt(NodeInfo::id))
        .forEach(
            node ->
                nodesByDomain
                    .computeIfAbsent(getDomain.apply(node), _ -> new ArrayDeque<>())
                    .add(node));
    int distinctDomainCount = Math.min(replicaCount, nodesByDomain.size());
    Map<String, Integer> domainRanks =
        rankDomains(List.copyOf(nodesByDomain.keySet()), replicaCount);
    PriorityQueue<Deque<NodeInfo>> domains =
        new PriorityQueue<>(
            Comparator.<Deque<NodeInfo>>comparingInt(domain -> -domain.size())
                .thenComparing(domain -> domainRanks.get(getDomain.apply(domain.getFirst()))));
    domains.addAll(nodesByDomain.values());
    List<Copyset> copysets = new ArrayList<>();
    int remainingCount = nodes.size();
    while (remainingCount >= replicaCount && domains.size() >= distinctDomainCount) {
      Copyset copyset = new Copyset(replicaCount, distinctDomainCount, getDomain);
      while (copyset.nodes.size() < replicaCount) {
        List<Deque<NodeInfo>> usedDomains = new ArrayList<>();
        while (!domains.isEmpty() && copyset.nodes.size() < replicaCount) {
          usedDomains.add(domains.remove());
          copyset.nodes.add(usedDomains.getLast().remove());
        }
        usedDomains.stream().filter(domain -> !domain.isEmpty()).forEach(domains::add);
      }
      copysets.add(copyset);
      remainingCount -= replicaCount;
    }
    List<NodeInfo> leftovers = nodesByDomain.values().stream().flatMap(Deque::stream).toList();
    for (int index = 0; index < leftovers.size(); index++) {
      NodeInfo node = leftovers.get(index);
      Copyset copyset = copysets.get(index % copysets.size());
      if (failureDomains.countConstrainedDomains() > replicaCount) {
        // Only members in distinct domains can take equal shares.
        copyset =
            copysets.stream().filter(other -> !other.hasDomainOf(node)).findFirst().orElse(copyset);
      }
      copyset.nodes.add(node);
    }
    return copysets;
  }

  /**
   * Gives consecutive ranks to domains that are far apart in {@code domains}. Hosts with
   * consecutive node ids tend to share a rack, and so must not share a copyset.
   */
  private static Map<String, Integer> rankDomains(List<String> domains, int replicaCount) {
    int stride = Math.ceilDiv(domains.size(), replicaCount);
    Map<String, Integer> ranks = new HashMap<>();
    for (int index = 0; index < domains.size(); index++) {
      ranks.put(domains.get(index), index % stride * replicaCount + index / stride);
    }
    return ranks;
  }

  private static final class Copyset {
    private final int replicaCount;
    private final int distinctDomainCount;
    private final Function<NodeInfo, String> getDomain;
    private final List<NodeInfo> nodes = new ArrayList<>();
    private final Map<Integer, Integer> replicaCounts = new HashMap<>();
    private final Map<Integer, Integer> preferredCounts = new HashMap<>();
    private int partitionCount;

    Copyset(int replicaCount, int distinctDomainCount, Function<NodeInfo, String> getDomain) {
      this.getDomain = getDomain;
      this.replicaCount = replicaCount;
      this.distinctDomainCount = distinctDomainCount;
    }

    boolean hasDomainOf(NodeInfo node) {
      return nodes.stream().map(getDomain).anyMatch(getDomain.apply(node)::equals);
    }

    /** Returns the replica count of the busiest node, on average, after one more partition. */
    double getNextLoad() {
      double capacity = (double) nodes.size() / replicaCount;
      if (distinctDomainCount > 1 && nodes.size() > replicaCount) {
        long largestDomainSize =
            Collections.max(
                nodes.stream()
                    .collect(Collectors.groupingBy(getDomain, Collectors.counting()))
                    .values());
        capacity =
            Math.min(capacity, (nodes.size() - largestDomainSize) / (distinctDomainCount - 1.0));
      }
      return (partitionCount + 1) / capacity;
    }

    List<Integer> addPartition() {
      partitionCount++;
      List<NodeInfo> candidates = new ArrayList<>(nodes);
      candidates.sort(Comparator.comparingInt(node -> replicaCounts.getOrDefault(node.id(), 0)));
      List<NodeInfo> replicas = new ArrayList<>();
      while (replicas.size() < replicaCount) {
        NodeInfo replica =
            candidates.stream()
                .filter(
                    node ->
                        replicas.stream()
                            .noneMatch(
                                other -> getDomain.apply(other).equals(getDomain.apply(node))))
                .findFirst()
                .orElse(candidates.getFirst());
        candidates.remove(replica);
        replicas.add(replica);
        replicaCounts.merge(replica.id(), 1, Integer::sum);
      }
      replicas.sort(Comparator.comparingInt(node -> preferredCounts.getOrDefault(node.id(), 0)));
      preferredCounts.merge(replicas.getFirst().id(), 1, Integer::sum);
      return replicas.stream().map(NodeInfo::id).toList();
    }
  }
}
