package dev.cohash.metadata.repair;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.Witnesses;
import dev.cohash.rpc.replication.MetadataVersion;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/**
 * Moves the {@link Witnesses} toward the serving nodes that are not lost. Confined to the event
 * loop.
 */
final class WitnessPlanner {
  private long loggedCatalogVersion;

  Optional<Command> planChange(ReplicaInventory inventory, Set<Integer> lostNodeIds) {
    MetadataState state = inventory.state();
    Witnesses witnesses = state.resolveWitnesses();
    Set<Integer> initializedIds = findNodes(inventory, MetadataVersion::hasPlacement);
    if (state.witnesses() == null) {
      return !state.isFirstStart() || witnesses.hasReadQuorum(initializedIds::contains)
          ? Optional.of(new Command.RecordWitnesses())
          : Optional.empty();
    }
    if (!witnesses.proposedNodeIds().isEmpty()) {
      return planActivation(inventory, witnesses);
    }
    // A node that is added with an empty disk could not confirm the log after a restart.
    Set<Integer> targetIds = new TreeSet<>(witnesses.nodeIds());
    targetIds.addAll(Sets.intersection(initializedIds, state.getServingNodeIds()));
    targetIds.removeAll(state.membership().decommissionedNodeIds());
    targetIds.removeAll(lostNodeIds);
    return targetIds.isEmpty() || targetIds.equals(witnesses.nodeIds())
        ? Optional.empty()
        : Optional.of(
            new Command.ProposeWitnesses(witnesses.catalogVersion(), List.copyOf(targetIds)));
  }

  private Optional<Command> planActivation(ReplicaInventory inventory, Witnesses witnesses) {
    Set<Integer> informedIds =
        findNodes(inventory, version -> version.catalogVersion() >= witnesses.catalogVersion());
    if (witnesses.hasWriteQuorum(informedIds::contains)) {
      return Optional.of(new Command.ActivateWitnesses(witnesses.catalogVersion()));
    }
    if (loggedCatalogVersion != witnesses.catalogVersion()) {
      loggedCatalogVersion = witnesses.catalogVersion();
      LoggerFactory.getLogger(WitnessPlanner.class)
          .warn(
              "A change of the membership waits until half of the previous {} nodes have stored it, and nodes {} have not. If they will not return, run ACCEPT METADATA; see docs/operations.md",
              witnesses.nodeIds().size(),
              Sets.difference(witnesses.nodeIds(), informedIds));
    }
    return Optional.empty();
  }

  private static Set<Integer> findNodes(
      ReplicaInventory inventory, Predicate<MetadataVersion> storedVersionFilter) {
    return Maps.filterValues(
            inventory.reports(), report -> storedVersionFilter.test(report.storedVersion()))
        .keySet();
  }
}
