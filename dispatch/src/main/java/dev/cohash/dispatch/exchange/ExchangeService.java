package dev.cohash.dispatch.exchange;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.rpc.EventLoop;
import dev.cohash.storage.spill.SpillSpace;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The open generations of a node. Confined to the event loop. */
public final class ExchangeService {
  private record Lease(NodeExchange exchange, EventLoop.Timer timer) {}

  private final ExchangeEnvironment environment;
  private final Map<GenerationId, Lease> leases = new HashMap<>();

  private ExchangeService(ExchangeEnvironment environment) {
    this.environment = environment;
  }

  public static ExchangeService startService(ExchangeEnvironment environment) {
    ExchangeService service = new ExchangeService(environment);
    environment.transport().registerRequestHandler(PushBlock.class, service::handlePush);
    return service;
  }

  /**
   * Opens this node's part of {@code generation}, or renews its lease if it is open. It reserves
   * all memory that its streams need to make progress, so no two exchanges can wait for each other.
   *
   * @param leaseDuration after which it closes, so that a crashed coordinator leaves nothing
   */
  public NodeExchange openGeneration(
      Generation generation,
      ExchangeSettings settings,
      MemoryAccount queryAccount,
      SpillSpace spillSpace,
      Duration leaseDuration) {
    GenerationId id = generation.id();
    Lease previous = leases.get(id);
    NodeExchange exchange;
    if (previous == null) {
      GenerationContext context =
          new GenerationContext(environment, generation, settings, queryAccount.openChild());
      exchange = new NodeExchange(context, generation.computeRoutes(), spillSpace);
    } else {
      exchange = previous.exchange();
    }
    renewLease(id, exchange, leaseDuration);
    return exchange;
  }

  void renewLease(GenerationId id, NodeExchange exchange, Duration leaseDuration) {
    EventLoop eventLoop = environment.transport().getEventLoop();
    Lease previous =
        leases.put(
            id,
            new Lease(exchange, eventLoop.scheduleTask(leaseDuration, () -> closeGeneration(id))));
    if (previous != null) {
      previous.timer().cancelTimer();
    }
  }

  /** Releases the memory and the spill files of a generation, if it is open. */
  public void closeGeneration(GenerationId id) {
    Lease lease = leases.remove(id);
    if (lease != null) {
      lease.timer().cancelTimer();
      lease.exchange().closeExchange();
    }
  }

  private CompletableFuture<PushBlock.Response> handlePush(PushBlock push) {
    Lease lease = leases.get(push.generationId());
    return lease == null
        ? CompletableFuture.completedFuture(new PushBlock.Response(PushBlock.Status.UNKNOWN))
        : lease.exchange().handlePush(push).thenApply(PushBlock.Response::new);
  }
}
