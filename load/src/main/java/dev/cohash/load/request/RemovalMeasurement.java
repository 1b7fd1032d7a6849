package dev.cohash.load.request;

import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.load.context.LoadContext;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.MeasureRemovals;
import dev.cohash.rpc.load.PartitionContent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks the replicas what a staged batch would delete or replace, so that the manifest's counts and
 * sums stay exact. A concurrent change to those rows makes the commit conflict.
 */
public final class RemovalMeasurement
    extends ReplicaRequests<MeasureRemovals.Response, PartitionStatistics> {
  private final ClusterState state;
  private final long stagingId;
  private final Map<Integer, PartitionStatistics> removals = new HashMap<>();

  public RemovalMeasurement(LoadContext context, ClusterState state, long stagingId) {
    super(context);
    this.state = state;
    this.stagingId = stagingId;
  }

  /** Returns {@code deltas} with the removed rows subtracted from their statistics. */
  public List<PartitionDelta> subtractRemovedRows(
      List<PartitionDelta> deltas, Set<Integer> partitionIndexes) {
    askPartitions(partitionIndexes, "the rows to delete or replace cannot be read");
    return deltas.stream()
        .map(
            delta ->
                new PartitionDelta(
                    delta.partitionIndex(),
                    delta
                        .statistics()
                        .merge(
                            removals.getOrDefault(
                                delta.partitionIndex(), PartitionStatistics.EMPTY)),
                    delta.holderNodeIds()))
        .toList();
  }

  @Override
  Request<MeasureRemovals.Response> createRequest(List<Integer> partitionIndexes) {
    return new MeasureRemovals(
        stagingId,
        state.getLoadVersion(),
        PartitionContent.listContents(state.manifest(), partitionIndexes));
  }

  @Override
  int countKeys(List<Integer> partitionIndexes) {
    return 0;
  }

  @Override
  Map<Integer, PartitionStatistics> getAnswers(MeasureRemovals.Response response) {
    return response.statisticsByPartition();
  }

  @Override
  boolean acceptAnswer(int partitionIndex, PartitionStatistics statistics) {
    removals.put(partitionIndex, statistics);
    return true;
  }
}
