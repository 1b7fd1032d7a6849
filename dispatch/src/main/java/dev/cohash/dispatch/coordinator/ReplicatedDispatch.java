package dev.cohash.dispatch.coordinator;

import com.google.common.primitives.Ints;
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
import java.util.Collections;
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
    int[] replicaIndexes = IntStream.range(0, nodes.size()).toArray();
    Collections.shuffle(Ints.asList(replicaIndexes), query.requester().getRandom());
    List<Integer> avoidedIndexes =
        IntStream.range(0, nodes.size())
            .filter(index -> query.health().wasRecentlyDown(nodes.get(index)))
            .boxed()
            .toList();
    Assignment assignment =
        new Assignment(
            task,
            deadlineNanos - query.getTimeNanos(),
            new long[] {task.replicatedContentId()},
            new CellLayout(nodes, new int[][] {replicaIndexes}, new int[0], avoidedIndexes));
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
