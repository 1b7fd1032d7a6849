package dev.cohash.dispatch.exchange;

import dev.cohash.common.codec.WireCodec;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Message;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Counts the frames of {@link PushBlock} and its responses that a simulated process sends to
 * others.
 */
final class MeteredTransport implements Transport {
  private static final int FRAME_HEADER_BYTES = 21;

  /** The traffic of one address, over its restarts. */
  static final class Traffic {
    final Set<Address> peers = new HashSet<>();
    long messageCount;
    long byteCount;

    void recordMessage(Address peer, Object message) {
      peers.add(peer);
      messageCount++;
      byteCount += FRAME_HEADER_BYTES + WireCodec.encodeValue(message, message.getClass()).length;
    }
  }

  private final Transport delegate;
  private final Function<Address, Traffic> traffic;

  MeteredTransport(Transport delegate, Function<Address, Traffic> traffic) {
    this.delegate = delegate;
    this.traffic = traffic;
  }

  @Override
  public <R> CompletableFuture<R> sendRequest(
      Address destination, Request<R> request, Duration timeout) {
    CompletableFuture<R> future = delegate.sendRequest(destination, request, timeout);
    if (destination.equals(getLocalAddress())) {
      return future;
    }
    traffic.apply(getLocalAddress()).recordMessage(destination, request);
    return future.thenApply(
        response -> {
          traffic.apply(destination).recordMessage(getLocalAddress(), response);
          return response;
        });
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
  public void sendMessage(Address destination, Message message) {
    traffic.apply(getLocalAddress()).recordMessage(destination, message);
    delegate.sendMessage(destination, message);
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
