package dev.cohash.metadata.repair;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.cohash.metadata.placement.FailureDomains;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.rpc.replication.PendingDelta;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Chooses further holders for pending deltas that too few of their holders can keep. */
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
    state.placement().getReplicaNodeIds(partitionIndex).stream()
        .filter(id -> inventory.findStoredVersion(id, partitionIndex) >= delta.loadVersion())
        .forEach(copyIds::add);
    if (copyIds.stream().noneMatch(inventory.reports()::containsKey)) {
      return List.of();
    }
    copyIds.retainAll(usableIds);
    return selectAdditions(partitionIndex, copyIds).stream()
        .map(nodeId -> new Command.AddHolders.Holder(partitionIndex, delta.stagingId(), nodeId))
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
