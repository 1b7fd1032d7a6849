package dev.cohash.metadata.repair;

import com.google.common.collect.Sets;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.Command.ChangeBacklogs.Change;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.cluster.PartitionPlacement;
import dev.cohash.rpc.replication.Backlog;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Keeps the metadata from growing while a replica is down, by moving the oldest pending deltas of
 * its partitions into {@link Backlog}s. A delta moves only once a replica has applied it, and two
 * holders in separate failure domains have stored it with all earlier ones.
 */
final class BacklogPlanner {
  /** The latest deltas stay pending, so that a node recognizes a recent copy of the partition. */
  private static final int MIN_PENDING_COUNT = 16;

  /** With more pending deltas, a holder that is down is replaced without a grace period. */
  private static final int MAX_PENDING_COUNT = 2 * ReplicaInventory.MAX_DELTA_COUNT_WHILE_DOWN;

  private final ReplicaInventory inventory;
  private final MetadataState state;
  private final FailureDomains domains;
  private final Set<Integer> writableIds;
  private final Set<Integer> usableIds;
  private final Map<Integer, Long> copyVersions;
  private final HolderPlanner holderPlanner;

  /**
   * @param usableIds the nodes that are neither lost nor decommissioned
   * @param copyVersions from {@link ReportHistory#findCopyVersions}
   */
  BacklogPlanner(
      ReplicaInventory inventory, Set<Integer> usableIds, Map<Integer, Long> copyVersions) {
    this.copyVersions = copyVersions;
    this.inventory = inventory;
    this.usableIds = usableIds;
    state = inventory.state();
    domains = state.membership().computeFailureDomains();
    writableIds = inventory.findWritableNodeIds();
    holderPlanner = new HolderPlanner(inventory, usableIds);
  }

  /** Returns those of a partition's pending deltas that are due to join its backlog. */
  static List<PendingDelta> selectNextDeltas(List<PendingDelta> deltas) {
    return deltas.size() > ReplicaInventory.MAX_DELTA_COUNT_WHILE_DOWN
        ? deltas.subList(0, deltas.size() - MIN_PENDING_COUNT)
        : List.of();
  }

  /** Skips {@code releasedIndexes}, the partitions whose backlogs a release is about to end. */
  Optional<Command> planChanges(Set<Integer> releasedIndexes) {
    Map<Integer, Change> changes = new TreeMap<>();
    for (int index : Sets.difference(state.staging().pendingDeltas().keySet(), releasedIndexes)) {
      if (index != PartitionEntry.REPLICATED_PARTITION_INDEX) {
        Backlog backlog = state.staging().backlogs().get(index);
        (backlog == null ? planCreation(index) : planChange(index, backlog))
            .ifPresent(change -> changes.put(index, change));
      }
    }
    return changes.isEmpty()
        ? Optional.empty()
        : Optional.of(new Command.ChangeBacklogs(state.placement().version(), changes));
  }

  private Optional<Change> planCreation(int partitionIndex) {
    List<PendingDelta> deltas = selectNextDeltas(state.staging().getPendingDeltas(partitionIndex));
    if (deltas.isEmpty() || findMaxVersion(partitionIndex) < deltas.getFirst().loadVersion()) {
      return Optional.empty();
    }
    List<Integer> replicaIds =
        state.placement().getReplicaNodeIds(partitionIndex).stream()
            .filter(writableIds::contains)
            .toList();
    return Optional.of(addHolders(partitionIndex, replicaIds, writableIds))
        .filter(this::hasEnoughCopies)
        .map(holderIds -> new Change(deltas.getFirst().loadVersion() - 1, holderIds));
  }

  /** Removes a holder only once enough others have the whole backlog. */
  private Optional<Change> planChange(int partitionIndex, Backlog backlog) {
    List<Integer> completeIds =
        backlog.holderNodeIds().stream()
            .filter(writableIds::contains)
            .filter(id -> getStoredVersion(id, partitionIndex) >= backlog.lastVersion())
            .toList();
    Change change;
    if (hasEnoughCopies(completeIds)) {
      long version =
          completeIds.stream()
              .mapToLong(id -> getStoredVersion(id, partitionIndex))
              .reduce(findMaxVersion(partitionIndex), Math::min);
      List<Integer> holderIds =
          backlog.holderNodeIds().stream()
              .filter(id -> completeIds.contains(id) || isFullLastReplica(id, partitionIndex))
              .toList();
      change = new Change(Math.max(version, backlog.lastVersion()), holderIds);
    } else {
      boolean isUrgent =
          state.staging().getPendingDeltas(partitionIndex).size() > MAX_PENDING_COUNT;
      change =
          new Change(
              backlog.lastVersion(),
              addHolders(
                  partitionIndex, backlog.holderNodeIds(), isUrgent ? writableIds : usableIds));
    }
    long nextVersion = state.staging().getPendingDeltas(partitionIndex).getFirst().loadVersion();
    return change.loadVersion() >= nextVersion
            || !change.holderNodeIds().equals(backlog.holderNodeIds())
        ? Optional.of(change)
        : Optional.empty();
  }

  /**
   * Returns whether a node that cannot write has the only replica to which the pending deltas
   * apply. It could not fetch a batch again, so it keeps its backlog until another replica has
   * caught up.
   */
  private boolean isFullLastReplica(int nodeId, int partitionIndex) {
    NodeReport report = inventory.reports().get(nodeId);
    return report != null
        && report.hasWriteFailure()
        && state.placement().getReplicaNodeIds(partitionIndex).stream()
            .filter(id -> inventory.findStoredVersion(id, partitionIndex) != NodeReport.UNKNOWN)
            .toList()
            .equals(List.of(nodeId));
  }

  /**
   * Returns the load version up to which deltas may leave the pending ones. The rest must lead from
   * the content of a serving replica, and from that of any copy in progress, to the latest.
   */
  private long findMaxVersion(int partitionIndex) {
    PartitionPlacement partition = state.placement().partitions().get(partitionIndex);
    boolean mayBeCopying = partition.isMoving() || writableIds.containsAll(partition.nodeIds());
    if (mayBeCopying
        && state.staging().getPendingDeltas(partitionIndex).size()
            <= ReplicaInventory.MAX_DELTA_COUNT_WHILE_UP) {
      return NodeReport.UNKNOWN;
    }
    return Math.min(
        copyVersions.getOrDefault(partitionIndex, Long.MAX_VALUE),
        partition.nodeIds().stream()
            .mapToLong(id -> inventory.findStoredVersion(id, partitionIndex))
            .reduce(NodeReport.UNKNOWN, Math::max));
  }

  /** Returns {@code holderIds}, with further nodes if those in {@code countedIds} are too few. */
  private List<Integer> addHolders(
      int partitionIndex, List<Integer> holderIds, Set<Integer> countedIds) {
    Set<Integer> copyIds = Sets.intersection(Set.copyOf(holderIds), countedIds).immutableCopy();
    return Stream.concat(
            holderIds.stream(), holderPlanner.selectAdditions(partitionIndex, copyIds).stream())
        .distinct()
        .toList();
  }

  private boolean hasEnoughCopies(List<Integer> nodeIds) {
    return domains.hasEnoughCopies(nodeIds, state.placement().getRequiredCopyCount());
  }

  private long getStoredVersion(int nodeId, int partitionIndex) {
    NodeReport report = inventory.reports().get(nodeId);
    // An earlier placement may have had another backlog of the partition.
    return report == null || report.version().placementVersion() != state.placement().version()
        ? NodeReport.UNKNOWN
        : report.backlogVersions().getOrDefault(partitionIndex, NodeReport.UNKNOWN);
  }
}
