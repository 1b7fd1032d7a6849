package dev.cohash.node.query;

import dev.cohash.rpc.query.Task;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The storage, engine and threads behind a {@link QueryService}. No method blocks. */
public interface QueryBackend {
  /** The executions of one task, which share their lookups and are canceled together. */
  interface Execution {
    /**
     * Returns the encoded result of some partitions. It fails with {@code DATA_CORRUPTED} or {@code
     * IO_ERROR} if one of them cannot be read.
     */
    CompletableFuture<byte[]> executePartitions(int[] partitionIndexes, long[] contentIds);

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
