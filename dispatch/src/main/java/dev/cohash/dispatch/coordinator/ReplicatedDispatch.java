package dev.cohash.dispatch.coordinator;

import dev.cohash.common.query.MissingReason;
import dev.cohash.dispatch.attempt.CellAggregation;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.CellLayout;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Progress;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a fragment over only replicated tables, as one partition that every node replicates. */
final class ReplicatedDispatch implements Dispatch {
  private static final PartitionSet ONLY_PARTITION = PartitionSet.fromIndexes(0);

  private final CellAggregation aggregation;
  private final PartitionSet allPartitions;

  ReplicatedDispatch(QueryContext query, Task task, long deadlineNanos, Runnable listener) {
    allPartitions = PartitionSet.createRange(query.getPartitionCount());
    List<NodeInfo> nodes =
        query.state().placement().getNodeIds().stream().map(query.state()::getNode).toList();
    // Queries rotate over the first node of each cell, to which a connection is open.
    List<List<Integer>> cells = query.state().placement().cells();
    int cellIndex = query.requester().getRandom().nextInt(cells.size());
    int firstIndex = cells.stream().limit(cellIndex).mapToInt(List::size).sum();
    int[] replicaIndexes =
        IntStream.range(0, nodes.size())
            .map(index -> (firstIndex + index) % nodes.size())
            .toArray();
    Assignment assignment =
        new Assignment(
            task,
            deadlineNanos - query.getTimeNanos(),
            new long[] {task.replicatedContentId()},
            new CellLayout(nodes, new int[][] {replicaIndexes}, new int[0], List.of()));
    aggregation = new CellAggregation(query.requester(), ONLY_PARTITION, assignment, listener);
  }

  @Override
  public void startDispatch() {
    aggregation.setRequired(ONLY_PARTITION);
  }

  @Override
  public boolean isFinished() {
    return aggregation.isFinished();
  }

  @Override
  public @Nullable RemoteError getError() {
    return aggregation.getError();
  }

  /** Reports all partitions as included if a node answered, and otherwise none. */
  @Override
  public Outcome closeDispatch() {
    List<PartialResult> results = aggregation.getResults();
    Progress progress = aggregation.getProgress();
    MissingReason reason = aggregation.isFinished() ? MissingReason.DOWN : MissingReason.LATE;
    aggregation.closeSource();
    return results.isEmpty()
        ? new Outcome(
            results, PartitionSet.EMPTY, Map.of(reason, allPartitions), progress.usage(), null)
        : new Outcome(results, allPartitions, Map.of(), progress.usage(), null);
  }
}
