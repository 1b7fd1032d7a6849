package dev.cohash.dispatch.node;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.SplitBatches;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.RangeRequest;
import dev.cohash.dispatch.protocol.RangeResponse;
import dev.cohash.dispatch.protocol.ResultLease;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.scheduler.CoreScheduler;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.PartitionContent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges a node's small results. It holds the large ones while their lease lasts, and answers the
 * requests for their ranges. Confined to the event loop. See journal/range-merge.md.
 */
final class MergeService implements ResultCombiner {
  private final Requester requester;
  private final Transport transport;
  private final QueryBackend backend;
  private final CoreScheduler scheduler;
  private final TaskRegistry tasks;
  private final Map<Long, HeldQuery> queries = new HashMap<>();

  /** Registers the handlers on the transport of {@code requester}. */
  MergeService(
      Requester requester, QueryBackend backend, CoreScheduler scheduler, TaskRegistry tasks) {
    this.tasks = tasks;
    this.requester = requester;
    this.backend = backend;
    this.scheduler = scheduler;
    transport = requester.getTransport();
    transport.registerMessageHandler(RangeRequest.class, this::handleRequest);
    transport.registerMessageHandler(ResultLease.class, (_, lease) -> handleLease(lease));
  }

  @Override
  public CompletableFuture<PartialResult> combineResults(
      Task task, List<PartialResult> results, BooleanSupplier cancellation) {
    List<byte[]> rows =
        results.stream().map(PartialResult::rows).filter(bytes -> bytes.length > 0).toList();
    if (rows.size() < 2 || rows.stream().anyMatch(SplitBatches::isSplit)) {
      return createResult(task, results, rows);
    }
    return scheduler
        .chargeCore(task.policy().user(), backend.mergeResults(task, rows, cancellation))
        .thenComposeAsync(
            merged -> createResult(task, results, List.of(merged)), transport.getEventLoop());
  }

  private CompletableFuture<PartialResult> createResult(
      Task task, List<PartialResult> results, List<byte[]> rows) {
    List<GroupSample> samples =
        results.stream().flatMap(result -> Stream.ofNullable(result.sample())).toList();
    Function<@Nullable GroupSample, PartialResult> union =
        sample ->
            PartialResult.combineResults(
                results, rows.isEmpty() ? new byte[0] : rows.getFirst(), sample);
    if (rows.stream().anyMatch(SplitBatches::isSplit)) {
      return backend
          .mergeSamples(task, rows, samples)
          .thenApplyAsync(
              sample -> holdRows(task, union.apply(sample), rows), transport.getEventLoop());
    }
    return samples.size() < 2
        ? CompletableFuture.completedFuture(
            union.apply(samples.isEmpty() ? null : samples.getFirst()))
        : backend.mergeSamples(task, List.of(), samples).thenApply(sample -> union.apply(sample));
  }

  private PartialResult holdRows(Task task, PartialResult result, List<byte[]> rows) {
    long queryId = task.policy().queryId();
    HeldQuery query =
        queries.computeIfAbsent(
            queryId,
            _ ->
                new HeldQuery(
                    backend.getMemoryPool(), task.policy().user(), transport.getEventLoop()));
    renewLease(queryId, query);
    query.reserveBytes(rows.stream().mapToLong(bytes -> bytes.length).sum());
    if (query.error != null) {
      throw query.error.toException();
    }
    if (query.replicated == null) {
      query.replicated =
          tasks
              .findReplica(
                  queryId,
                  new PartitionContent(
                      PartitionEntry.REPLICATED_PARTITION_INDEX, task.replicatedContentId()))
              .orElse(null);
    }
    long id = requester.getRandom().nextLong();
    query.results.put(id, rows);
    return result.replaceRows(
        transport.getLocalAddress(), id, rows.stream().mapToLong(Batch::getDecodedByteCount).sum());
  }

  private void handleRequest(Address sender, RangeRequest request) {
    requester.getDetector().recordMessage(sender);
    HeldQuery query = queries.get(request.task().policy().queryId());
    if (query != null && query.error != null) {
      transport.sendMessage(sender, RangeResponse.fromError(request.id(), query.error));
    } else if (query == null
        || !query.results.keySet().containsAll(request.tree().resultIds())
        || (request.owner() != null && query.replicated == null)) {
      Address address = transport.getLocalAddress();
      transport.sendMessage(sender, RangeResponse.fromSuspicion(request.id(), address, address));
    } else if (!query.responders.containsKey(request.id())) {
      new RangeResponder(requester, backend, scheduler, query, sender, request).startResponder();
    }
  }

  private void handleLease(ResultLease lease) {
    HeldQuery query = queries.get(lease.queryId());
    if (!lease.holders().isEmpty()) {
      ResultLease forwarded = new ResultLease(lease.queryId(), lease.isRenewal(), List.of());
      lease.holders().forEach(holder -> transport.sendMessage(holder, forwarded));
    } else if (query != null && lease.isRenewal()) {
      renewLease(lease.queryId(), query);
    } else if (query != null) {
      removeQuery(lease.queryId(), query);
    }
  }

  private void renewLease(long queryId, HeldQuery query) {
    query.leaseTimer.cancelTimer();
    query.leaseTimer =
        transport
            .getEventLoop()
            .scheduleTask(ResultLease.DURATION, () -> removeQuery(queryId, query));
  }

  private void removeQuery(long queryId, HeldQuery query) {
    queries.remove(queryId);
    query.leaseTimer.cancelTimer();
    query.releaseResults();
  }
}
