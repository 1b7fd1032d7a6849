package dev.cohash.dispatch.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Opens a node's part of {@code generation}, before any of its writers starts. Idempotent.
 *
 * @param addresses by node id, of at least the peers of the receiver
 * @param user is charged for the memory and the spill files
 * @param leaseMillis after which the generation closes, unless a {@link RenewExchanges} arrives
 */
public record OpenExchange(
    Generation generation,
    ExchangeSettings settings,
    Map<Integer, Address> addresses,
    long queryId,
    String user,
    int leaseMillis)
    implements Request<OpenExchange.Response>, ExchangeCommand {
  /** {@code coreCount} is the number of ranges that the node can consume at the same time. */
  public record Response(int coreCount) {}

  /**
   * Keeps the addresses of {@code cell}, and of the consumers for which its node at {@code
   * nodeIndex} relays.
   */
  public OpenExchange retainPeers(List<Integer> cell, int nodeIndex) {
    List<Integer> peerIds = new ArrayList<>(cell);
    generation.computeRoutes().stream()
        .filter(route -> route.getRelayIndex(cell) == nodeIndex)
        .forEach(route -> peerIds.add(route.consumerId()));
    return new OpenExchange(
        generation,
        settings,
        Maps.toMap(peerIds, peerId -> requireNonNull(addresses.get(peerId))),
        queryId,
        user,
        leaseMillis);
  }
}
