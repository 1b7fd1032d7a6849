package dev.cohash.coordinator.monitoring;

import com.google.common.collect.Sets;
import dev.cohash.coordinator.monitoring.CoordinatorPoller.CoordinatorStatus;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.cluster.ClusterHealth.NodeStatus;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.cluster.Location;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The state of the nodes and the coordinators, from one poll of each. */
record HealthReport(ClusterHealth health, List<CoordinatorStatus> coordinators) {
  static HealthReport pollProcesses(
      Supplier<ClusterHealth> healthPoll,
      Supplier<CompletableFuture<List<CoordinatorStatus>>> coordinatorPoll) {
    CompletableFuture<List<CoordinatorStatus>> coordinators = coordinatorPoll.get();
    return new HealthReport(healthPoll.get(), Futures.awaitResult(coordinators));
  }

  long countReachableCoordinators() {
    return coordinators.stream().filter(CoordinatorStatus::reachable).count();
  }

  /** Returns how many zones have a node that is not being decommissioned. */
  long countNodeZones() {
    return listZones(streamActiveNodes().map(NodeStatus::location)).size();
  }

  /**
   * Returns why exact answers or loads would stop if one zone failed now; empty if they would
   * continue, whichever zone it is.
   */
  Optional<String> findZoneLossRisk() {
    List<Location> locations =
        Stream.concat(
                streamActiveNodes().map(NodeStatus::location),
                coordinators.stream()
                    .filter(CoordinatorStatus::reachable)
                    .map(CoordinatorStatus::location))
            .toList();
    long unlabeledCount = locations.stream().filter(location -> location.zone().isEmpty()).count();
    if (unlabeledCount > 0) {
      return Optional.of(
          "%d of the processes were started without --zone".formatted(unlabeledCount));
    }
    return listZones(locations.stream()).stream()
        .flatMap(
            zone ->
                predictFailure(zone)
                    .map(failure -> "without zone %s, %s".formatted(zone, failure))
                    .stream())
        .findFirst();
  }

  private Optional<String> predictFailure(String lostZone) {
    int lostPartitionCount =
        health.getUnavailablePartitionCount()
            + health.singleZonePartitionCounts().getOrDefault(lostZone, 0);
    if (lostPartitionCount > 0) {
      return Optional.of(
          "%d of %d partitions would have no current replica"
              .formatted(lostPartitionCount, health.partitionCount()));
    }
    long coordinatorCount =
        coordinators.stream()
            .filter(status -> status.reachable() && !status.location().zone().equals(lostZone))
            .count();
    if (2 * coordinatorCount <= coordinators.size()) {
      return Optional.of(
          "%d of %d coordinators would remain, which is no majority"
              .formatted(coordinatorCount, coordinators.size()));
    }
    Set<Integer> remainingIds =
        health.nodes().stream()
            .filter(
                node ->
                    node.reachable()
                        && !node.hasWriteFailure()
                        && !node.location().zone().equals(lostZone))
            .map(NodeStatus::nodeId)
            .collect(Collectors.toSet());
    for (Set<Integer> witnessIds :
        List.of(health.witnesses().nodeIds(), health.witnesses().nextNodeIds())) {
      int remainingCount = Sets.intersection(witnessIds, remainingIds).size();
      if (2 * remainingCount < witnessIds.size()) {
        return Optional.of(
            "%d of %d nodes would remain, but a load needs half of them%s"
                .formatted(remainingCount, witnessIds.size(), describeWriteFailures()));
      }
    }
    Stream<Location> nodeLocations =
        streamActiveNodes()
            .filter(node -> remainingIds.contains(node.nodeId()))
            .map(NodeStatus::location);
    return listZones(nodeLocations).size() < 2
        ? Optional.of(
            "one zone of nodes would remain, but a load needs two" + describeWriteFailures())
        : Optional.empty();
  }

  private String describeWriteFailures() {
    List<Integer> nodeIds =
        health.nodes().stream()
            .filter(NodeStatus::hasWriteFailure)
            .map(NodeStatus::nodeId)
            .toList();
    return nodeIds.isEmpty() ? "" : "; nodes %s cannot write".formatted(nodeIds);
  }

  private Stream<NodeStatus> streamActiveNodes() {
    return health.nodes().stream()
        .filter(node -> !health.decommissionedNodeIds().contains(node.nodeId()));
  }

  private static List<String> listZones(Stream<Location> locations) {
    return locations
        .map(Location::zone)
        .filter(zone -> !zone.isEmpty())
        .distinct()
        .sorted()
        .toList();
  }
}
