package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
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
    implements Request<OpenExchange.Response> {
  /** {@code coreCount} is the number of ranges that the node can consume at the same time. */
  public record Response(int coreCount) {}
}
