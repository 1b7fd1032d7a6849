package dev.cohash.rpc.load;

import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import java.util.Map;

/** Asks which partitions have rows that equal {@code rows} in {@code columnIndexes}. */
public record FindRows(
    int tableId,
    Batch rows,
    List<Integer> columnIndexes,
    long loadVersion,
    List<PartitionContent> partitions)
    implements Request<FindRows.Response>, Bulk {
  /** Has each partition that the node holds. Of several equal rows it lists only the first. */
  public record Response(Map<Integer, int[]> rowIndexesByPartition) {}
}
