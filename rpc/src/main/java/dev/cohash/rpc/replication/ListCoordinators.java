package dev.cohash.rpc.replication;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import java.util.List;

/** Asks a coordinator for the addresses at which it reaches itself and the others. */
public record ListCoordinators() implements Request<ListCoordinators.Members> {
  public record Members(long clusterId, List<Address> addresses) {}
}
