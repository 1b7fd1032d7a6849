package dev.cohash.rpc.replication;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.Map;

/**
 * Has a node scan replicas for the statistics of their live rows. It skips those that it lacks.
 *
 * @param contentIds by partition index
 */
public record MeasureStatistics(Map<Integer, Long> contentIds)
    implements Request<MeasureStatistics.Response>, Bulk {
  public record Response(Map<Integer, PartitionEntry> entriesByPartition) {}
}
