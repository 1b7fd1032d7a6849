package dev.cohash.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.RateLimiter;
import dev.cohash.common.codec.UnsupportedValueException;
import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Connection.Route;
import dev.cohash.rpc.Frame.Hello;
import dev.cohash.rpc.Frame.Kind;
import dev.cohash.rpc.HandlerRegistry.Handler;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TCP transport. Two peers share one connection, in both directions, for control traffic, and
 * open another for {@link Bulk} traffic. A second thread decodes bulk frames.
 */
public final class NettyTransport implements Transport {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);
  private static final double WARNINGS_PER_SECOND = 0.1;
  private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
  private static final Duration RETIREMENT_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** {@code connection} is null for a request to this process. */
  private record PendingRequest<R>(
      Address destination,
      @Nullable Connection connection,
      Class<R> responseType,
      CompletableFuture<R> future) {
    void failRequest(String reason) {
      future.completeExceptionally(new TransportException(destination, reason));
    }
  }

  private final EventLoopGroup controlGroup = createGroup("rpc-control");
  private final EventLoopGroup bulkGroup = createGroup("rpc-bulk");
  private final EventLoop eventLoop = new NettyEventLoop(controlGroup.next());
  private final EventLoop bulkLoop = new NettyEventLoop(bulkGroup.next());
  private final HandlerRegistry handlers = new HandlerRegistry();
  private final Map<Route, Connection> connections = new ConcurrentHashMap<>();
  private final Map<Route, Connection> acceptedBulkConnections = new ConcurrentHashMap<>();
  private final BufferBudget bufferBudget = new BufferBudget(Runtime.getRuntime().maxMemory());
  private final InboundBudget inboundBudget =
      new InboundBudget(Math.min(MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / 16));
  private final Map<Long, PendingRequest<?>> pendingRequests = new ConcurrentHashMap<>();
  private final List<Consumer<Address>> disconnectListeners = new CopyOnWriteArrayList<>();
  private final AtomicLong lastRequestId = new AtomicLong();
  private final MessageTraffic traffic = new MessageTraffic(new LongAdder(), new LongAdder());
  private final RateLimiter warningLimiter = RateLimiter.create(WARNINGS_PER_SECOND);
  private final ChannelSecurity security;
  private final Address localAddress;

  /** Listens in plaintext on {@code address}, which peers must be able to reach. */
  public static NettyTransport start(Address address) {
    return new NettyTransport(address, ChannelSecurity.PLAINTEXT);
  }

  public NettyTransport(Address address, ChannelSecurity security) {
    this.security = security;
    ChannelFuture binding =
        new ServerBootstrap()
            .group(controlGroup)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    createConnection(channel, false);
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      String message = "cannot listen on %s: %s".formatted(address, binding.cause());
      throw new SqlException(SqlState.IO_ERROR, message, null, binding.cause());
    }
    int port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    localAddress = new Address(address.host(), port);
  }

  private static EventLoopGroup createGroup(String threadName) {
    return new MultiThreadIoEventLoopGroup(
        1, new DefaultThreadFactory(threadName, true), NioIoHandler.newFactory());
  }

  @Override
  public Address getLocalAddress() {
    return localAddress;
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  public MessageTraffic getTraffic() {
    return traffic;
  }

  @Override
  public void sendMessage(Address destination, Message message) {
    if (controlGroup.isShuttingDown()) {
      return;
    }
    if (destination.equals(localAddress)) {
      Handler handler = handlers.findHandler(HandlerRegistry.getTypeId(message.getClass()));
      if (handler != null) {
        eventLoop.execute(() -> handleMessage(handler, localAddress, message));
      }
      return;
    }
    Frame frame = Frame.tryEncodeFrame(Kind.MESSAGE, 0, message, message.getClass()).orElse(null);
    if (frame != null) {
      traffic.sentBytes().add(frame.payload().length);
      getConnection(new Route(destination, message instanceof Bulk)).writeFrame(frame);
    }
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public <R> CompletableFuture<R> sendRequest(
      Address destination, Request<R> request, Duration timeout) {
    if (controlGroup.isShuttingDown()) {
      return CompletableFuture.failedFuture(
          new TransportException(destination, "the local transport is closed"));
    }
    long requestId = lastRequestId.incrementAndGet();
    boolean isLocal = destination.equals(localAddress);
    Frame frame;
    try {
      frame = isLocal ? null : Frame.encodeFrame(Kind.REQUEST, requestId, request);
    } catch (SqlException exception) {
      return CompletableFuture.failedFuture(exception);
    }
    Connection connection =
        isLocal ? null : getConnection(new Route(destination, request instanceof Bulk));
    PendingRequest<R> pending =
        new PendingRequest<>(
            destination,
            connection,
            HandlerRegistry.getResponseType(request),
            new CompletableFuture<>());
    pendingRequests.put(requestId, pending);
    String requestName = request.getClass().getSimpleName();
    EventLoop.Timer timer =
        eventLoop.scheduleTask(
            timeout,
            () ->
                pending.failRequest(
                    "%s timed out after %d ms".formatted(requestName, timeout.toMillis())));
    pending
        .future()
        .whenComplete(
            (_, _) -> {
              timer.cancelTimer();
              pendingRequests.remove(requestId);
            });
    if (frame == null || connection == null) {
      eventLoop.execute(() -> handleLocalRequest(request, pending));
    } else if (!connection.getChannel().isOpen()) {
      eventLoop.execute(() -> pending.failRequest("the connection failed"));
    } else if (!connection.writeFrame(frame)) {
      eventLoop.execute(() -> pending.failRequest("the write queue is full"));
    }
    return pending.future();
  }

  /** Passes the objects themselves. A coordinator asks itself in every linearizable read. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private <R> void handleLocalRequest(Request<R> request, PendingRequest<R> pending) {
    long typeId = HandlerRegistry.getTypeId(request.getClass());
    Handler handler = handlers.findHandler(typeId);
    if (handler == null) {
      pending.future().completeExceptionally(createMissingHandlerError(typeId).toException());
      return;
    }
    handler
        .invokeHandler(localAddress, request)
        .whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                pending.future().complete(pending.responseType().cast(response));
              } else {
                pending
                    .future()
                    .completeExceptionally(RemoteError.fromThrowable(failure).toException());
              }
            },
            this::runOnEventLoop);
  }

  private RemoteError createMissingHandlerError(long typeId) {
    String message = "%s has no handler for request type %016x".formatted(localAddress, typeId);
    return new RemoteError(SqlState.CANNOT_CONNECT_NOW, message, null);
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
    handlers.addRequestHandler(
        type,
        request ->
            CompletableFuture.supplyAsync(
                () -> handler.apply(request), Thread::startVirtualThread));
  }

  @Override
  public void addDisconnectListener(Consumer<Address> listener) {
    disconnectListeners.add(listener);
  }

  @Override
  public void close() {
    for (EventLoopGroup group : List.of(controlGroup, bulkGroup)) {
      group.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    }
    pendingRequests.values().forEach(pending -> pending.failRequest("the transport closed"));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel.
  private Connection getConnection(Route route) {
    Connection existing = connections.get(route);
    if (existing != null && existing.getChannel().isOpen()) {
      return existing;
    }
    synchronized (connections) {
      existing = connections.get(route);
      if (existing != null && existing.getChannel().isOpen()) {
        return existing;
      }
      Channel channel = new NioSocketChannel();
      channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
      (route.isBulk() ? bulkGroup : controlGroup).register(channel);
      Connection connection = createConnection(channel, true);
      connection.setRoute(route);
      Hello hello = new Hello(localAddress, route.isBulk());
      connection.writeFrame(Frame.encodeFrame(Kind.HELLO, PROTOCOL_VERSION, hello));
      connections.put(route, connection);
      ChannelPromise connected =
          channel.newPromise().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      // The event loop discards the task if the transport has closed meanwhile.
      HostResolver.SYSTEM
          .resolveAddress(route.destination())
          .thenAcceptAsync(resolved -> channel.connect(resolved, connected), eventLoop);
      return connection;
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private Connection createConnection(Channel channel, boolean isClient) {
    security.secureChannel(channel, isClient);
    Connection connection = new Connection(channel, bufferBudget, this::receiveFrame);
    channel.closeFuture().addListener(_ -> eventLoop.execute(() -> handleClose(connection)));
    return connection;
  }

  private void handleClose(Connection connection) {
    Route route = connection.getRoute();
    if (route == null) {
      return;
    }
    acceptedBulkConnections.remove(route, connection);
    if (connections.remove(route, connection) && !route.isBulk()) {
      disconnectListeners.forEach(listener -> listener.accept(route.destination()));
    }
    for (PendingRequest<?> pending : pendingRequests.values()) {
      if (pending.connection() == connection) {
        pending.failRequest("the connection failed");
      }
    }
  }

  /** Decodes {@code frame} on the thread of its kind of traffic. */
  private void receiveFrame(Connection connection, Frame frame) {
    Route route = connection.getRoute();
    if (route == null) {
      acceptHello(connection, frame);
    } else if (!route.isBulk() || bulkGroup.next().inEventLoop()) {
      var _ = decodeFrame(connection, route.destination(), frame);
    } else {
      Runnable release = inboundBudget.admitCall(connection, frame.payload().length);
      bulkLoop.execute(
          () -> {
            var _ =
                decodeBulkFrame(connection, route.destination(), frame)
                    .whenComplete((_, _) -> release.run());
          });
    }
  }

  /** Completes when the frame has been handled. */
  private CompletableFuture<?> decodeFrame(Connection connection, Address peer, Frame frame) {
    if (frame.kind() == Kind.MESSAGE || frame.kind() == Kind.REQUEST) {
      return receiveCall(connection, peer, frame);
    }
    PendingRequest<?> pending = pendingRequests.get(frame.requestId());
    if (pending != null && pending.connection() == connection) {
      try {
        receiveResponse(pending, frame);
      } catch (UnsupportedValueException exception) {
        pending.failRequest("its response is unsupported: " + exception.getMessage());
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Closes the connection of an undecodable frame, as its own thread would. */
  private CompletableFuture<?> decodeBulkFrame(Connection connection, Address peer, Frame frame) {
    try {
      return decodeFrame(connection, peer, frame);
    } catch (RuntimeException | StackOverflowError e) {
      connection.getChannel().pipeline().fireExceptionCaught(e);
      return CompletableFuture.failedFuture(e);
    }
  }

  private void acceptHello(Connection connection, Frame frame) {
    checkState(frame.kind() == Kind.HELLO, "the first frame is %s, not HELLO", frame.kind());
    checkState(
        frame.requestId() == PROTOCOL_VERSION,
        "the peer runs an incompatible release: its protocol version is not %s",
        PROTOCOL_VERSION);
    Hello hello = WireCodec.decodeValue(frame.payload(), Hello.class);
    Route route = new Route(hello.address(), hello.isBulk());
    connection.setRoute(route);
    // The newest connection wins, because an older one may lead to a previous incarnation.
    Connection replaced;
    synchronized (connections) {
      replaced = (route.isBulk() ? acceptedBulkConnections : connections).put(route, connection);
    }
    if (replaced != null) {
      retireWhenIdle(replaced);
    }
  }

  /** Waits first, since another thread may be about to send on the connection. */
  private void retireWhenIdle(Connection connection) {
    eventLoop.scheduleTask(
        RETIREMENT_CHECK_INTERVAL,
        () -> {
          if (pendingRequests.values().stream()
              .anyMatch(pending -> pending.connection() == connection)) {
            retireWhenIdle(connection);
          } else {
            connection.retireConnection();
          }
        });
  }

  private CompletableFuture<?> receiveCall(Connection connection, Address peer, Frame frame) {
    Handler handler = handlers.findHandler(frame.typeId());
    if (handler == null) {
      return refuseCall(connection, frame, createMissingHandlerError(frame.typeId()));
    }
    Object value;
    try {
      value = frame.decodePayload(handler.type()).orElse(null);
    } catch (UnsupportedValueException exception) {
      if (warningLimiter.tryAcquire()) {
        LOGGER.warn("Refusing a message from {}: {}", peer, exception.getMessage());
      }
      return refuseCall(connection, frame, RemoteError.fromThrowable(exception));
    }
    if (value == null) {
      return CompletableFuture.completedFuture(null);
    }
    long requestId = frame.requestId();
    if (frame.kind() == Kind.MESSAGE) {
      traffic.receivedBytes().add(frame.payload().length);
      return CompletableFuture.runAsync(
          () -> handleMessage(handler, peer, value), this::runOnEventLoop);
    }
    Class<?> responseType = HandlerRegistry.getResponseType((Request<?>) value);
    return CompletableFuture.completedFuture(value)
        .thenComposeAsync(request -> handler.invokeHandler(peer, request), this::runOnEventLoop)
        .thenApply(response -> Frame.encodeFrame(Kind.RESPONSE, requestId, response, responseType))
        .exceptionally(
            failure -> Frame.encodeFrame(Kind.ERROR, requestId, RemoteError.fromThrowable(failure)))
        .thenAccept(connection::writeFrame);
  }

  /** Fails a request with {@code error}, or drops a message. The connection stays open. */
  private static CompletableFuture<?> refuseCall(
      Connection connection, Frame frame, RemoteError error) {
    if (frame.kind() == Kind.REQUEST) {
      connection.writeFrame(Frame.encodeFrame(Kind.ERROR, frame.requestId(), error));
    }
    return CompletableFuture.completedFuture(null);
  }

  private static void handleMessage(Handler handler, Address sender, Object message) {
    CompletableFuture<?> outcome = handler.invokeHandler(sender, message);
    if (outcome.isCompletedExceptionally()) {
      LOGGER.error("The handler of {} failed", handler.type().getName(), outcome.exceptionNow());
    }
  }

  private <R> void receiveResponse(PendingRequest<R> pending, Frame frame) {
    if (frame.kind() == Kind.ERROR) {
      RemoteError error = WireCodec.decodeValue(frame.payload(), RemoteError.class);
      runOnEventLoop(() -> pending.future().completeExceptionally(error.toException()));
    } else {
      R response = frame.decodePayload(pending.responseType()).orElseThrow();
      runOnEventLoop(() -> pending.future().complete(response));
    }
  }

  private void runOnEventLoop(Runnable task) {
    if (controlGroup.next().inEventLoop()) {
      task.run();
    } else {
      eventLoop.execute(task);
    }
  }
}
