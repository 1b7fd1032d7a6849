package dev.cohash.bench.peak;

import dev.cohash.launcher.ClusterStatus;
import dev.cohash.launcher.SqlUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Records when each replica was affected by an injected fault. Thread-safe. */
final class FaultLog {
  record Replica(int nodeId, int partitionIndex) {}

  /** A fault, from just before it is injected until its end is confirmed. */
  static final class Fault {
    private final Set<Integer> nodeIds;
    private final Set<Replica> replicas;
    private final long startNanos = System.nanoTime();
    private volatile long durationNanos = Long.MAX_VALUE;

    private Fault(Set<Integer> nodeIds, Set<Replica> replicas) {
      this.nodeIds = nodeIds;
      this.replicas = replicas;
    }

    void recordEnd() {
      durationNanos = System.nanoTime() - startNanos;
    }
  }

  private final List<List<Integer>> nodeIdsByPartition;
  private final List<Fault> faults = new ArrayList<>();

  FaultLog(List<List<Integer>> nodeIdsByPartition) {
    this.nodeIdsByPartition = nodeIdsByPartition;
  }

  /** Returns an empty log for the current placement of a cluster. */
  static FaultLog createLog(String sqlUrl) throws SQLException {
    try (Connection connection = SqlUrl.openConnection(sqlUrl)) {
      return new FaultLog(ClusterStatus.readPlacement(connection));
    }
  }

  List<Replica> listReplicas() {
    return IntStream.range(0, nodeIdsByPartition.size())
        .boxed()
        .flatMap(
            partitionIndex ->
                nodeIdsByPartition.get(partitionIndex).stream()
                    .map(nodeId -> new Replica(nodeId, partitionIndex)))
        .toList();
  }

  synchronized Fault recordStart(Set<Integer> downNodeIds, Set<Replica> slowReplicas) {
    faults.add(new Fault(downNodeIds, slowReplicas));
    return faults.getLast();
  }

  /** Returns whether every partition had a replica that no fault touched in the given time. */
  synchronized boolean isEveryPartitionHealthy(long startNanos, long endNanos) {
    Set<Integer> downNodeIds = new HashSet<>();
    Set<Replica> slowReplicas = new HashSet<>();
    for (Fault fault : faults) {
      if (endNanos - fault.startNanos >= 0
          && startNanos - fault.startNanos <= fault.durationNanos) {
        downNodeIds.addAll(fault.nodeIds);
        slowReplicas.addAll(fault.replicas);
      }
    }
    return IntStream.range(0, nodeIdsByPartition.size())
        .allMatch(
            partitionIndex ->
                nodeIdsByPartition.get(partitionIndex).stream()
                    .anyMatch(
                        nodeId ->
                            !downNodeIds.contains(nodeId)
                                && !slowReplicas.contains(new Replica(nodeId, partitionIndex))));
  }
}
