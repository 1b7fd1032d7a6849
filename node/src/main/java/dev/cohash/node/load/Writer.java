package dev.cohash.node.load;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.NodeErrors;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.FetchRows;
import dev.cohash.rpc.load.WriteJob;
import dev.cohash.rpc.load.WriteReceipt;
import dev.cohash.rpc.load.WriterStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One execution of a write's task, and its requests to other processes. Confined to one thread.
 *
 * @param failedPeerIds the nodes to which no writer of the task sends further deltas
 * @param offeredPages by writer id, the rows that this node offers to coordinators
 */
record Writer(
    long id,
    WriteJob job,
    int nodeId,
    Transport transport,
    ExecutionContext context,
    Set<Integer> failedPeerIds,
    Map<Long, List<FetchRows.Page>> offeredPages) {
  /** A grant may need a Raft commit, and so an election. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  Writer(
      WriteJob job,
      int nodeId,
      Transport transport,
      ExecutionContext context,
      Set<Integer> failedPeerIds,
      Map<Long, List<FetchRows.Page>> offeredPages) {
    this(
        ThreadLocalRandom.current().nextLong(),
        job,
        nodeId,
        transport,
        context,
        failedPeerIds,
        offeredPages);
  }

  <R> CompletableFuture<R> askCoordinator(Request<R> request) {
    return transport.sendRequest(job.coordinator(), request, REQUEST_TIMEOUT);
  }

  /** Waits without stalling, and fails if the task is canceled or loses its memory. */
  <T> T awaitResult(CompletableFuture<T> future) {
    return Futures.awaitResult(future, this::checkCancellation);
  }

  void checkCancellation() {
    new ExecutionLimits(context.cancellation(), context.memory()).checkCancellation();
  }

  void reportProgress(int partitionIndex, long rowCount) {
    transport.sendMessage(
        job.coordinator(), new WriterStatus(job.id(), nodeId, partitionIndex, rowCount, null));
  }

  /**
   * Returns the error to fail with. After a fault of this node, it is one that makes the query tree
   * ask another replica. The tree drops its message, so the coordinator is told directly.
   */
  SqlException reportFailure(SqlException error) {
    if (!NodeErrors.isNodeFailure(error) || error.getSqlState() == SqlState.QUERY_CANCELED) {
      return error;
    }
    transport.sendMessage(
        job.coordinator(), new WriterStatus(job.id(), nodeId, 0, 0, error.getMessage()));
    // The node itself finds out which of the writer's partitions is damaged.
    return error.getSqlState() == SqlState.DATA_CORRUPTED
        ? error
        : new SqlException(SqlState.CONNECTION_FAILURE, error.getMessage(), null, error);
  }

  /** Returns the receipt of a writer that has staged nothing. */
  WriteReceipt createReceipt(Map<Integer, PartitionStatistics> statisticsByPartition) {
    return new WriteReceipt(
        nodeId,
        id,
        0,
        statisticsByPartition.entrySet().stream()
            .map(entry -> WriteReceipt.Partition.createEmpty(entry.getKey(), entry.getValue()))
            .toList(),
        KeyRanges.EMPTY,
        KeyRanges.EMPTY);
  }
}
