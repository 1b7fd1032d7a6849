package dev.cohash.rpc.load;

import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;

/** Asks which primary keys of a table exist in some partitions, at one load version. */
public record FindKeys(int tableId, long loadVersion, List<Probe> probes)
    implements Request<FindKeys.Response>, Bulk {
  /** Searches each of {@code partitions} for all {@code keys}. */
  public record Probe(Batch keys, List<PartitionVersion> partitions) {}

  public record PartitionVersion(int partitionIndex, long contentId) {}

  /** Has a result for each partition that the node holds at the requested content id. */
  public record Response(List<PartitionResult> results) {}

  /** {@code keyIndexes} are the rows of the partition's probe that exist in it. */
  public record PartitionResult(int partitionIndex, int[] keyIndexes) {}
}
