package dev.cohash.load.request;

import dev.cohash.load.context.LoadContext;
import dev.cohash.rpc.NodeErrors;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.Placement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gets one answer for each of some partitions. A partition is asked on one replica, and on the next
 * when that one fails, is behind or is slow. A partition that no replica answers makes the caller
 * wait, until the availability timeout passes without any answer.
 *
 * @param <R> the response of a node
 * @param <A> the answer for one partition
 */
abstract class ReplicaRequests<R, A> {
  /**
   * Any request is slow after this time, plus {@link #SLOW_NANOS_PER_KEY} for each key in flight.
   */
  private static final long SLOW_REQUEST_NANOS = Duration.ofMillis(500).toNanos();

  private static final long SLOW_NANOS_PER_KEY = 2_000;
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(50).toNanos();

  /** How long replicas that refuse may take to catch up before the attempt is given up. */
  private static final long REFUSAL_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Bounds the encoded requests in memory when every node is sent the same keys. */
  private static final int MAX_KEYS_IN_FLIGHT = 1 << 20;

  private static final class Target {
    final List<Integer> askedNodeIds = new ArrayList<>();
    final Set<Integer> refusingNodeIds = new HashSet<>();
    int attemptCount;
    long nextAttemptNanos = System.nanoTime();
  }

  private record NodeRequest(int nodeId, List<Integer> partitionIndexes) {}

  /** Compared by identity. */
  private final class SentRequest {
    final NodeRequest request;
    final int keyCount;
    final long startNanos = System.nanoTime();
    final CompletableFuture<R> response;

    SentRequest(NodeRequest request) {
      this.request = request;
      keyCount = countKeys(request.partitionIndexes());
      response = context.sendRequest(request.nodeId(), createRequest(request.partitionIndexes()));
    }
  }

  private final LoadContext context;
  private final Map<Integer, Target> targets = new HashMap<>();

  /** The partitions of {@code targets} that need a further request. */
  private final Set<Integer> unaskedIndexes = new HashSet<>();

  private final Queue<NodeRequest> unsentRequests = new ArrayDeque<>();
  private final Set<SentRequest> timelyRequests = new LinkedHashSet<>();
  private final BlockingQueue<SentRequest> completedRequests = new LinkedBlockingQueue<>();
  private final StragglerDetector stragglers = new StragglerDetector();

  /** Spreads searches over the replicas; every node is one of the replicated tables. */
  private final int replicaOffset = ThreadLocalRandom.current().nextInt(1 << 20);

  private long keysInFlight;
  private long maxKeysInFlight;
  private long progressNanos;
  private boolean hasDroppedTable;

  ReplicaRequests(LoadContext context) {
    this.context = context;
  }

  abstract Request<R> createRequest(List<Integer> partitionIndexes);

  /** Returns the number of keys in the request for {@code partitionIndexes}. */
  abstract int countKeys(List<Integer> partitionIndexes);

  /** Returns the answers in {@code response} by partition index. */
  abstract Map<Integer, A> getAnswers(R response);

  /** Receives the first answer for a partition; returns whether the others are still needed. */
  abstract boolean acceptAnswer(int partitionIndex, A answer);

  /** Blocks until done. {@code problem} starts the error message if a partition has no answer. */
  final void askPartitions(Collection<Integer> partitionIndexes, String problem) {
    partitionIndexes.forEach(partitionIndex -> targets.put(partitionIndex, new Target()));
    unaskedIndexes.addAll(partitionIndexes);
    progressNanos = System.nanoTime();
    while (!targets.isEmpty()) {
      if (System.nanoTime() - progressNanos > context.availabilityTimeout().toNanos()) {
        throw LoadContext.createRetryableError(
            "%s: %d partitions had no current replica for %d s; see cohash.lost_partitions"
                .formatted(problem, targets.size(), context.availabilityTimeout().toSeconds()));
      }
      if (System.nanoTime() - progressNanos > REFUSAL_TIMEOUT_NANOS) {
        targets.forEach(
            (partitionIndex, target) -> checkNotRefused(partitionIndex, target, problem));
      }
      releaseSlowRequests();
      chooseReplicas();
      sendRequests();
      context.awaitCompletions(completedRequests).forEach(this::consumeResponse);
    }
  }

  private void checkNotRefused(int partitionIndex, Target target, String problem) {
    if (!target.refusingNodeIds.isEmpty()
        && target.askedNodeIds.isEmpty()
        && context
            .metadata()
            .getLastKnownState()
            .placement()
            .getReplicaNodeIds(partitionIndex)
            .stream()
            .filter(context.nodes()::isUp)
            .allMatch(target.refusingNodeIds::contains)) {
      throw new ReplicaRefusalException(
          problem,
          hasDroppedTable
              ? NodeErrors.DROPPED_TABLE_CAUSE
              : "no live replica of partition %d is current; see cohash.lost_partitions"
                  .formatted(partitionIndex));
    }
  }

  /** Lets other replicas be asked. A slow request's answer still counts if it is the first. */
  private void releaseSlowRequests() {
    long nowNanos = System.nanoTime();
    for (SentRequest sent : List.copyOf(timelyRequests)) {
      if (sent.response.isDone()) {
        continue;
      }
      long elapsedNanos = nowNanos - sent.startNanos;
      boolean isStraggler = stragglers.isStraggler(elapsedNanos);
      if (isStraggler) {
        context.nodes().addStraggler(sent.request.nodeId(), sent.response);
      }
      if (isStraggler
          || elapsedNanos > SLOW_REQUEST_NANOS + SLOW_NANOS_PER_KEY * maxKeysInFlight
          || !context.nodes().isUp(sent.request.nodeId())) {
        releaseRequest(sent);
      }
    }
  }

  private void releaseRequest(SentRequest sent) {
    if (timelyRequests.remove(sent)) {
      keysInFlight -= sent.keyCount;
    }
    sent.request.partitionIndexes().stream()
        .filter(targets::containsKey)
        .forEach(unaskedIndexes::add);
  }

  private void chooseReplicas() {
    long nowNanos = System.nanoTime();
    Placement placement = context.metadata().getLastKnownState().placement();
    Map<Integer, List<Integer>> partitionsByNode = new HashMap<>();
    unaskedIndexes.removeIf(
        partitionIndex -> {
          Target target = targets.get(partitionIndex);
          if (target == null || nowNanos - target.nextAttemptNanos < 0) {
            return target == null;
          }
          List<Integer> candidates = new ArrayList<>(placement.getReplicaNodeIds(partitionIndex));
          candidates.removeIf(
              nodeId -> target.askedNodeIds.contains(nodeId) || !context.nodes().isUp(nodeId));
          // A retry also tries the suspected replicas, as the others may be behind.
          List<Integer> responsive =
              candidates.stream().filter(context.nodes()::isResponsive).toList();
          if (target.attemptCount == 0 && !responsive.isEmpty()) {
            candidates = responsive;
          }
          if (candidates.isEmpty()) {
            return false;
          }
          int nodeId = candidates.get((replicaOffset + target.attemptCount++) % candidates.size());
          target.askedNodeIds.add(nodeId);
          partitionsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(partitionIndex);
          return true;
        });
    partitionsByNode.forEach(
        (nodeId, partitionIndexes) -> {
          unsentRequests.add(new NodeRequest(nodeId, partitionIndexes));
          stragglers.recordRequest();
        });
  }

  private void sendRequests() {
    while (!unsentRequests.isEmpty() && keysInFlight < MAX_KEYS_IN_FLIGHT) {
      SentRequest sent = new SentRequest(unsentRequests.remove());
      timelyRequests.add(sent);
      keysInFlight += sent.keyCount;
      maxKeysInFlight = Math.max(maxKeysInFlight, keysInFlight);
      var _ = sent.response.whenComplete((_, _) -> completedRequests.add(sent));
    }
  }

  private void consumeResponse(SentRequest sent) {
    long nowNanos = System.nanoTime();
    LoadContext.checkWithinLimits(sent.response);
    if (!sent.response.isCompletedExceptionally()) {
      stragglers.recordResponse(nowNanos - sent.startNanos);
      getAnswers(sent.response.join())
          .forEach(
              (partitionIndex, answer) -> {
                if (targets.remove(partitionIndex) != null) {
                  if (!acceptAnswer(partitionIndex, answer)) {
                    targets.clear();
                  }
                  // Accepting an answer may take a search of its own.
                  progressNanos = System.nanoTime();
                }
              });
    }
    boolean isTableDropped =
        sent.response.state() == Future.State.FAILED
            && NodeErrors.isTableDropped(sent.response.exceptionNow());
    hasDroppedTable |= isTableDropped;
    for (int partitionIndex : sent.request.partitionIndexes()) {
      Target unanswered = targets.get(partitionIndex);
      if (unanswered != null) {
        if (!sent.response.isCompletedExceptionally() || isTableDropped) {
          unanswered.refusingNodeIds.add(sent.request.nodeId());
        }
        unanswered.askedNodeIds.remove(Integer.valueOf(sent.request.nodeId()));
        unanswered.nextAttemptNanos =
            nowNanos + RETRY_DELAY_NANOS * Math.min(unanswered.attemptCount - 1, 10);
      }
    }
    releaseRequest(sent);
  }
}
