package dev.cohash.dispatch.exchange;

import static java.util.Objects.requireNonNull;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Executes one {@link ForwardToCell}. Confined to the event loop. */
final class CommandForwarder {
  private final Transport transport;
  private final ForwardToCell request;
  private final Map<Integer, Integer> coreCounts = new TreeMap<>();

  CommandForwarder(Transport transport, ForwardToCell request) {
    this.transport = transport;
    this.request = request;
  }

  CompletableFuture<ForwardToCell.Response> forwardCommand() {
    List<Integer> cell = request.cell();
    List<CompletableFuture<Boolean>> confirmations =
        IntStream.range(0, cell.size())
            .mapToObj(nodeIndex -> sendCommand(nodeIndex).exceptionally(_ -> false))
            .toList();
    return CompletableFuture.allOf(confirmations.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new ForwardToCell.Response(
                    IntStream.range(0, cell.size())
                        .filter(nodeIndex -> confirmations.get(nodeIndex).join())
                        .mapToObj(cell::get)
                        .toList(),
                    coreCounts));
  }

  /** Completes with whether the node at {@code nodeIndex} has confirmed the command. */
  private CompletableFuture<Boolean> sendCommand(int nodeIndex) {
    int nodeId = request.cell().get(nodeIndex);
    Address address = requireNonNull(request.addresses().get(nodeId));
    return switch (request.command()) {
      case OpenExchange open ->
          sendRequest(address, open.retainPeers(request.cell(), nodeIndex))
              .thenApply(
                  response -> {
                    coreCounts.put(nodeId, response.coreCount());
                    return true;
                  });
      case RenewExchanges renewal -> sendRequest(address, renewal).thenApply(_ -> true);
      case CommitExchange commit ->
          sendRequest(address, commit.retainWriters(nodeIndex))
              .thenApply(response -> response.lostRangeIndexes().isEmpty());
      case CloseExchanges close -> {
        transport.sendMessage(address, close);
        yield CompletableFuture.completedFuture(true);
      }
    };
  }

  private <R> CompletableFuture<R> sendRequest(Address address, Request<R> command) {
    return transport.sendRequest(address, command, ForwardToCell.TIMEOUT);
  }
}
