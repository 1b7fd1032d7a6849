package dev.cohash.load;

import dev.cohash.rpc.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gets one answer for each of some partitions. A partition is asked on one replica, and on the next
 * when that one fails, is behind or is slow. A partition that no replica answers makes the caller
 * wait, until the availability timeout.
 *
 * @param <R> the response of a node
 * @param <A> the answer for one partition
 */
abstract class ReplicaRequests<R, A> {
  private static final long SLOW_REQUEST_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  private static final class Target {
    final List<Integer> askedNodeIds = new ArrayList<>();
    int attemptCount;
    long nextAttemptNanos = System.nanoTime();
  }

  private record PendingRequest<R>(
      int nodeId, List<Integer> partitionIndexes, CompletableFuture<R> response) {}

  private final LoadContext context;
  private final Map<Integer, Target> targets = new TreeMap<>();
  private final List<PendingRequest<R>> requests = new ArrayList<>();
  private final Semaphore completions = new Semaphore(0);

  /** Spreads searches over the replicas; every node is one of the replicated tables. */
  private final int replicaOffset = ThreadLocalRandom.current().nextInt(1 << 20);

  ReplicaRequests(LoadContext context) {
    this.context = context;
  }

  abstract Request<R> createRequest(List<Integer> partitionIndexes);

  /** Returns the answers in {@code response} by partition index. */
  abstract Map<Integer, A> getAnswers(R response);

  /** Receives the first answer for a partition; returns whether the others are still needed. */
  abstract boolean acceptAnswer(int partitionIndex, A answer);

  /** Blocks until done. {@code problem} starts the error message if a partition has no answer. */
  final void askPartitions(Collection<Integer> partitionIndexes, String problem) {
    partitionIndexes.forEach(partitionIndex -> targets.put(partitionIndex, new Target()));
    long startNanos = System.nanoTime();
    while (!targets.isEmpty()) {
      if (System.nanoTime() - startNanos > context.availabilityTimeout().toNanos()) {
        throw LoadContext.createRetryableError(
            "%s: %d partitions had no current replica for %d s"
                .formatted(problem, targets.size(), context.availabilityTimeout().toSeconds()));
      }
      sendRequests();
      context.awaitCompletion(completions);
      requests.removeIf(this::consumeResponse);
    }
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
            int nodeId =
                candidates.get((replicaOffset + target.attemptCount++) % candidates.size());
            target.askedNodeIds.add(nodeId);
            target.nextAttemptNanos = nowNanos + SLOW_REQUEST_NANOS;
            partitionsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partitionIndex);
          }
        });
    partitionsByNode.forEach(
        (nodeId, partitionIndexes) -> {
          CompletableFuture<R> response =
              context.sendRequest(nodeId, createRequest(partitionIndexes));
          var _ = response.whenComplete((_, _) -> completions.release());
          requests.add(new PendingRequest<>(nodeId, partitionIndexes, response));
        });
  }

  private boolean consumeResponse(PendingRequest<R> request) {
    if (!request.response().isDone()) {
      return false;
    }
    if (!request.response().isCompletedExceptionally()) {
      getAnswers(request.response().join())
          .forEach(
              (partitionIndex, answer) -> {
                if (targets.remove(partitionIndex) != null
                    && !acceptAnswer(partitionIndex, answer)) {
                  targets.clear();
                }
              });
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
}
