package dev.cohash.metadata.repair;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Chooses further holders for pending deltas that too few of their holders can keep, and ends the
 * duty of those that leave.
 */
final class HolderPlanner {
  private record Copies(int partitionIndex, Set<Integer> nodeIds) {}

  private final ReplicaInventory inventory;
  private final MetadataState state;
  private final Set<Integer> usableIds;
  private final Set<Integer> candidateIds;
  private final int requiredCount;
  private final FailureDomains domains;
  private final Map<Copies, List<Integer>> additions = new HashMap<>();
  private final Multiset<Integer> selectedIds = HashMultiset.create();

  /** Only the holders among {@code usableIds} count as copies. */
  HolderPlanner(ReplicaInventory inventory, Set<Integer> usableIds) {
    this.inventory = inventory;
    this.usableIds = usableIds;
    state = inventory.state();
    candidateIds =
        Sets.intersection(inventory.findWritableNodeIds(), state.getServingNodeIds())
            .immutableCopy();
    requiredCount = state.placement().getRequiredCopyCount();
    domains = state.membership().computeFailureDomains();
  }

  /** Returns none if no node that may have the delta is reachable. */
  List<Command.AddHolders.Holder> planHolders(int partitionIndex, PendingDelta delta) {
    Set<Integer> copyIds = new HashSet<>(delta.holderNodeIds());
    if (domains.hasEnoughCopies(Sets.intersection(copyIds, usableIds), requiredCount)) {
      return List.of();
    }
    copyIds.addAll(listAppliedCopies(partitionIndex, delta));
    if (copyIds.stream().noneMatch(inventory.reports()::containsKey)) {
      return List.of();
    }
    copyIds.retainAll(usableIds);
    return selectAdditions(partitionIndex, copyIds).stream()
        .map(nodeId -> new Command.AddHolders.Holder(partitionIndex, delta.stagingId(), nodeId))
        .toList();
  }

  /** Returns the removal of each drained holder whose deltas enough other nodes report to have. */
  List<Command> planRemovals() {
    Set<Integer> holderIds = new TreeSet<>();
    Set<Integer> neededIds = new HashSet<>();
    Set<Integer> drainedIds = new HashSet<>(state.membership().decommissionedNodeIds());
    state.placement().getNodeIds().forEach(drainedIds::remove);
    state
        .staging()
        .pendingDeltas()
        .forEach(
            (index, deltas) -> {
              for (PendingDelta delta : deltas) {
                if (!Collections.disjoint(drainedIds, delta.holderNodeIds())) {
                  (hasEnoughOtherCopies(index, delta) ? holderIds : neededIds)
                      .addAll(delta.holderNodeIds());
                }
              }
            });
    return holderIds.stream()
        .filter(id -> drainedIds.contains(id) && !neededIds.contains(id))
        .<Command>map(
            id -> new Command.RemoveHolder(state.placement().version(), id, state.getLoadVersion()))
        .toList();
  }

  private boolean hasEnoughOtherCopies(int partitionIndex, PendingDelta delta) {
    Set<Integer> copyIds = new HashSet<>(listAppliedCopies(partitionIndex, delta));
    for (int nodeId : delta.holderNodeIds()) {
      NodeReport report = inventory.reports().get(nodeId);
      // Each addition of holders changes the placement's version.
      if (report != null
          && report.version().placementVersion() == state.placement().version()
          && report.heldVersion() >= delta.loadVersion()) {
        copyIds.add(nodeId);
      }
    }
    return domains.hasEnoughCopies(Sets.intersection(copyIds, usableIds), requiredCount);
  }

  private List<Integer> listAppliedCopies(int partitionIndex, PendingDelta delta) {
    return state.placement().getReplicaNodeIds(partitionIndex).stream()
        .filter(id -> inventory.findStoredVersion(id, partitionIndex) >= delta.loadVersion())
        .toList();
  }

  /** Returns the nodes that, with {@code copyIds}, are enough holders, as far as there are any. */
  List<Integer> selectAdditions(int partitionIndex, Set<Integer> copyIds) {
    return additions.computeIfAbsent(new Copies(partitionIndex, copyIds), this::selectNodes);
  }

  /**
   * Prefers another failure domain, then a replica, the partition's cell, and the least selected.
   */
  private List<Integer> selectNodes(Copies copies) {
    List<Integer> replicaIds = state.placement().getReplicaNodeIds(copies.partitionIndex());
    int cellIndex = state.placement().findCellIndex(replicaIds.getFirst());
    List<Integer> cell = cellIndex < 0 ? List.of() : state.placement().cells().get(cellIndex);
    Set<Integer> nodeIds = new HashSet<>(copies.nodeIds());
    List<Integer> addedIds = new ArrayList<>();
    while (!domains.hasEnoughCopies(nodeIds, requiredCount)) {
      // Searching all nodes for each partition of a zone would block the event loop for seconds.
      List<Integer> localIds =
          Stream.concat(replicaIds.stream(), cell.stream())
              .filter(
                  id ->
                      candidateIds.contains(id)
                          && !nodeIds.contains(id)
                          && domains.isIdealAddition(id, nodeIds))
              .toList();
      Optional<Integer> addedId =
          (localIds.isEmpty() ? candidateIds : localIds)
              .stream()
                  .filter(id -> domains.isUsefulCopy(id, nodeIds, requiredCount))
                  .min(
                      domains
                          .compareAdditions(nodeIds)
                          .thenComparing(id -> !replicaIds.contains(id))
                          .thenComparing(id -> !cell.contains(id))
                          .thenComparingInt(selectedIds::count)
                          .thenComparingInt(id -> id));
      if (addedId.isEmpty()) {
        break;
      }
      nodeIds.add(addedId.get());
      addedIds.add(addedId.get());
      selectedIds.add(addedId.get());
    }
    return addedIds;
  }
}
