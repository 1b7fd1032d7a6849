package dev.cohash.dispatch.exchange;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import dev.cohash.storage.spill.SpillSpace;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Handles the requests with which a coordinator opens, renews, commits and closes the generations
 * of a node. Confined to the event loop, except for {@link #getGeneration}.
 */
public final class ExchangeEndpoint {
  /** The resources of an open generation. Closing the generation closes {@code spillSpace}. */
  public record OpenGeneration(NodeExchange exchange, SpillSpace spillSpace) {}

  private final int nodeId;
  private final EventLoop eventLoop;
  private final Executor workExecutor;
  private final MemoryPool pool;
  private final Function<String, SpillSpace> spillSpaceFactory;
  private final ExchangeService service;
  private final Map<Integer, Address> addresses = new HashMap<>();
  private final Map<GenerationId, OpenGeneration> generations = new ConcurrentHashMap<>();

  /**
   * Registers the handlers on {@code transport}.
   *
   * @param spillSpaceFactory opens a space for a role name
   */
  public ExchangeEndpoint(
      int nodeId,
      Transport transport,
      Executor workExecutor,
      MemoryPool pool,
      Function<String, SpillSpace> spillSpaceFactory,
      int coreCount,
      RandomGenerator random) {
    this.nodeId = nodeId;
    this.workExecutor = workExecutor;
    this.pool = pool;
    this.spillSpaceFactory = spillSpaceFactory;
    eventLoop = transport.getEventLoop();
    service =
        ExchangeService.startService(
            new ExchangeEnvironment(
                nodeId, transport, id -> requireNonNull(addresses.get(id)), workExecutor, random));
    transport.registerRequestHandler(
        OpenExchange.class,
        request -> {
          openGeneration(request);
          return CompletableFuture.completedFuture(new OpenExchange.Response(coreCount));
        });
    transport.registerRequestHandler(
        RenewExchanges.class,
        request -> {
          request.generationIds().forEach(id -> renewLease(id, request.leaseMillis()));
          return CompletableFuture.completedFuture(new Acknowledgement());
        });
    transport.registerRequestHandler(
        CommitExchange.class,
        request ->
            getGeneration(request.generationId()).exchange().commitWriters(request.receipts()));
    transport.registerRequestHandler(
        ForwardToCell.class, request -> new CommandForwarder(transport, request).forwardCommand());
    transport.registerMessageHandler(
        CloseExchanges.class,
        (_, message) -> message.generationIds().forEach(service::closeGeneration));
  }

  /** Fails with the error of the generation, or with SQLSTATE 08006 if it is not open. */
  public OpenGeneration getGeneration(GenerationId id) {
    OpenGeneration generation = generations.get(id);
    if (generation == null) {
      throw NodeExchange.createClosedError(id, nodeId);
    }
    generation.exchange().checkFailure();
    return generation;
  }

  private void openGeneration(OpenExchange request) {
    GenerationId id = request.generation().id();
    if (!generations.containsKey(id)) {
      addresses.putAll(request.addresses());
      CompletableFuture<Void> revocation = new CompletableFuture<>();
      MemoryAccount account = pool.openAccount(request.user(), () -> revocation.complete(null));
      SpillSpace spillSpace = spillSpaceFactory.apply(request.user());
      NodeExchange exchange =
          service.openGeneration(
              request.generation(),
              request.settings(),
              account,
              spillSpace,
              Duration.ofMillis(request.leaseMillis()));
      generations.put(id, new OpenGeneration(exchange, spillSpace));
      var _ = revocation.thenRunAsync(exchange::handleRevocation, eventLoop);
      exchange.addCloseListener(
          () -> {
            generations.remove(id);
            workExecutor.execute(spillSpace::close);
          });
    }
    renewLease(id, request.leaseMillis());
  }

  private void renewLease(GenerationId id, int leaseMillis) {
    service.renewLease(id, getGeneration(id).exchange(), Duration.ofMillis(leaseMillis));
  }
}
