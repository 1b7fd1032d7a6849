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

/** Finds which coordinators respond, and where they are. Thread-safe. */
public final class CoordinatorPoller {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  /** {@code location} is that of its latest response to this process, if there was any. */
  record CoordinatorStatus(Address address, Location location, boolean reachable) {}

  private record ReadLocation() implements Request<Location> {}

  private final Transport transport;
  private final List<Address> addresses;
  private final Map<Address, Location> lastLocations = new ConcurrentHashMap<>();

  /**
   * Also answers the polls of all coordinators, with {@code localLocation}. It refuses them unless
   * {@code isConsensusRunning}, because this process then counts toward no quorum.
   */
  public CoordinatorPoller(
      Transport transport,
      List<Address> addresses,
      Location localLocation,
      BooleanSupplier isConsensusRunning) {
    this.transport = transport;
    this.addresses = addresses;
    transport.registerRequestHandler(
        ReadLocation.class,
        _ ->
            isConsensusRunning.getAsBoolean()
                ? CompletableFuture.completedFuture(localLocation)
                : CompletableFuture.failedFuture(
                    new SqlException(SqlState.CANNOT_CONNECT_NOW, "the Raft server has stopped")));
  }

  /** Returns the status of each coordinator, in order of id. Never fails. */
  CompletableFuture<List<CoordinatorStatus>> pollCoordinators() {
    return Futures.collectSuccesses(
            addresses,
            address -> transport.sendRequest(address, new ReadLocation(), REQUEST_TIMEOUT))
        .thenApply(
            locations -> {
              lastLocations.putAll(locations);
              return addresses.stream()
                  .map(
                      address ->
                          new CoordinatorStatus(
                              address,
                              lastLocations.getOrDefault(address, Location.NONE),
                              locations.containsKey(address)))
                  .toList();
            });
  }
}
