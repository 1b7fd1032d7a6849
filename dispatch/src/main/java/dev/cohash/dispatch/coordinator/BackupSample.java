package dev.cohash.dispatch.coordinator;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import dev.cohash.dispatch.attempt.AttemptGroup;
import dev.cohash.dispatch.coordinator.Topology.Cell;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.rpc.cluster.NodeInfo;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.membership.FailureDetector.PeerStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Further partitions, which complete a planned sample that ends with too few for an answer. Their
 * nodes are polled directly, so no aggregator delays them. Their results are kept apart until the
 * round ends, so they interrupt no work of the planned sample. Confined to the event loop.
 */
final class BackupSample {
  /** The partitions of one node and cell. A result must not span cells, which merge its ranges. */
  private record Block(NodeInfo node, List<Integer> partitionIndexes) {}

  /** Each attempt has its own copy of the fragment, on the heap and on the network. */
  private static final int MAX_SENT_BYTES = 16 << 20;

  private final QueryContext query;
  private final int maxAttemptCount;
  private final AttemptGroup group;
  private final int minIncludedCount;
  private final int maxIncludedCount;
  private PartitionSet requested = PartitionSet.EMPTY;

  /**
   * @param group has no attempts yet
   * @param maxIncludedCount the size of the requested sample, which no answer exceeds
   */
  BackupSample(
      QueryContext query,
      AttemptGroup group,
      int fragmentBytes,
      int minIncludedCount,
      int maxIncludedCount) {
    this.query = query;
    maxAttemptCount = MAX_SENT_BYTES / fragmentBytes;
    this.group = group;
    this.minIncludedCount = minIncludedCount;
    this.maxIncludedCount = maxIncludedCount;
  }

  /**
   * Requests {@code redundancy} times the partitions that {@code included} lacks for an answer,
   * from at least that many random nodes if there are as many.
   *
   * @param excluded partitions that are not requested
   */
  void requestPartitions(PartitionSet included, PartitionSet excluded, int redundancy) {
    int shortfallCount = minIncludedCount - included.getCount();
    int remainingCount = redundancy * shortfallCount;
    for (Block block : listBlocks(included.plus(excluded).plus(requested))) {
      if (remainingCount <= 0) {
        return;
      }
      List<Integer> indexes = new ArrayList<>(block.partitionIndexes());
      Collections.shuffle(indexes, query.requester().getRandom());
      List<Integer> selected = indexes.subList(0, Math.min(shortfallCount, indexes.size()));
      remainingCount -= selected.size();
      // A result cannot be divided, and the last one that is needed must fit into the sample.
      for (List<Integer> chunk :
          Lists.partition(selected, maxIncludedCount - minIncludedCount + 1)) {
        if (group.getAllAttempts().size() == maxAttemptCount) {
          return;
        }
        PartitionSet partitions = PartitionSet.fromIndexes(Ints.toArray(chunk));
        requested = requested.plus(partitions);
        group.setRequired(requested);
        group.startDirectAttempt(block.node().getAddress(), partitions);
      }
    }
  }

  AttemptGroup getGroup() {
    return group;
  }

  List<PartialResult> getResults() {
    return group.getResults();
  }

  PartitionSet getOverrunning() {
    return group.getOverrunning();
  }

  Usage getUsage() {
    return group.getUsage();
  }

  /** Returns whether the results add enough partitions to {@code included} for an answer. */
  boolean coversShortfall(PartitionSet included) {
    PartitionSet added =
        PartitionSet.collectUnion(listDisjointResults(included), PartialResult::partitions);
    return included.getCount() + added.getCount() >= minIncludedCount;
  }

  /**
   * Returns the results to add to {@code included}: none if that suffices for an answer. They are
   * selected at random, since those that arrived first have less data.
   */
  List<PartialResult> selectResults(PartitionSet included) {
    List<PartialResult> selected = new ArrayList<>();
    if (included.getCount() < minIncludedCount) {
      List<PartialResult> candidates = new ArrayList<>(listDisjointResults(included));
      Collections.shuffle(candidates, query.requester().getRandom());
      int includedCount = included.getCount();
      for (PartialResult result : candidates) {
        if (includedCount + result.partitions().getCount() <= maxIncludedCount) {
          selected.add(result);
          includedCount += result.partitions().getCount();
        }
      }
    }
    return selected;
  }

  /** Cancels the outstanding work. */
  void closeSample() {
    group.closeGroup();
  }

  private List<PartialResult> listDisjointResults(PartitionSet included) {
    return group.getResults().stream()
        .filter(result -> !result.partitions().intersects(included))
        .toList();
  }

  /** Returns the blocks in random order, but those of recently restarted nodes last. */
  private List<Block> listBlocks(PartitionSet excluded) {
    List<Block> blocks = new ArrayList<>();
    for (Cell cell : query.topology().getCells()) {
      ListMultimap<NodeInfo, Integer> indexesByNode = LinkedListMultimap.create();
      for (int partitionIndex : cell.partitions().minus(excluded).toIndexes()) {
        findReplica(partitionIndex).ifPresent(node -> indexesByNode.put(node, partitionIndex));
      }
      indexesByNode.keySet().forEach(node -> blocks.add(new Block(node, indexesByNode.get(node))));
    }
    Collections.shuffle(blocks, query.requester().getRandom());
    blocks.sort(Comparator.comparing(block -> query.health().wasRecentlyDown(block.node())));
    return blocks;
  }

  private Optional<NodeInfo> findReplica(int partitionIndex) {
    return query.state().placement().getReplicaNodeIds(partitionIndex).stream()
        .map(query.state()::getNode)
        .filter(node -> !query.lostHolders().contains(node.getAddress()))
        .filter(node -> group.getPeerStatus(node.getAddress()) != PeerStatus.SUSPECTED)
        .min(Comparator.comparing(query.health()::wasRecentlyDown));
  }
}
