package dev.cohash.metadata;

import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.replication.VersionLease;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Has the nodes keep the load version and the replicas of each long statement until it ends. A
 * short statement needs no message, because nodes keep both for 8 s or more unasked. Thread-safe.
 */
public final class VersionLeaseSender {
  private static final Duration MIN_STATEMENT_AGE = Duration.ofSeconds(3);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(2);

  /** Identified by its instance. */
  public final class Registration implements AutoCloseable {
    private final long loadVersion;
    private final long placementVersion;
    private final long startNanos;

    private Registration(long loadVersion, long placementVersion, long startNanos) {
      this.loadVersion = loadVersion;
      this.placementVersion = placementVersion;
      this.startNanos = startNanos;
    }

    @Override
    public void close() {
      registrations.remove(this);
    }
  }

  private final Transport transport;
  private final Set<Registration> registrations = ConcurrentHashMap.newKeySet();

  /** {@code stateSupplier} returns the last known state at once. */
  VersionLeaseSender(Transport transport, Supplier<ClusterState> stateSupplier) {
    this.transport = transport;
    transport
        .getEventLoop()
        .scheduleRepeatedly(RENEWAL_INTERVAL, () -> sendLeases(stateSupplier.get()));
  }

  /** Registers a statement that was received at {@code startNanos}, until the result is closed. */
  Registration registerStatement(long loadVersion, long placementVersion, long startNanos) {
    Registration registration = new Registration(loadVersion, placementVersion, startNanos);
    registrations.add(registration);
    return registration;
  }

  private void sendLeases(ClusterState state) {
    long nowNanos = transport.getEventLoop().getTimeNanos();
    List<Registration> outdated =
        registrations.stream()
            .filter(statement -> nowNanos - statement.startNanos >= MIN_STATEMENT_AGE.toNanos())
            .filter(
                statement ->
                    statement.loadVersion < state.getLoadVersion()
                        || statement.placementVersion < state.placement().version())
            .toList();
    if (outdated.isEmpty()) {
      return;
    }
    VersionLease lease =
        new VersionLease(
            outdated.stream().map(statement -> statement.loadVersion).collect(Collectors.toSet()),
            outdated.stream()
                .mapToLong(statement -> statement.placementVersion)
                .min()
                .orElseThrow());
    state.nodes().values().forEach(node -> transport.sendMessage(node.getAddress(), lease));
  }
}
