package dev.cohash.dispatch.node;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.dispatch.attempt.CellAggregation;
import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.attempt.ResultMemory;
import dev.cohash.dispatch.attempt.ResultSource;
import dev.cohash.dispatch.fault.DelayInjection;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Poll;
import dev.cohash.dispatch.protocol.Progress;
import dev.cohash.dispatch.protocol.Report;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.dispatch.scheduler.CoreScheduler;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.rpc.membership.FailureDetector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A node's side of the query protocol and of heartbeats. Confined to the event loop. */
public final class QueryService {
  private static final int MAX_ATTEMPT_COUNT = 10_000;
  private static final int FRAGMENT_POOL_DIVISOR = 8;

  /** The tasks that a restarted node executes as duplicates before it is preferred. */
  private static final int WARMUP_TASK_COUNT = 10;

  /** It then offers more of its replicas with each task, and all from this count on. */
  private static final int FULL_LOAD_TASK_COUNT = 100;

  private final Transport transport;
  private final QueryBackend backend;
  private final CoreScheduler scheduler;
  private final MergeService merges;
  private final TaskRegistry tasks;
  private final Requester requester;

  /** Is used first, so that a query that fills the main pool fails no ordinary broadcast. */
  private final MemoryPool fragmentPool;

  private final Map<Long, PollResponder> responders = new HashMap<>();
  private Map<Integer, Integer> delayMillisByPartition = Map.of();

  /** Registers the handlers on {@code transport}. */
  public QueryService(
      Transport transport, QueryBackend backend, RandomGenerator random, boolean faultInjection) {
    this.transport = transport;
    this.backend = backend;
    fragmentPool =
        new MemoryPool(backend.getMemoryPool().getCapacityBytes() / FRAGMENT_POOL_DIVISOR);
    scheduler =
        new CoreScheduler(
            backend.getCoreCount(), backend.getMemoryPool(), transport.getEventLoop());
    TaskRegistry registry =
        new TaskRegistry(backend, scheduler, transport.getEventLoop(), this::combineResults);
    tasks = registry;
    FailureDetector detector =
        new FailureDetector(transport, () -> getLoadPercent(registry.getOpenedTaskCount()));
    requester = new Requester(transport, detector, random);
    merges = new MergeService(requester, backend, scheduler, tasks);
    transport.registerMessageHandler(Poll.class, this::handlePoll);
    transport.registerRequestHandler(
        DelayInjection.class,
        request -> {
          if (!faultInjection) {
            throw new SqlException(
                SqlState.INSUFFICIENT_PRIVILEGE,
                "the node at %s was started without fault injection"
                    .formatted(transport.getLocalAddress()));
          }
          delayMillisByPartition = request.delayMillisByPartition();
          return CompletableFuture.completedFuture(new Acknowledgement());
        });
  }

  public CoreScheduler getScheduler() {
    return scheduler;
  }

  /** Returns the replicated tables of {@code task}, if the store or its query still has them. */
  public Optional<QueryBackend.Replica> findReplicatedTables(Task task) {
    return tasks.findReplica(
        task.policy().queryId(),
        new PartitionContent(
            PartitionEntry.REPLICATED_PARTITION_INDEX, task.replicatedContentId()));
  }

  private CompletableFuture<PartialResult> combineResults(
      Task task, List<PartialResult> results, BooleanSupplier cancellation) {
    return merges.combineResults(task, results, cancellation);
  }

  private static int getLoadPercent(long taskCount) {
    return taskCount < WARMUP_TASK_COUNT
        ? 0
        : (int) Math.min(100, 100 * taskCount / FULL_LOAD_TASK_COUNT);
  }

  private void handlePoll(Address sender, Poll poll) {
    PollResponder responder = responders.get(poll.attemptId());
    Assignment assignment = poll.assignment();
    if (responder != null) {
      responder.handlePoll(poll);
    } else if (poll.partitions().isEmpty()) {
      return;
    } else if (assignment == null) {
      sendProgress(sender, poll, null);
    } else if (responders.size() >= MAX_ATTEMPT_COUNT) {
      // The requester fails over, or answers without these partitions.
      sendProgress(sender, poll, Progress.createIdle(poll.partitions(), Usage.NONE));
    } else {
      openResponder(sender, poll, assignment);
    }
  }

  private void openResponder(Address sender, Poll poll, Assignment assignment) {
    int byteCount = assignment.task().fragment().length;
    // A write would occupy the pool for fragments for minutes.
    MemoryPool pool =
        !assignment.task().isWrite() && byteCount <= fragmentPool.getAvailableBytes()
            ? fragmentPool
            : backend.getMemoryPool();
    ResultMemory memory =
        new ResultMemory(
            pool,
            assignment.task(),
            "a plan and its broadcast rows",
            transport.getEventLoop(),
            cause -> requireNonNull(responders.get(poll.attemptId())).failAttempt(cause));
    RemoteError error = memory.setByteCount(byteCount);
    if (error != null) {
      Progress progress = Progress.createIdle(PartitionSet.EMPTY, Usage.NONE);
      transport.sendMessage(
          sender, new Report(poll.attemptId(), poll.sequenceNumber(), progress, null, error));
      return;
    }
    PollResponder responder =
        new PollResponder(
            transport,
            sender,
            poll,
            listener -> createSource(poll.partitions(), assignment, listener),
            merges,
            () -> {
              responders.remove(poll.attemptId());
              memory.setByteCount(0);
            });
    responders.put(poll.attemptId(), responder);
    responder.handlePoll(poll);
  }

  private void sendProgress(Address sender, Poll poll, @Nullable Progress progress) {
    transport.sendMessage(
        sender, new Report(poll.attemptId(), poll.sequenceNumber(), progress, null, null));
  }

  private ResultSource createSource(
      PartitionSet partitions, Assignment assignment, Runnable listener) {
    if (assignment.cell() != null) {
      return new CellAggregation(requester, partitions, assignment, listener);
    }
    LocalAttempt attempt =
        new LocalAttempt(
            tasks, backend, transport.getEventLoop(), partitions, assignment, listener);
    delayMillisByPartition.forEach(
        (partitionIndex, delayMillis) -> {
          if (partitionIndex >= 0
              && partitions.contains(partitionIndex)
              && !assignment.task().isReplicatedOnly()) {
            attempt.delayPartition(partitionIndex, Duration.ofMillis(delayMillis));
          }
        });
    return attempt;
  }
}
