package dev.cohash.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One TCP connection with a bounded write queue. It closes when the peer has sent nothing for
 * {@link #MAX_SILENT_CHECK_COUNT} checks after a write. That releases the queue of a paused peer,
 * and avoids TCP's retransmission backoff after a network partition heals. An idle connection
 * carries heartbeats, since a firewall forgets a silent one without telling either end.
 */
final class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  /** The peer's listening address, and the kind of traffic. */
  record Route(Address destination, boolean isBulk) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(Connection.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(3);
  private static final int MAX_SILENT_CHECK_COUNT = 5;

  /** Far below the idle timeouts of firewalls. It is 600 frames a second on 6,000 connections. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(10);

  private final Channel channel;
  private final BiConsumer<Connection, Frame> receiver;
  private final BufferBudget.Account buffers;
  private volatile @Nullable Route route;

  // Confined to the channel's thread.
  private final List<Runnable> writesBeforeConnect = new ArrayList<>();
  private boolean isConnected;
  private boolean isCheckScheduled;
  private boolean owesKeepalive;
  private boolean awaitsBytes;
  private boolean isRetired;
  private boolean isRetiredByPeer;
  private int silentCheckCount;

  @SuppressWarnings("FutureReturnValueIgnored")
  Connection(Channel channel, BufferBudget budget, BiConsumer<Connection, Frame> receiver) {
    this.channel = channel;
    this.receiver = receiver;
    buffers = budget.openAccount();
    channel.closeFuture().addListener(_ -> buffers.closeAccount());
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, MAX_IDLE_TIME.toMillis(), TimeUnit.MILLISECONDS),
            new ReadObserver(),
            new FrameDecoder(),
            this);
  }

  Channel getChannel() {
    return channel;
  }

  /** Returns null before the peer's {@code HELLO}. */
  @Nullable Route getRoute() {
    return route;
  }

  void setRoute(Route route) {
    this.route = route;
  }

  /** Queues {@code frame} from any thread; returns false if the write queues are full. */
  boolean writeFrame(Frame frame) {
    if (!buffers.tryQueueBytes(getQueueCost(frame))) {
      return false;
    }
    if (channel.eventLoop().inEventLoop()) {
      writeWhenConnected(frame);
    } else {
      channel.eventLoop().execute(() -> writeWhenConnected(frame));
    }
    return true;
  }

  /** Counts Netty's bookkeeping, so that the queue's limit also holds for tiny frames. */
  private static long getQueueCost(Frame frame) {
    return frame.payload().length + 256L;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private void writeWhenConnected(Frame frame) {
    if (!isConnected) {
      writesBeforeConnect.add(() -> writeWhenConnected(frame));
      return;
    }
    owesKeepalive = false;
    if (frame.kind() != Frame.Kind.KEEPALIVE) {
      awaitsBytes = true;
      scheduleCheck();
    }
    long queueCost = getQueueCost(frame);
    channel
        .writeAndFlush(frame.toBuffer(channel.alloc()))
        .addListener(_ -> buffers.releaseQueuedBytes(queueCost));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      channel
          .eventLoop()
          .schedule(this::checkLiveness, CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  /** Counts checks instead of elapsed time, so that a pause of this process closes nothing. */
  private void checkLiveness() {
    isCheckScheduled = false;
    boolean isReading = channel.config().isAutoRead();
    if (owesKeepalive || !isReading) {
      writeFrame(Frame.KEEPALIVE);
    }
    if (!isReading && channel.isOpen()) {
      scheduleCheck();
    } else if (awaitsBytes && ++silentCheckCount >= MAX_SILENT_CHECK_COUNT) {
      closeConnection();
    } else if (awaitsBytes) {
      scheduleCheck();
    }
  }

  /** While reading is off, keepalives tell the peer that this process is slow, not dead. */
  void setReading(boolean isReading) {
    channel.config().setAutoRead(isReading);
    channel.eventLoop().execute(this::scheduleCheck);
  }

  /**
   * Closes the connection once the peer has retired it too, or proves dead. After two peers have
   * connected to each other at once, each keeps sending on the connection that the other has
   * replaced.
   */
  void retireConnection() {
    channel
        .eventLoop()
        .execute(
            () -> {
              isRetired = true;
              writeFrame(Frame.RETIRE);
              closeIfUnused();
            });
  }

  private void closeIfUnused() {
    if (isRetired && isRetiredByPeer) {
      closeConnection();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  void closeConnection() {
    channel.close();
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    isConnected = true;
    writesBeforeConnect.forEach(Runnable::run);
    writesBeforeConnect.clear();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
    Frame.readFrame(buffer).ifPresent(this::receiveFrame);
  }

  private void receiveFrame(Frame frame) {
    if (frame.kind() == Frame.Kind.RETIRE) {
      isRetiredByPeer = true;
      closeIfUnused();
    } else if (frame.kind() != Frame.Kind.KEEPALIVE && frame.kind() != Frame.Kind.HEARTBEAT) {
      receiver.accept(this, frame);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && route != null) {
      writeFrame(Frame.HEARTBEAT);
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      LOGGER.warn("Closing the connection with {}: {}", channel.remoteAddress(), cause.toString());
    }
    closeConnection();
  }

  /** Fails, which closes the connection, if the process has no room for an incomplete frame. */
  private final class FrameDecoder extends LengthFieldBasedFrameDecoder {
    FrameDecoder() {
      super(Integer.BYTES + Frame.HEADER_BYTES + Transport.MAX_MESSAGE_BYTES, 0, 4, 0, 4);
    }

    @Override
    protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf input)
        throws Exception {
      Object frame = super.decode(context, input);
      if (!buffers.setInboundBytes(frame == null ? input.readableBytes() : 0)) {
        throw new IllegalStateException("the network buffers of this process are full");
      }
      return frame;
    }
  }

  /** Observes bytes before framing, so that a large frame on a slow link counts as activity. */
  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      awaitsBytes = false;
      silentCheckCount = 0;
      // Only a KEEPALIVE has no payload, and it needs no reply.
      if (((ByteBuf) bytes).readableBytes() != Integer.BYTES + Frame.HEADER_BYTES) {
        owesKeepalive = true;
        scheduleCheck();
      }
      context.fireChannelRead(bytes);
    }
  }
}
