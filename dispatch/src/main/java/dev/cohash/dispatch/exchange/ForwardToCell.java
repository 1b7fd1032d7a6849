package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Asks a node to send {@code command} once to each node of its cell. The coordinator repeats the
 * command directly to each node that has not confirmed it, and so learns the reason.
 *
 * @param cell the node ids, in the order of {@link Generation#cells}
 * @param addresses by node id, of all of {@code cell}
 */
public record ForwardToCell(
    ExchangeCommand command, List<Integer> cell, Map<Integer, Address> addresses)
    implements Request<ForwardToCell.Response> {
  /** How long the receiver waits for the nodes of its cell. */
  public static final Duration TIMEOUT = Duration.ofMillis(500);

  /**
   * The outcome in the cell.
   *
   * @param confirmedNodeIds the nodes on which the command has succeeded
   * @param coreCounts by node id, from the responses to an {@link OpenExchange}
   */
  public record Response(List<Integer> confirmedNodeIds, Map<Integer, Integer> coreCounts) {}
}
