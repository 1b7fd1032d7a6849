package dev.cohash.metadata;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Message;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A transport that silently loses what it sends to the destinations that a test blocks. */
record PartitionableTransport(Transport delegate, Predicate<Address> isBlocked)
    implements Transport {
  @Override
  public <R> CompletableFuture<R> sendRequest(
      Address destination, Request<R> request, Duration timeout) {
    if (!isBlocked.test(destination)) {
      return delegate.sendRequest(destination, request, timeout);
    }
    return Futures.createDelay(getEventLoop(), timeout)
        .thenCompose(
            _ -> CompletableFuture.failedFuture(new TransportException(destination, "blocked")));
  }

  @Override
  public void sendMessage(Address destination, Message message) {
    if (!isBlocked.test(destination)) {
      delegate.sendMessage(destination, message);
    }
  }

  @Override
  public Address getLocalAddress() {
    return delegate.getLocalAddress();
  }

  @Override
  public EventLoop getEventLoop() {
    return delegate.getEventLoop();
  }

  @Override
  public <M extends Message> void registerMessageHandler(
      Class<M> type, BiConsumer<Address, M> handler) {
    delegate.registerMessageHandler(type, handler);
  }

  @Override
  public <R, Q extends Request<R>> void registerRequestHandler(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    delegate.registerRequestHandler(type, handler);
  }

  @Override
  public <R, Q extends Request<R>> void registerBlockingHandler(
      Class<Q> type, Function<Q, R> handler) {
    delegate.registerBlockingHandler(type, handler);
  }

  @Override
  public void addDisconnectListener(Consumer<Address> listener) {
    delegate.addDisconnectListener(listener);
  }

  @Override
  public void close() {
    delegate.close();
  }
}
