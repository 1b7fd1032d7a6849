package dev.cohash.dispatch.coordinator;

import dev.cohash.common.query.MissingReason;
import dev.cohash.dispatch.attempt.CellAggregation;
import dev.cohash.dispatch.attempt.GroupMeter;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.CellLayout;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Progress;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.membership.FailureDetector;
import dev.cohash.rpc.membership.FailureDetector.PeerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs a fragment over only replicated tables, as one partition that every node replicates. */
final class ReplicatedDispatch implements Dispatch {
  private static final PartitionSet ONLY_PARTITION = PartitionSet.fromIndexes(0);

  /** A late response makes the round ping all candidates, so it starts with few. */
  private static final int FIRST_CANDIDATE_COUNT = 16;

  private final QueryContext query;
  private final Task task;
  private final long deadlineNanos;
  private final Runnable listener;
  private final PartitionSet allPartitions;

  /** In random order. */
  private final List<NodeInfo> allNodes;

  private List<NodeInfo> candidates;
  private CellAggregation aggregation;

  ReplicatedDispatch(QueryContext query, Task task, long deadlineNanos, Runnable listener) {
    this.query = query;
    this.task = task;
    this.deadlineNanos = deadlineNanos;
    this.listener = listener;
    allPartitions = PartitionSet.createRange(query.getPartitionCount());
    allNodes = new ArrayList<>(query.topology().getPlacedNodes());
    Collections.shuffle(allNodes, query.requester().getRandom());
    candidates = allNodes.subList(0, Math.min(allNodes.size(), FIRST_CANDIDATE_COUNT));
    aggregation = createAggregation();
  }

  private CellAggregation createAggregation() {
    int[] replicaIndexes = IntStream.range(0, candidates.size()).toArray();
    List<Integer> avoidedIndexes =
        IntStream.range(0, candidates.size())
            .filter(index -> query.health().wasRecentlyDown(candidates.get(index)))
            .boxed()
            .toList();
    Assignment assignment =
        new Assignment(
            task,
            deadlineNanos - query.getTimeNanos(),
            new long[] {task.replicatedContentId()},
            new CellLayout(candidates, new int[][] {replicaIndexes}, new int[0], avoidedIndexes));
    return new CellAggregation(query.requester(), ONLY_PARTITION, assignment, this::handleChange);
  }

  /** Makes all nodes candidates once none of the first ones can answer. */
  private void handleChange() {
    FailureDetector detector = query.requester().getDetector();
    if (candidates.size() < allNodes.size()
        && aggregation.getResults().isEmpty()
        && aggregation.getError() == null
        && (aggregation.isFinished() || candidates.stream().allMatch(this::isSuspected))) {
      aggregation.closeSource();
      candidates = allNodes;
      candidates.forEach(node -> detector.probePeer(node.getAddress()));
      aggregation = createAggregation();
      startDispatch();
    }
    listener.run();
  }

  private boolean isSuspected(NodeInfo node) {
    Duration timeout = Duration.ofNanos(Math.max(0, deadlineNanos - query.getTimeNanos()) / 3);
    return query.requester().getDetector().getStatus(node.getAddress(), timeout)
        == PeerStatus.SUSPECTED;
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

  @Override
  public List<GroupMeter> listMeters() {
    return List.of(aggregation.getMeter());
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
