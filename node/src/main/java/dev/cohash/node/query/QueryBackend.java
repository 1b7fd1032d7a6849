package dev.cohash.node.query;

import dev.cohash.rpc.query.Task;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The storage, engine and threads behind a {@link QueryService}. No method blocks. */
public interface QueryBackend {
  /**
   * The encoded result of the first {@code partitionCount} partitions of an execution.
   *
   * @param cpuNanos the CPU time of one worker, which other queries do not lengthen
   */
  record ChunkResult(byte[] rows, int partitionCount, long cpuNanos) {}

  /** The executions of one task, which share their lookups and are canceled together. */
  interface Execution {
    /**
     * Executes partitions in order, and starts none but the first after {@code timeSlice}. It fails
     * with {@code DATA_CORRUPTED} or {@code IO_ERROR} if one of them cannot be read.
     */
    CompletableFuture<ChunkResult> executePartitions(
        int[] partitionIndexes, long[] contentIds, Duration timeSlice);

    /** Returns whether an execution has processed rows since the previous call. */
    boolean pollActivity();

    void cancelExecution();
  }

  /** Returns the row count of a replica, or nothing if this node lacks that content id. */
  OptionalLong findRowCount(int partitionIndex, long contentId);

  /** Completes once the commit of {@code loadVersion} is applied here, or cannot be soon. */
  CompletableFuture<?> awaitVersion(long loadVersion);

  Execution openExecution(Task task);

  /** Merges encoded results of disjoint sets of partitions. */
  CompletableFuture<byte[]> mergeResults(Task task, List<byte[]> results);

  /** Returns how many executions can use a core each. */
  int getWorkerCount();
}
