package dev.cohash.simulation;

import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.HandlerRegistry;
import dev.cohash.rpc.HandlerRegistry.Handler;
import dev.cohash.rpc.Message;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One process of a {@link Simulation}. Blocking handlers run inline. A crash is noticed only by
 * peers that send to the process afterwards.
 */
public final class SimulatedTransport implements Transport, EventLoop {
  private final Simulation simulation;
  private final Address address;
  private final HandlerRegistry handlers = new HandlerRegistry();
  private final List<Consumer<Address>> disconnectListeners = new ArrayList<>();
  private final List<Runnable> deferredTasks = new ArrayList<>();
  private long receivedCount;
  private boolean isPaused;
  private boolean isClosed;
  private long linkFreeNanos;

  SimulatedTransport(Simulation simulation, Address address) {
    this.simulation = simulation;
    this.address = address;
  }

  /** Defers the process's messages and timers, as SIGSTOP does. */
  public void pauseProcess() {
    isPaused = true;
  }

  public void resumeProcess() {
    isPaused = false;
    deferredTasks.forEach(this::execute);
    deferredTasks.clear();
  }

  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  @Override
  public Address getLocalAddress() {
    return address;
  }

  @Override
  public EventLoop getEventLoop() {
    return this;
  }

  @Override
  public long getTimeNanos() {
    return simulation.getTimeNanos();
  }

  @Override
  public void execute(Runnable task) {
    scheduleTask(Duration.ZERO, task);
  }

  @Override
  public Timer scheduleTask(Duration delay, Runnable task) {
    ProcessTask processTask = new ProcessTask(task);
    simulation.scheduleTask(delay, processTask);
    return processTask;
  }

  /** Occupies the outgoing link for {@code durationNanos}; returns the time until it is free. */
  long reserveLink(long durationNanos) {
    linkFreeNanos = Math.max(linkFreeNanos, simulation.getTimeNanos()) + durationNanos;
    return linkFreeNanos - simulation.getTimeNanos();
  }

  @Override
  public void sendMessage(Address destination, Message message) {
    if (!isClosed) {
      // join rethrows a handler's exception, which fails the simulation.
      simulation.transmitMessage(
          this,
          destination,
          () -> WireCodec.encodeValue(message, message.getClass()).length,
          receiver -> receiver.handleCall(address, message, false).join());
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public <R> CompletableFuture<R> sendRequest(
      Address destination, Request<R> request, Duration timeout) {
    CompletableFuture<R> future = new CompletableFuture<>();
    scheduleTask(
        timeout,
        () -> future.completeExceptionally(new TransportException(destination, "timeout")));
    if (isClosed) {
      return future;
    }
    Class<R> responseType = HandlerRegistry.getResponseType(request);
    simulation.transmitMessage(
        this,
        destination,
        () -> WireCodec.encodeValue(request, request.getClass()).length,
        receiver ->
            receiver
                .handleCall(address, request, true)
                .thenApply(response -> copyValue(response, responseType))
                .whenCompleteAsync(
                    (response, failure) ->
                        simulation.transmitMessage(
                            receiver,
                            address,
                            () ->
                                failure == null
                                    ? WireCodec.encodeValue(response, responseType).length
                                    : 0,
                            _ -> {
                              if (failure == null) {
                                future.complete(response);
                              } else {
                                future.completeExceptionally(
                                    RemoteError.fromThrowable(failure).toException());
                              }
                            }),
                    receiver));
    return future;
  }

  @Override
  public <M extends Message> void registerMessageHandler(
      Class<M> type, BiConsumer<Address, M> handler) {
    handlers.addMessageHandler(type, handler);
  }

  @Override
  public <R, Q extends Request<R>> void registerRequestHandler(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    handlers.addRequestHandler(type, handler);
  }

  @Override
  public <R, Q extends Request<R>> void registerBlockingHandler(
      Class<Q> type, Function<Q, R> handler) {
    handlers.addRequestHandler(type, handler.andThen(CompletableFuture::completedFuture));
  }

  @Override
  public void addDisconnectListener(Consumer<Address> listener) {
    disconnectListeners.add(listener);
  }

  /** Tells this process that its connection with {@code peer} has closed. */
  public void reportDisconnect(Address peer) {
    execute(() -> disconnectListeners.forEach(listener -> listener.accept(peer)));
  }

  private CompletableFuture<?> handleCall(Address sender, Object value, boolean isRequest) {
    Handler handler = handlers.findHandler(HandlerRegistry.getTypeId(value.getClass()));
    if (handler != null) {
      // A sample suffices to find a class that does not survive encoding, and costs far less.
      boolean isEncoded = receivedCount++ % 16 == 0;
      return handler.invokeHandler(sender, isEncoded ? copyValue(value, handler.type()) : value);
    }
    String message = "%s has no handler for %s".formatted(address, value.getClass().getName());
    return isRequest
        ? CompletableFuture.failedFuture(new SqlException(SqlState.CANNOT_CONNECT_NOW, message))
        : CompletableFuture.completedFuture(null);
  }

  private final class ProcessTask implements Runnable, Timer {
    private final Runnable task;
    private boolean isCanceled;

    ProcessTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (isPaused) {
        deferredTasks.add(this);
      } else if (!isCanceled && !isClosed) {
        task.run();
      }
    }

    @Override
    public void cancelTimer() {
      isCanceled = true;
    }
  }

  private static <T> T copyValue(Object value, Class<T> type) {
    return WireCodec.decodeValue(WireCodec.encodeValue(value, type), type);
  }
}
