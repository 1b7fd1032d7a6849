package dev.cohash.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.ClusterState;
import dev.cohash.rpc.load.FindKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * One search for keys on the data nodes. Each partition is asked on one replica, and on the next
 * when that one fails, is behind or is slow. A partition that no replica answers makes the search
 * wait, unless every key has been found elsewhere.
 */
final class KeySearch {
  private static final long SLOW_REQUEST_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  /** A partition to search for the rows {@code keyIndexes} of the keys. */
  private static final class Target {
    final int[] keyIndexes;
    final List<Integer> askedNodeIds = new ArrayList<>();
    int attemptCount;
    long nextAttemptNanos = System.nanoTime();

    Target(int[] keyIndexes) {
      this.keyIndexes = keyIndexes;
    }
  }

  private record PendingRequest(
      int nodeId, List<Integer> partitionIndexes, CompletableFuture<FindKeys.Response> response) {}

  private final LoadContext context;
  private final ClusterState state;
  private final Table table;
  private final Batch keys;
  private final Map<Integer, Target> targets = new TreeMap<>();
  private final List<PendingRequest> requests = new ArrayList<>();
  private final Semaphore completions = new Semaphore(0);
  private final int[] locations;
  private int foundCount;

  KeySearch(LoadContext context, ClusterState state, Table table, Batch keys) {
    this.context = context;
    this.state = state;
    this.table = table;
    this.keys = keys;
    this.locations = new int[keys.rowCount()];
    Arrays.fill(locations, KeyIndex.ABSENT);
  }

  /** Partitions that are given the same array share one copy of its keys in a request. */
  void addPartition(int partitionIndex, int[] keyIndexes) {
    targets.put(partitionIndex, new Target(keyIndexes));
  }

  /** Returns the partition of each key, or {@link KeyIndex#ABSENT}. */
  int[] findPartitions() {
    long startNanos = System.nanoTime();
    while (!targets.isEmpty() && foundCount < locations.length) {
      if (System.nanoTime() - startNanos > context.availabilityTimeout().toNanos()) {
        throw LoadContext.createRetryableError(
            "the keys of table \"%s\" cannot be checked: %d partitions had no current replica for %d s"
                .formatted(
                    table.name(), targets.size(), context.availabilityTimeout().toSeconds()));
      }
      sendRequests();
      context.awaitCompletion(completions);
      requests.removeIf(this::consumeResponse);
    }
    return locations;
  }

  private void sendRequests() {
    long nowNanos = System.nanoTime();
    Map<Integer, List<Integer>> partitionsByNode = new HashMap<>();
    targets.forEach(
        (partitionIndex, target) -> {
          if (nowNanos - target.nextAttemptNanos < 0
              && (target.askedNodeIds.isEmpty()
                  || target.askedNodeIds.stream().anyMatch(context.isNodeUp()::test))) {
            return;
          }
          List<Integer> candidates =
              context
                  .metadata()
                  .getLastKnownState()
                  .placement()
                  .getReplicaNodeIds(partitionIndex)
                  .stream()
                  .filter(
                      nodeId ->
                          context.isNodeUp().test(nodeId) && !target.askedNodeIds.contains(nodeId))
                  .toList();
          if (!candidates.isEmpty()) {
            int nodeId = candidates.get(target.attemptCount++ % candidates.size());
            target.askedNodeIds.add(nodeId);
            target.nextAttemptNanos = nowNanos + SLOW_REQUEST_NANOS;
            partitionsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partitionIndex);
          }
        });
    Map<int[], Batch> keyBatches = new IdentityHashMap<>();
    partitionsByNode.forEach(
        (nodeId, partitionIndexes) -> {
          CompletableFuture<FindKeys.Response> response =
              context.sendRequest(nodeId, createRequest(partitionIndexes, keyBatches));
          var _ = response.whenComplete((_, _) -> completions.release());
          requests.add(new PendingRequest(nodeId, partitionIndexes, response));
        });
  }

  private FindKeys createRequest(List<Integer> partitionIndexes, Map<int[], Batch> keyBatches) {
    Map<int[], FindKeys.Probe> probes = new IdentityHashMap<>();
    for (int partitionIndex : partitionIndexes) {
      probes
          .computeIfAbsent(
              Objects.requireNonNull(targets.get(partitionIndex)).keyIndexes,
              keyIndexes ->
                  new FindKeys.Probe(
                      keyBatches.computeIfAbsent(keyIndexes, keys::selectRows), new ArrayList<>()))
          .partitions()
          .add(
              new FindKeys.PartitionVersion(
                  partitionIndex, state.manifest().getEntry(partitionIndex).contentId()));
    }
    return new FindKeys(table.id(), state.getLoadVersion(), List.copyOf(probes.values()));
  }

  private boolean consumeResponse(PendingRequest request) {
    if (!request.response().isDone()) {
      return false;
    }
    if (!request.response().isCompletedExceptionally()) {
      request.response().join().results().forEach(this::recordResult);
    }
    for (int partitionIndex : request.partitionIndexes()) {
      Target unanswered = targets.get(partitionIndex);
      if (unanswered != null) {
        unanswered.askedNodeIds.remove(Integer.valueOf(request.nodeId()));
        unanswered.nextAttemptNanos =
            System.nanoTime() + RETRY_DELAY_NANOS * Math.min(unanswered.attemptCount - 1, 10);
      }
    }
    return true;
  }

  private void recordResult(FindKeys.PartitionResult result) {
    Target target = targets.remove(result.partitionIndex());
    if (target != null) {
      for (int probeIndex : result.keyIndexes()) {
        foundCount += locations[target.keyIndexes[probeIndex]] == KeyIndex.ABSENT ? 1 : 0;
        locations[target.keyIndexes[probeIndex]] = result.partitionIndex();
      }
    }
  }
}
