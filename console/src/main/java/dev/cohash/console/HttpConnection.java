package dev.cohash.console;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Receives the requests of one connection, one at a time, and has a worker answer each. It keeps
 * reading meanwhile, so that the request learns of a disconnect. Confined to the event loop.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** The rows of a full response, at 3 bytes a character and with their label, for a workbook. */
  private static final int MAX_WORKBOOK_BODY_BYTES = 32 << 20;

  /**
   * Bodies arrive before authentication. Beyond this size, they share a budget, with a permit for
   * each {@code MAX_BODY_BYTES}.
   */
  private static final int SMALL_BODY_BYTES = 16 << 10;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(60);
  private static final int MIN_RESPONSE_BYTES_PER_SECOND = 100_000;

  private final Function<Request, FullHttpResponse> responder;
  private final Executor workers;
  private final Semaphore largeBodyPermits;
  private @Nullable Future<?> timeout;
  private @Nullable HttpRequest head;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private int largeBodyPermitCount;
  private @Nullable SqlException refusal;
  private @Nullable Request runningRequest;
  private boolean hasPipelinedRequest;

  HttpConnection(
      Function<Request, FullHttpResponse> responder, Executor workers, Semaphore largeBodyPermits) {
    this.responder = responder;
    this.workers = workers;
    this.largeBodyPermits = largeBodyPermits;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    setTimeout(context, REQUEST_TIMEOUT);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelTimeout();
    if (runningRequest == null) {
      releaseBody();
    } else {
      runningRequest.disconnection().complete(null);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    LOG.debug("The connection from {} failed", context.channel().remoteAddress(), failure);
    closeConnection(context);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (runningRequest != null) {
      // The connection closes after the response, which tells the client to send this again.
      hasPipelinedRequest = true;
      context.channel().config().setAutoRead(false);
      return;
    }
    if (message instanceof HttpRequest request) {
      head = request;
      refusal = null;
    }
    if (message.decoderResult().isFailure()) {
      refusal =
          new HttpException(
              400, "malformed HTTP request: " + message.decoderResult().cause().getMessage());
    }
    if (message instanceof HttpContent content && refusal == null) {
      appendBody(ByteBufUtil.getBytes(content.content()));
    }
    if (head != null
        && (message instanceof LastHttpContent || message.decoderResult().isFailure())) {
      startRequest(
          context, head, HttpUtil.isKeepAlive(head) && message.decoderResult().isSuccess());
    }
  }

  private void appendBody(byte[] bytes) {
    int length = body.size() + bytes.length;
    int maxLength =
        head != null && head.uri().equals(WorkbookEndpoint.PATH)
            ? MAX_WORKBOOK_BODY_BYTES
            : MAX_BODY_BYTES;
    if (length > maxLength) {
      refusal = new HttpException(413, "the request body exceeds %d bytes".formatted(maxLength));
    } else if (length > SMALL_BODY_BYTES && !tryAcquirePermits(length)) {
      refusal =
          new SqlException(
              SqlState.TOO_MANY_CONNECTIONS,
              "this coordinator has too many requests of more than %d bytes"
                  .formatted(SMALL_BODY_BYTES));
    } else {
      body.writeBytes(bytes);
    }
  }

  private boolean tryAcquirePermits(int bodyLength) {
    int requiredCount = Math.ceilDiv(bodyLength, MAX_BODY_BYTES);
    if (!largeBodyPermits.tryAcquire(requiredCount - largeBodyPermitCount)) {
      return false;
    }
    largeBodyPermitCount = requiredCount;
    return true;
  }

  private void startRequest(
      ChannelHandlerContext context, HttpRequest requestHead, boolean keepsAlive) {
    cancelTimeout();
    Request request =
        new Request(
            requestHead,
            body.toByteArray(),
            System.nanoTime(),
            refusal,
            ((InetSocketAddress) context.channel().remoteAddress()).getAddress(),
            () -> closeConnection(context),
            new CompletableFuture<>(),
            new CompletableFuture<>());
    // If no thread starts, the connection closes as an idle one, which releases the body.
    CompletableFuture<FullHttpResponse> outcome =
        CompletableFuture.supplyAsync(() -> responder.apply(request), workers);
    runningRequest = request;
    head = null;
    body = new ByteArrayOutputStream(0);
    var _ =
        outcome.whenCompleteAsync(
            (response, failure) -> {
              if (failure == null) {
                sendResponse(context, request, response, keepsAlive && !hasPipelinedRequest);
              } else {
                LOG.error("Answering a request failed", failure);
                finishRequest(context, request, false);
              }
            },
            context.executor());
  }

  private void sendResponse(
      ChannelHandlerContext context,
      Request request,
      FullHttpResponse response,
      boolean keepsAlive) {
    HttpUtil.setKeepAlive(response.headers(), request.head().protocolVersion(), keepsAlive);
    setTimeout(
        context,
        RESPONSE_TIMEOUT.plusSeconds(
            response.content().readableBytes() / MIN_RESPONSE_BYTES_PER_SECOND));
    var _ =
        context
            .writeAndFlush(response)
            .addListener(
                write ->
                    finishRequest(
                        context, request, write.isSuccess() && keepsAlive && !hasPipelinedRequest));
  }

  private void finishRequest(ChannelHandlerContext context, Request request, boolean keepsAlive) {
    request.completion().complete(null);
    releaseBody();
    if (keepsAlive) {
      runningRequest = null;
      setTimeout(context, REQUEST_TIMEOUT);
    } else {
      cancelTimeout();
      closeConnection(context);
    }
  }

  private static void closeConnection(ChannelHandlerContext context) {
    var _ = context.close();
  }

  private void releaseBody() {
    largeBodyPermits.release(largeBodyPermitCount);
    largeBodyPermitCount = 0;
  }

  private void setTimeout(ChannelHandlerContext context, Duration duration) {
    cancelTimeout();
    timeout =
        context
            .executor()
            .schedule(() -> closeConnection(context), duration.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void cancelTimeout() {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}
