package dev.cohash.metadata.placement;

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
import java.util.stream.Collectors;

/**
 * Places the partitions of a new cluster. Nodes form copysets: groups as large as the replication
 * factor, on distinct hosts, whose members hold the same partitions. A partition is then
 * unavailable only if a whole copyset is down. See journal/placement.md.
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

  /** Takes one node from each of the hosts that have most left. Leftover nodes join a copyset. */
  private static List<Copyset> createCopysets(Collection<NodeInfo> nodes, int replicaCount) {
    Map<String, Deque<NodeInfo>> nodesByHost = new LinkedHashMap<>();
    nodes.stream()
        .sorted(Comparator.comparingInt(NodeInfo::id))
        .forEach(
            node -> nodesByHost.computeIfAbsent(node.host(), _ -> new ArrayDeque<>()).add(node));
    int distinctHostCount = Math.min(replicaCount, nodesByHost.size());
    Map<String, Integer> hostRanks = rankHosts(List.copyOf(nodesByHost.keySet()), replicaCount);
    PriorityQueue<Deque<NodeInfo>> hosts =
        new PriorityQueue<>(
            Comparator.<Deque<NodeInfo>>comparingInt(host -> -host.size())
                .thenComparing(host -> hostRanks.get(host.getFirst().host())));
    hosts.addAll(nodesByHost.values());
    List<Copyset> copysets = new ArrayList<>();
    int remainingCount = nodes.size();
    while (remainingCount >= replicaCount && hosts.size() >= distinctHostCount) {
      Copyset copyset = new Copyset(replicaCount, distinctHostCount);
      while (copyset.nodes.size() < replicaCount) {
        List<Deque<NodeInfo>> usedHosts = new ArrayList<>();
        while (!hosts.isEmpty() && copyset.nodes.size() < replicaCount) {
          usedHosts.add(hosts.remove());
          copyset.nodes.add(usedHosts.getLast().remove());
        }
        usedHosts.stream().filter(host -> !host.isEmpty()).forEach(hosts::add);
      }
      copysets.add(copyset);
      remainingCount -= replicaCount;
    }
    List<NodeInfo> leftovers = nodesByHost.values().stream().flatMap(Deque::stream).toList();
    for (int index = 0; index < leftovers.size(); index++) {
      copysets.get(index % copysets.size()).nodes.add(leftovers.get(index));
    }
    return copysets;
  }

  /**
   * Gives consecutive ranks to hosts that are far apart in {@code hosts}. Hosts with consecutive
   * node ids tend to share a rack, and so must not share a copyset.
   */
  private static Map<String, Integer> rankHosts(List<String> hosts, int replicaCount) {
    int stride = Math.ceilDiv(hosts.size(), replicaCount);
    Map<String, Integer> ranks = new HashMap<>();
    for (int index = 0; index < hosts.size(); index++) {
      ranks.put(hosts.get(index), index % stride * replicaCount + index / stride);
    }
    return ranks;
  }

  private static final class Copyset {
    private final int replicaCount;
    private final int distinctHostCount;
    private final List<NodeInfo> nodes = new ArrayList<>();
    private final Map<Integer, Integer> replicaCounts = new HashMap<>();
    private final Map<Integer, Integer> preferredCounts = new HashMap<>();
    private int partitionCount;

    Copyset(int replicaCount, int distinctHostCount) {
      this.replicaCount = replicaCount;
      this.distinctHostCount = distinctHostCount;
    }

    /** Returns the replica count of the busiest node, on average, after one more partition. */
    double getNextLoad() {
      double capacity = (double) nodes.size() / replicaCount;
      if (distinctHostCount > 1 && nodes.size() > replicaCount) {
        long largestHostSize =
            Collections.max(
                nodes.stream()
                    .collect(Collectors.groupingBy(NodeInfo::host, Collectors.counting()))
                    .values());
        capacity = Math.min(capacity, (nodes.size() - largestHostSize) / (distinctHostCount - 1.0));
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
                    node -> replicas.stream().noneMatch(other -> other.host().equals(node.host())))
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
