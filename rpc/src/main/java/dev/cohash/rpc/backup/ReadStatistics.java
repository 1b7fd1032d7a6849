package dev.cohash.rpc.backup;

import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.rpc.Request;
import java.util.Map;

/**
 * Asks a node for the statistics that its replicas have recorded. It skips those that it lacks.
 *
 * @param contentIds by partition index, as of {@code loadVersion}
 */
public record ReadStatistics(long loadVersion, Map<Integer, Long> contentIds)
    implements Request<ReadStatistics.Response> {
  public record Response(Map<Integer, PartitionStatistics> statisticsByPartition) {}
}
