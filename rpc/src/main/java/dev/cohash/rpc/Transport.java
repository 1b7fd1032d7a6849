package dev.cohash.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Exchanges records between processes. Messages may be lost, duplicated, delayed or reordered.
 *
 * <p>Any thread may call these methods, and none of them blocks. Handlers and listeners run, and
 * response futures complete, on {@link #getEventLoop}, unless a method says otherwise.
 */
public interface Transport extends AutoCloseable {
  /** Peers connect only if they agree on this. It increases with each incompatible change. */
  int PROTOCOL_VERSION = 6;

  /** The limit on one encoded message, request or response; a larger one fails with 54000. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  Address getLocalAddress();

  EventLoop getEventLoop();

  /** Sends {@code message}, or discards it if the write queue to {@code destination} is full. */
  void sendMessage(Address destination, Message message);

  /**
   * Sends {@code request} once. The future fails with the handler's {@code SqlException} (XX000 for
   * any other exception), or with a {@link TransportException}. At most {@link #MAX_MESSAGE_BYTES}
   * are queued for one destination, so callers limit their outstanding bulk requests.
   */
  <R> CompletableFuture<R> sendRequest(Address destination, Request<R> request, Duration timeout);

  /** Registers the only handler of {@code type}, which receives the sender and the message. */
  <M extends Message> void registerMessageHandler(Class<M> type, BiConsumer<Address, M> handler);

  /** Registers the only handler of {@code type}. Any thread may complete the returned future. */
  <R, Q extends Request<R>> void registerRequestHandler(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler);

  /** Registers the only handler of {@code type}; it runs on a virtual thread and may block. */
  <R, Q extends Request<R>> void registerBlockingHandler(Class<Q> type, Function<Q, R> handler);

  /** Reports each peer whose connection was refused or closed; its messages may have been lost. */
  void addDisconnectListener(Consumer<Address> listener);

  @Override
  void close();
}
