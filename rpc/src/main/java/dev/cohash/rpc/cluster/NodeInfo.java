package dev.cohash.rpc.cluster;

import dev.cohash.rpc.Address;

/** A data node and the address at which it last registered. The id survives restarts. */
public record NodeInfo(int id, String host, int port) {
  public Address getAddress() {
    return new Address(host, port);
  }
}
