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

/** Finds which coordinators respond, and where they are. Thread-safe. */
public final class CoordinatorPoller {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  /** {@code location} is that of its latest response to this process, if there was any. */
  record CoordinatorStatus(int id, Address address, Location location, boolean reachable) {}

  private record ReadLocation() implements Request<Location> {}

  private final Transport transport;
  private final Supplier<Map<Integer, Address>> members;
  private final Map<Address, Location> lastLocations = new ConcurrentHashMap<>();

  /**
   * Also answers the polls of all coordinators, with {@code localLocation}. It refuses them unless
   * {@code isConsensusRunning}, because this process then counts toward no quorum.
   */
  public CoordinatorPoller(
      Transport transport,
      Supplier<Map<Integer, Address>> members,
      Location localLocation,
      BooleanSupplier isConsensusRunning) {
    this.transport = transport;
    this.members = members;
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
    Map<Integer, Address> addresses = members.get();
    return Futures.collectSuccesses(
            addresses.values(),
            address -> transport.sendRequest(address, new ReadLocation(), REQUEST_TIMEOUT))
        .thenApply(
            locations -> {
              lastLocations.putAll(locations);
              return addresses.entrySet().stream()
                  .map(
                      entry ->
                          new CoordinatorStatus(
                              entry.getKey(),
                              entry.getValue(),
                              lastLocations.getOrDefault(entry.getValue(), Location.NONE),
                              locations.containsKey(entry.getValue())))
                  .toList();
            });
  }
}
