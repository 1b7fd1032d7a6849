package dev.cohash.coordinator.monitoring;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.Location;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds which coordinators respond, and where they are. Thread-safe. */
public final class CoordinatorPoller {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  /** A coordinator asks for a confirmation every 5 s, so one with a quorum has a later one. */
  private static final Duration MAX_QUORUM_AGE = Duration.ofSeconds(10);

  /**
   * If the quorum is lost, every coordinator exceeds {@link #MAX_QUORUM_AGE} before any does this.
   */
  private static final Duration MAX_UNCONFIRMED_TIME = Duration.ofSeconds(15);

  /** {@code location} is that of its latest response to this process, if there was any. */
  record CoordinatorStatus(int id, Address address, Location location, boolean reachable) {}

  private record ReadStatus() implements Request<LocalStatus> {}

  /** {@code unconfirmedMillis} is the time since a quorum last confirmed the sender's metadata. */
  private record LocalStatus(Location location, long unconfirmedMillis) {}

  private final Transport transport;
  private final Supplier<Map<Integer, Address>> members;
  private final Supplier<Duration> unconfirmedTime;
  private final Map<Address, Location> lastLocations = new ConcurrentHashMap<>();

  /**
   * Also answers the polls of all coordinators, with {@code localLocation}. It refuses them unless
   * {@code isConsensusRunning}, because this process then counts toward no quorum.
   *
   * @param unconfirmedTime the time since a quorum last confirmed this coordinator's metadata
   */
  public CoordinatorPoller(
      Transport transport,
      Supplier<Map<Integer, Address>> members,
      Location localLocation,
      BooleanSupplier isConsensusRunning,
      Supplier<Duration> unconfirmedTime) {
    this.unconfirmedTime = unconfirmedTime;
    this.transport = transport;
    this.members = members;
    transport.registerRequestHandler(
        ReadStatus.class,
        _ ->
            isConsensusRunning.getAsBoolean()
                ? CompletableFuture.completedFuture(
                    new LocalStatus(localLocation, unconfirmedTime.get().toMillis()))
                : CompletableFuture.failedFuture(
                    new SqlException(SqlState.CANNOT_CONNECT_NOW, "the Raft server has stopped")));
  }

  /** Returns the status of each coordinator, in order of id. Never fails. */
  CompletableFuture<List<CoordinatorStatus>> pollCoordinators() {
    Map<Integer, Address> addresses = members.get();
    return Futures.collectSuccesses(
            addresses.values(),
            address -> transport.sendRequest(address, new ReadStatus(), REQUEST_TIMEOUT))
        .thenApply(
            statuses -> {
              statuses.forEach((address, status) -> lastLocations.put(address, status.location()));
              return addresses.entrySet().stream()
                  .map(
                      entry ->
                          new CoordinatorStatus(
                              entry.getKey(),
                              entry.getValue(),
                              lastLocations.getOrDefault(entry.getValue(), Location.NONE),
                              isReachable(statuses.get(entry.getValue()))))
                  .toList();
            });
  }

  /**
   * A coordinator that the quorum does not confirm counts toward none, although it responds. It has
   * another cluster's disk, a diverged log or a hanging disk, or is still catching up.
   */
  private boolean isReachable(@Nullable LocalStatus status) {
    return status != null
        && (status.unconfirmedMillis() <= MAX_UNCONFIRMED_TIME.toMillis()
            || unconfirmedTime.get().compareTo(MAX_QUORUM_AGE) > 0);
  }
}
