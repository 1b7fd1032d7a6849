package dev.cohash.bench.peak;

import static java.util.stream.Collectors.toSet;

import dev.cohash.bench.peak.FaultLog.Fault;
import dev.cohash.bench.peak.FaultLog.Replica;
import dev.cohash.launcher.ClusterStatus;
import dev.cohash.rpc.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Injects the faults of the peak scenario. Confined to one thread. */
final class FaultInjector implements AutoCloseable {
  static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

  private static final int STEPS_PER_SLOW_SET = 5;

  private final PeakTarget cluster;
  private final PeakOptions options;
  private final FaultLog log;
  private final SplittableRandom random;

  private final Map<Integer, Fault> downNodes = new HashMap<>();

  /** A returning node counts as affected until it has caught up. */
  private final Map<Integer, Fault> recoveringNodes = new HashMap<>();

  /** The nodes that may still delay some replica. */
  private final Set<Integer> delayedNodeIds = new HashSet<>();

  private @Nullable Fault slowFault;
  private ClusterStatus status;
  private int stepCount;

  /** The fraction of a node that is carried over, so that a third of one fails every third time. */
  private double downCountRemainder;

  FaultInjector(PeakTarget cluster, PeakOptions options, FaultLog log, SplittableRandom random)
      throws IOException {
    this.cluster = cluster;
    this.options = options;
    this.log = log;
    this.random = random;
    downCountRemainder = random.nextDouble();
    this.status = cluster.readStatus();
  }

  /** Advances by {@link #STEP_INTERVAL}. */
  void runStep() throws IOException {
    if (!recoveringNodes.isEmpty()) {
      observeRecoveries();
    }
    if (stepCount % options.downSeconds == 0) {
      restoreNodes();
      downCountRemainder += status.nodes().size() * options.downPercent / 100;
      failNodes(drawSubset(List.copyOf(status.nodes().keySet()), (int) downCountRemainder));
      downCountRemainder %= 1;
    }
    if (stepCount % STEPS_PER_SLOW_SET == 0) {
      List<Replica> replicas = log.listReplicas();
      // Rounded at random, so that the mean is right for a small population too.
      delayReplicas(
          drawSubset(
              replicas, (int) (replicas.size() * options.slowPercent / 100 + random.nextDouble())));
    }
    stepCount++;
  }

  @Override
  public void close() throws IOException {
    restoreNodes();
    delayReplicas(List.of());
  }

  private void observeRecoveries() {
    try {
      status = cluster.readStatus();
    } catch (IOException e) {
      return; // No coordinator responds, so the nodes still count as affected.
    }
    recoveringNodes
        .entrySet()
        .removeIf(
            entry -> {
              ClusterStatus.Node node = status.nodes().get(entry.getKey());
              boolean recovered = node != null && node.reachable() && node.areReplicasCurrent();
              if (recovered) {
                entry.getValue().recordEnd();
              }
              return recovered;
            });
  }

  private void failNodes(List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      Fault unfinished = recoveringNodes.remove(nodeId);
      downNodes.put(
          nodeId, unfinished != null ? unfinished : log.recordStart(Set.of(nodeId), Set.of()));
      cluster.failNode(
          nodeId,
          Objects.requireNonNull(status.nodes().get(nodeId)),
          STEP_INTERVAL.multipliedBy(options.downSeconds));
    }
  }

  private void restoreNodes() throws IOException {
    cluster.restoreNodes(downNodes.keySet());
    recoveringNodes.putAll(downNodes);
    downNodes.clear();
  }

  private void delayReplicas(List<Replica> replicas) {
    Map<Integer, Map<Integer, Integer>> delaysByNode = new HashMap<>();
    delayedNodeIds.forEach(nodeId -> delaysByNode.put(nodeId, new HashMap<>()));
    replicas.forEach(
        replica ->
            delaysByNode
                .computeIfAbsent(replica.nodeId(), _ -> new HashMap<>())
                .put(replica.partitionIndex(), random.nextInt(1000, 10_001)));
    Fault previousFault = slowFault;
    slowFault = log.recordStart(Set.of(), replicas.stream().collect(toSet()));
    Map<Integer, CompletableFuture<Boolean>> acknowledgements = new HashMap<>();
    delaysByNode.forEach(
        (nodeId, delays) -> {
          ClusterStatus.Node node = status.nodes().get(nodeId);
          if (node != null && !downNodes.containsKey(nodeId)) {
            delayedNodeIds.add(nodeId);
            acknowledgements.put(
                nodeId,
                cluster
                    .getInjectionClient()
                    .setDelays(new Address(node.host(), node.port()), delays)
                    .handle((_, failure) -> failure == null && delays.isEmpty()));
          }
        });
    acknowledgements.forEach(
        (nodeId, cleared) -> {
          if (cleared.join()) {
            delayedNodeIds.remove(nodeId);
          }
        });
    if (previousFault != null) {
      previousFault.recordEnd();
    }
  }

  private <T> List<T> drawSubset(List<T> population, int count) {
    List<T> shuffled = new ArrayList<>(population);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(population.size(), count));
  }
}
