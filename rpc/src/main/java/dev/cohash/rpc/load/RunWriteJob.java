package dev.cohash.rpc.load;

import dev.cohash.common.codec.Ignorable;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts or polls a job, and waits briefly for its progress. A job that is not polled is canceled.
 *
 * @param nodeId the intended node; another one that has taken over its address refuses
 * @param jobId random
 * @param definition null in every request but the first
 * @param receivedPageCount the returned pages that the sender has received so far
 * @param acceptsPages whether the sender has the memory for further pages
 * @param roleName the role whose memory and cores the job uses; null if it has none, or in a poll
 */
public record RunWriteJob(
    int nodeId,
    long jobId,
    @Nullable Definition definition,
    long receivedPageCount,
    boolean acceptsPages,
    @Ignorable @Nullable String roleName)
    implements Request<RunWriteJob.Progress>, Bulk {
  /**
   * The job skips each partition that the node lacks, and all if it lacks the replicated tables.
   *
   * @param isExclusive whether it runs without the role's other writes, after a lack of memory
   */
  public record Definition(
      long loadVersion,
      @Nullable Long replicatedContentId,
      List<PartitionContent> partitions,
      WriteTask task,
      @Ignorable boolean isExclusive) {}

  /**
   * The state of a job.
   *
   * @param rowCount the rows that its fragment has produced so far
   * @param result null until the job has ended and these are its last pages
   */
  public record Progress(
      long rowCount, List<ReturnedPage> pages, boolean hasMorePages, @Nullable Result result) {}

  /** Rows of the change with {@code changeIndex} that the coordinator has to route. */
  public record ReturnedPage(int changeIndex, Batch rows) {}

  /**
   * The outcome of a job.
   *
   * @param receipts one for each partition that it did not skip
   * @param holderNodeIds the nodes that have all deltas of the job on stable storage
   * @param keys covers the primary keys in the deltas, like {@code parentKeys} the parents of the
   *     written and deleted rows if deletions cascade from those
   */
  public record Result(
      List<Receipt> receipts, List<Integer> holderNodeIds, KeyRanges keys, KeyRanges parentKeys) {}

  /**
   * The deltas that a job wrote for one partition. {@code deletionCount} counts their deleted keys.
   */
  public record Receipt(
      int partitionIndex,
      int deltaCount,
      long byteCount,
      long deletionCount,
      PartitionStatistics statistics) {
    /** Returns the receipt of a job that has written no delta. */
    public static Receipt createEmpty(int partitionIndex, PartitionStatistics statistics) {
      return new Receipt(partitionIndex, 0, 0, 0, statistics);
    }
  }
}
