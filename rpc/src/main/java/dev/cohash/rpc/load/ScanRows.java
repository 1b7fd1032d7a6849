package dev.cohash.rpc.load;

import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one page of the live rows of a table in one partition.
 *
 * @param cursor null for the first page
 */
public record ScanRows(
    FindKeys.Output output, long loadVersion, PartitionContent partition, @Nullable Cursor cursor)
    implements Request<ScanRows.Response>, Bulk {
  /** Ordinals differ between replicas and after compaction, and so does {@code layoutId}. */
  public record Cursor(long layoutId, int ordinal) {}

  /**
   * Consecutive rows, in no particular order.
   *
   * @param nextCursor null on the last page
   * @param splitHashes the hashes of the table's keys whose children the replica spreads over its
   *     buckets
   */
  public record Page(Batch rows, @Nullable Cursor nextCursor, List<Long> splitHashes) {}

  /** Has no page unless the node holds the content id, undisputed, in the layout of the cursor. */
  public record Response(Map<Integer, Page> pagesByPartition, boolean isDisputed) {}
}
