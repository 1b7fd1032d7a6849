package dev.cohash.rpc.load;

import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import java.util.Map;

/** Asks for the negated statistics of the rows that a staged batch would delete or replace. */
public record MeasureRemovals(long stagingId, long loadVersion, List<PartitionContent> partitions)
    implements Request<MeasureRemovals.Response>, Bulk {
  /** Has the partitions for which the node holds both the content id and the deltas. */
  public record Response(Map<Integer, PartitionStatistics> statisticsByPartition) {}
}
