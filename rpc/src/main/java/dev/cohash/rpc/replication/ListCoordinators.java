package dev.cohash.rpc.replication;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import java.util.List;
import java.util.Set;

/** Asks a coordinator for the addresses at which it reaches itself and the others. */
public record ListCoordinators() implements Request<ListCoordinators.Members> {
  /**
   * Describes the group of one coordinator.
   *
   * @param directoryIds the random ids of the data directories of this coordinator and of all that
   *     have been in its group. A copy without the file {@code coordinators} has none of them.
   */
  public record Members(long clusterId, List<Address> addresses, Set<Long> directoryIds) {}
}
