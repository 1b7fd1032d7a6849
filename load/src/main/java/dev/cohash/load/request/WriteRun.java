package dev.cohash.load.request;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.query.QueryBudget;
import dev.cohash.common.vector.Batch;
import dev.cohash.dispatch.coordinator.WriteRequest;
import dev.cohash.dispatch.coordinator.WriteSink;
import dev.cohash.dispatch.wave.DeadlineExceededException;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.WriteEndpoint;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.NodeErrors;
import dev.cohash.rpc.Receipts;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.load.DeltaRange;
import dev.cohash.rpc.load.WriteReceipt;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.rpc.load.WriterStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Runs one {@link WriteTask} on the query tree for a batch, whose thread it blocks. The tree
 * chooses the replicas, fails over and hedges, and the query's state machine retries. This class
 * only decides which receipts count, and when to stop waiting for a partition.
 */
public final class WriteRun {
  /** Receives the receipts of a run, on the batch's thread. */
  public interface ReceiptConsumer {
    /**
     * Takes receipts of one node. Fails with 40001, and takes none, if what they have staged cannot
     * be copied to enough nodes within {@code timeout}.
     */
    void acceptReceipts(List<WriteReceipt> receipts, Duration timeout);
  }

  /** The time of a task that no statement's deadline limits. */
  private static final Duration NO_TIMEOUT = Duration.ofDays(365);

  /** How long a replica may take to catch up to a version that is no longer the latest. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(5);

  /** Limits the copies of a node's deltas if another replica could compute them again. */
  private static final Duration COPY_TIMEOUT = Duration.ofSeconds(10);

  private final LoadContext context;
  private final ClusterState state;
  private final String problem;

  /** Runs on the batch's thread, in order. */
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  private final Set<Integer> failedNodeIds = ConcurrentHashMap.newKeySet();
  private volatile @Nullable String lastFailure;

  /** By partition index, the most rows that a writer has reported. Confined to the event loop. */
  private final Map<Integer, Long> rowCounts = new HashMap<>();

  private volatile long rowCount;

  /**
   * @param state has the manifest to read
   * @param problem starts the error message if a partition cannot be run
   */
  public WriteRun(LoadContext context, ClusterState state, String problem) {
    this.context = context;
    this.state = state;
    this.problem = problem;
  }

  /**
   * Runs a table sink in every partition.
   *
   * @param progressListener repeatedly receives the rows that have been computed so far
   */
  public void writeRows(
      WriteTask.WriteRows task,
      WriteSource source,
      WriteEndpoint.WriterServer server,
      ReceiptConsumer consumer,
      LongConsumer progressListener) {
    WriteRequest request =
        new WriteRequest(
            context.writes().createJob(task),
            source.fragment(),
            PartitionSet.createRange(state.catalog().partitionCount()),
            true,
            false,
            source.scannedRowCount(),
            getRoleName(),
            new QueryBudget(getTimeNanos(), source.deadlineNanos()));
    try {
      runRequest(request, server, receipts -> acceptByNode(receipts, consumer), progressListener);
    } catch (DeadlineExceededException e) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "the statement had computed %d rows when cohash.max_deadline passed".formatted(rowCount),
          "Nothing was stored. Write fewer rows at a time, or have an admin raise that limit of the role.",
          e);
    }
  }

  /** Returns, by partition index, the negated statistics of the rows that the deltas remove. */
  public Map<Integer, PartitionStatistics> checkDeltas(WriteTask.CheckDeltas task) {
    Map<Integer, PartitionStatistics> removals = new HashMap<>();
    boolean readsReplicatedTables =
        task.references().stream().anyMatch(key -> key.referencedTable().isReplicated());
    runRequest(
        createRequest(task, collectPartitions(task.deltas()), readsReplicatedTables),
        null,
        receipts -> {
          receipts.stream()
              .flatMap(receipt -> receipt.partitions().stream())
              .forEach(checked -> removals.put(checked.partitionIndex(), checked.statistics()));
          return PartitionSet.collectUnion(receipts, WriteReceipt::collectPartitions);
        },
        _ -> {});
    return removals;
  }

  /**
   * Creates private versions on at least one replica of each partition, and returns whether every
   * live one has them. Deltas of replicated tables go to the nodes that have any partition.
   */
  public boolean applyPrivately(WriteTask.ApplyPrivately task) {
    PartitionSet changed = collectPartitions(task.deltas());
    boolean hasReplicated = changed.getCount() < task.deltas().size();
    PartitionSet asked =
        hasReplicated ? PartitionSet.createRange(state.catalog().partitionCount()) : changed;
    if (asked.isEmpty()) {
      return true;
    }
    SetMultimap<Integer, Integer> missingByNode = HashMultimap.create();
    for (int index : asked.toIndexes()) {
      for (int nodeId : listLiveReplicas(index)) {
        if (changed.contains(index)) {
          missingByNode.put(nodeId, index);
        }
        if (hasReplicated) {
          missingByNode.put(nodeId, PartitionEntry.REPLICATED_PARTITION_INDEX);
        }
      }
    }
    runRequest(
        createRequest(task, asked, hasReplicated),
        null,
        receipts -> {
          for (WriteReceipt receipt : receipts) {
            receipt
                .partitions()
                .forEach(
                    applied -> missingByNode.remove(receipt.nodeId(), applied.partitionIndex()));
          }
          // Every writer has applied the replicated deltas.
          return PartitionSet.collectUnion(receipts, WriteReceipt::collectPartitions)
              .plus(receipts.isEmpty() ? PartitionSet.EMPTY : asked.minus(changed));
        },
        _ -> {});
    return missingByNode.isEmpty();
  }

  /** Fails the run from another thread. */
  public void failRun(RuntimeException failure) {
    tasks.add(
        () -> {
          throw failure;
        });
  }

  /** Returns the replicas of a partition that the heartbeats report as up. */
  public List<Integer> listLiveReplicas(int partitionIndex) {
    return context
        .metadata()
        .getLastKnownState()
        .placement()
        .getReplicaNodeIds(partitionIndex)
        .stream()
        .filter(context.nodes()::isUp)
        .toList();
  }

  private static PartitionSet collectPartitions(List<DeltaRange> deltas) {
    return PartitionSet.fromIndexes(
        deltas.stream().mapToInt(DeltaRange::partitionIndex).filter(index -> index >= 0).toArray());
  }

  /** The smallest size class, since a commit must not wait for the scans of other statements. */
  private WriteRequest createRequest(
      WriteTask task, PartitionSet partitions, boolean readsReplicatedTables) {
    long nowNanos = getTimeNanos();
    return new WriteRequest(
        context.writes().createJob(task),
        new byte[0],
        partitions,
        readsReplicatedTables,
        task instanceof WriteTask.ApplyPrivately,
        0,
        getRoleName(),
        new QueryBudget(nowNanos, nowNanos + NO_TIMEOUT.toNanos()));
  }

  /** {@code acceptor} returns the partitions that need no further run. */
  private void runRequest(
      WriteRequest request,
      WriteEndpoint.@Nullable WriterServer server,
      Function<List<WriteReceipt>, PartitionSet> acceptor,
      LongConsumer progressListener) {
    CompletableFuture<?> result =
        context.writes().submitWrite(request, new Sink(acceptor), this::recordStatus, server);
    var _ = result.whenComplete((_, _) -> tasks.add(() -> {}));
    try {
      while (!result.isDone()) {
        context.awaitCompletions(tasks).forEach(Runnable::run);
        progressListener.accept(rowCount);
      }
      Futures.awaitResult(result);
    } catch (SqlException e) {
      throw NodeErrors.isTableDropped(e)
          ? new ReplicaRefusalException(problem, NodeErrors.DROPPED_TABLE_CAUSE)
          : e;
    } finally {
      result.cancel(false);
    }
  }

  private void recordStatus(WriterStatus status) {
    if (status.failure() != null) {
      recordFailure(status.nodeId(), status.failure());
    } else if (status.rowCount() > rowCounts.getOrDefault(status.partitionIndex(), 0L)) {
      Long previous = rowCounts.put(status.partitionIndex(), status.rowCount());
      rowCount = rowCount + status.rowCount() - Objects.requireNonNullElse(previous, 0L);
    }
  }

  private void recordFailure(int nodeId, @Nullable String message) {
    lastFailure = "node %d: %s".formatted(nodeId, message);
    if (failedNodeIds.add(nodeId)) {
      LoggerFactory.getLogger(WriteRun.class).info("A writer failed: {}", lastFailure);
    }
  }

  /** A node may have reached none of its peers, and only now can its partitions run elsewhere. */
  private PartitionSet acceptByNode(List<WriteReceipt> receipts, ReceiptConsumer consumer) {
    PartitionSet accepted = PartitionSet.EMPTY;
    ListMultimap<Integer, WriteReceipt> receiptsByNode =
        Multimaps.index(receipts, WriteReceipt::nodeId);
    for (int nodeId : receiptsByNode.keySet()) {
      List<WriteReceipt> group = receiptsByNode.get(nodeId);
      PartitionSet partitions = PartitionSet.collectUnion(group, WriteReceipt::collectPartitions);
      boolean hasShortTimeout = hasUntriedReplicas(partitions, nodeId);
      try {
        consumer.acceptReceipts(
            group, hasShortTimeout ? COPY_TIMEOUT : context.availabilityTimeout());
        accepted = accepted.plus(partitions);
      } catch (SqlException e) {
        if (e.getSqlState() != SqlState.SERIALIZATION_FAILURE
            || !(hasShortTimeout || hasUntriedReplicas(partitions, nodeId))) {
          throw e;
        }
        recordFailure(nodeId, e.getMessage());
      }
    }
    return accepted;
  }

  /** Returns whether each partition has another live replica that has not failed. */
  private boolean hasUntriedReplicas(PartitionSet partitions, int nodeId) {
    return Arrays.stream(partitions.toIndexes())
        .allMatch(
            index ->
                listLiveReplicas(index).stream()
                    .anyMatch(other -> other != nodeId && !failedNodeIds.contains(other)));
  }

  private String getRoleName() {
    return Objects.requireNonNullElse(context.roleName(), "");
  }

  private long getTimeNanos() {
    return context.transport().getEventLoop().getTimeNanos();
  }

  private final class Sink implements WriteSink {
    private final Function<List<WriteReceipt>, PartitionSet> acceptor;

    Sink(Function<List<WriteReceipt>, PartitionSet> acceptor) {
      this.acceptor = acceptor;
    }

    @Override
    public ClusterState getState() {
      return context.metadata().getLastKnownState().replaceManifest(state.manifest());
    }

    @Override
    public boolean isAvoided(int nodeId) {
      return failedNodeIds.contains(nodeId) || !context.nodes().isResponsive(nodeId);
    }

    /** An exception ends the batch's thread's wait, which then stops the write. */
    @Override
    public CompletableFuture<PartitionSet> acceptResults(List<byte[]> results) {
      CompletableFuture<PartitionSet> accepted = new CompletableFuture<>();
      tasks.add(() -> accepted.complete(acceptor.apply(decodeReceipts(results))));
      return accepted;
    }

    private static List<WriteReceipt> decodeReceipts(List<byte[]> results) {
      return results.stream()
          .flatMap(
              rows -> Receipts.decodeReceipts(Batch.fromBytes(rows), WriteReceipt.class).stream())
          .toList();
    }

    @Override
    public void checkMissing(PartitionSet missing, Duration timeWithoutProgress) {
      int index = missing.toIndexes()[0];
      List<Integer> replicas = listLiveReplicas(index);
      Manifest latest = context.metadata().getLastKnownState().manifest();
      boolean isRefused = !replicas.isEmpty() && Collections.disjoint(replicas, failedNodeIds);
      if (isRefused
          && timeWithoutProgress.compareTo(REFUSAL_TIMEOUT) > 0
          && latest.getEntry(index).contentId() != state.manifest().getEntry(index).contentId()) {
        throw new ReplicaRefusalException(
            problem,
            "no live replica of partition %d has the version that was read".formatted(index));
      }
      if (timeWithoutProgress.compareTo(context.availabilityTimeout()) > 0) {
        String cause =
            isRefused
                ? "node %d is not current; see cohash.lost_partitions"
                    .formatted(replicas.getFirst())
                : Objects.requireNonNullElse(lastFailure, "no replica is up");
        throw LoadContext.createRetryableError(
            "%s: partition %d had no working replica for %d s: %s"
                .formatted(problem, index, context.availabilityTimeout().toSeconds(), cause));
      }
    }
  }
}
