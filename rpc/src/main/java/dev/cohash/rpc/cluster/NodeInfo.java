package dev.cohash.rpc.cluster;

import dev.cohash.rpc.Address;
import java.util.Objects;

/**
 * A data node, with the address and location with which it last registered. The id survives
 * restarts.
 *
 * @param location null in metadata of formats 1 to 3
 */
public record NodeInfo(int id, String host, int port, Location location) {
  public NodeInfo {
    location = Objects.requireNonNullElse(location, Location.NONE);
  }

  /** Creates a node without a zone or a rack. */
  public NodeInfo(int id, String host, int port) {
    this(id, host, port, Location.NONE);
  }

  public Address getAddress() {
    return new Address(host, port);
  }
}
