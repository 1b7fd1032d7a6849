package dev.cohash.node.replication;

import dev.cohash.rpc.replication.VersionLease;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.Collectors;

/** The unexpired {@link VersionLease}s of all coordinators. Confined to the event loop. */
final class VersionLeases {
  private final ReplicationContext context;

  /** In the order of their expiry. */
  private final Queue<VersionLease> leases = new ArrayDeque<>();

  VersionLeases(ReplicationContext context) {
    this.context = context;
    context.transport().registerMessageHandler(VersionLease.class, (_, lease) -> addLease(lease));
  }

  /** Returns whether a statement uses a placement that precedes {@code placementVersion}. */
  boolean hasEarlierPlacement(long placementVersion) {
    return leases.stream().anyMatch(lease -> lease.placementVersion() < placementVersion);
  }

  private void addLease(VersionLease lease) {
    leases.add(lease);
    updateStorage();
    context
        .getEventLoop()
        .scheduleTask(
            VersionLease.DURATION,
            () -> {
              leases.remove();
              updateStorage();
            });
  }

  private void updateStorage() {
    context
        .storage()
        .setLeasedVersions(
            leases.stream()
                .flatMap(lease -> lease.loadVersions().stream())
                .collect(Collectors.toUnmodifiableSet()));
  }
}
