package dev.cohash.dispatch.node;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.GroupSample;
import dev.cohash.common.vector.HashRange;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.scheduler.Worker;
import dev.cohash.engine.profile.OperatorProfile;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The storage, engine and threads behind a {@link QueryService}. No method blocks. */
public interface QueryBackend {
  /** One version of a partition, which stays readable while this object is referenced. */
  interface Replica {
    long getRowCount();

    boolean isBucketed();

    /** Returns whether a large partition that is not bucketed yet can be read by bucket. */
    default boolean canComputeBuckets() {
      return false;
    }

    /** A computed bucket costs a scan of all keys, which pays only for the smallest sample. */
    default boolean hasBucketSteps(Task task) {
      return !task.isWrite()
          && (isBucketed() || (task.policy().goal().isSmallest() && canComputeBuckets()));
    }
  }

  /** A task whose executions share their lookups. */
  interface PreparedTask {
    /**
     * Executes the steps that {@code worker} draws, and returns their encoded result. It fails with
     * {@code DATA_CORRUPTED} or {@code IO_ERROR} if one of them cannot be read.
     *
     * @param replicas the partitions of the worker's queue, by index
     */
    CompletableFuture<byte[]> executeSteps(Worker worker, Map<Integer, Replica> replicas);

    /** Returns the totals of its operators so far, if its task profiles them. */
    default List<OperatorProfile> listOperators() {
      return List.of();
    }
  }

  /**
   * The inputs of one merge of a hash range.
   *
   * @param results encoded results of the fragment, which may have rows of other ranges
   * @param mergedParts what other nodes have merged of the range
   * @param replicated null unless this node owns the range, and so runs the rest of {@code plan}
   */
  record RangeMerge(
      byte[] plan,
      HashRange range,
      List<byte[]> results,
      List<byte[]> mergedParts,
      @Nullable Replica replicated) {}

  /** Returns nothing if this node lacks that content id. */
  Optional<Replica> findReplica(int partitionIndex, long contentId);

  /** Completes once the commit of {@code loadVersion} is applied here, or cannot be soon. */
  CompletableFuture<?> awaitVersion(long loadVersion);

  /** Prepares a task over the {@code replicated} tables; its executions charge {@code memory}. */
  PreparedTask prepareTask(Task task, Replica replicated, MemoryAccount memory);

  /** Merges encoded results of disjoint sets of buckets. */
  CompletableFuture<byte[]> mergeResults(
      Task task, List<byte[]> results, BooleanSupplier cancellation);

  /** Returns the sample of the union of encoded {@code results} and those of {@code samples}. */
  CompletableFuture<GroupSample> mergeSamples(
      Task task, List<byte[]> results, List<GroupSample> samples);

  /** Executes {@code merge} as the only step of {@code worker}, and returns its encoded result. */
  CompletableFuture<byte[]> mergeRange(Worker worker, RangeMerge merge);

  /** Returns how many executions can use a core each. */
  int getCoreCount();

  MemoryPool getMemoryPool();
}
