package dev.cohash.dispatch.node;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.attempt.RangeClient;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.protocol.MergeTree;
import dev.cohash.dispatch.protocol.RangeRequest;
import dev.cohash.dispatch.protocol.RangeResponse;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.dispatch.scheduler.CoreScheduler;
import dev.cohash.dispatch.scheduler.Job;
import dev.cohash.dispatch.scheduler.StepQueue;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.RemoteError;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers one {@link RangeRequest}: collects the rows of the children, and merges them with this
 * node's in one step of the scheduler. Confined to the event loop.
 */
final class RangeResponder {
  private final Requester requester;
  private final QueryBackend backend;
  private final CoreScheduler scheduler;
  private final HeldQuery query;
  private final Address sender;
  private final RangeRequest request;
  private final RangeClient client;
  private final Job job;

  /** By child index, so that a repeated merge rounds its floating-point sums alike. */
  private final SortedMap<Integer, byte[]> childRows = new TreeMap<>();

  private final List<RangeResponse.Suspicion> suspicions = new ArrayList<>();
  private @Nullable StepQueue queue;

  RangeResponder(
      Requester requester,
      QueryBackend backend,
      CoreScheduler scheduler,
      HeldQuery query,
      Address sender,
      RangeRequest request) {
    this.requester = requester;
    this.backend = backend;
    this.scheduler = scheduler;
    this.query = query;
    this.sender = sender;
    this.request = request;
    client = new RangeClient(requester);
    job = query.jobs.computeIfAbsent(request.task().id(), _ -> createJob());
  }

  /**
   * The query has no answer without any of its ranges, so all of them count as its first sample.
   */
  private Job createJob() {
    SchedulingPolicy policy = request.task().policy();
    long nowNanos = requester.getTransport().getEventLoop().getTimeNanos();
    return scheduler.createJob(
        new SchedulingPolicy(policy.queryId(), policy.user(), Goal.REQUIRE_EXACT, 1, 1),
        new RoundBudget(nowNanos, nowNanos + request.timeoutNanos()));
  }

  void startResponder() {
    query.responders.put(request.id(), this);
    List<MergeTree> children = request.tree().children();
    for (int index = 0; index < children.size(); index++) {
      int childIndex = index;
      client.sendRequest(
          new RangeRequest(
              requester.getRandom().nextLong(),
              request.task(),
              request.timeoutNanos(),
              request.range(),
              children.get(index),
              null),
          response -> handleResponse(childIndex, response));
    }
    if (children.isEmpty()) {
      startMerge();
    }
  }

  private void handleResponse(int childIndex, RangeResponse response) {
    if (response.error() != null) {
      sendError(response.error());
      return;
    }
    suspicions.addAll(response.suspicions());
    if (response.rows() != null) {
      childRows.put(childIndex, response.rows());
      query.reserveBytes(response.rows().length);
    }
    // Waiting for every child reports all nodes that have failed together.
    if (!client.isIdle() || query.error != null) {
      return;
    }
    if (suspicions.isEmpty()) {
      startMerge();
    } else {
      sendResponse(new RangeResponse(request.id(), null, suspicions, null));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startMerge() {
    List<byte[]> results = new ArrayList<>();
    request.tree().resultIds().forEach(id -> results.addAll(requireNonNull(query.results.get(id))));
    RangeRequest.Owner owner = request.owner();
    if (owner != null) {
      results.addAll(owner.sentRows());
    }
    QueryBackend.RangeMerge merge =
        new QueryBackend.RangeMerge(
            owner == null ? request.task().fragment() : owner.plan(),
            request.range(),
            results,
            List.copyOf(childRows.values()),
            owner == null ? null : query.replicated);
    queue = StepQueue.fromPartitions(new int[] {0}, worker -> backend.mergeRange(worker, merge));
    queue
        .getCompletion()
        .whenCompleteAsync(
            (merged, failure) -> {
              if (failure == null) {
                sendRows(merged.getFirst().rows());
              } else {
                sendError(RemoteError.fromThrowable(failure));
              }
            },
            requester.getTransport().getEventLoop());
    scheduler.addQueue(job, queue);
    scheduler.assignCores();
  }

  private void sendRows(byte[] rows) {
    RemoteError error = PollResponder.checkRowBytes(rows);
    sendResponse(new RangeResponse(request.id(), error == null ? rows : null, List.of(), error));
  }

  void sendError(RemoteError error) {
    sendResponse(RangeResponse.fromError(request.id(), error));
  }

  private void sendResponse(RangeResponse response) {
    requester.getTransport().sendMessage(sender, response);
    closeResponder();
  }

  void closeResponder() {
    query.responders.remove(request.id());
    query.memory.releaseBytes(childRows.values().stream().mapToLong(rows -> rows.length).sum());
    childRows.clear();
    client.closeClient();
    if (queue != null) {
      scheduler.cancelQueue(job, queue);
    }
  }
}
