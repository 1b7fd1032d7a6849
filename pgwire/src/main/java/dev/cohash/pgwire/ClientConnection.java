package dev.cohash.pgwire;

import com.google.common.base.Suppliers;
import dev.cohash.common.error.SqlException;
import java.io.BufferedInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The socket of one client. Its thread blocks in writes and in statements, so another thread calls
 * {@link #checkProgress} to notice a client that has stopped reading or has disconnected.
 */
final class ClientConnection implements StatementWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);
  private static final int MAX_WRITE_BYTES = 1 << 16;

  /** A disconnect is noticed behind this many bytes of pipelined messages. */
  private static final int MAX_LOOKAHEAD_BYTES = 1 << 16;

  /** The time that a terminated connection has for sending its reason. */
  private static final Duration TERMINATION_TIMEOUT = Duration.ofMillis(100);

  private static final Duration MIN_WATCHED_TIME = Duration.ofMillis(100);

  private static final Supplier<SendQueues> SEND_QUEUES =
      Suppliers.memoizeWithExpiration(SendQueues::readQueues, Duration.ofSeconds(2));

  private record RunningStatement(long startNanos, Runnable canceller) {}

  /** The TCP socket, whose closing never waits for a blocked TLS write. */
  private final Socket socket;

  private final Duration writeTimeout;
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private @Nullable BufferedInputStream input;
  private volatile @Nullable Long writeStartNanos;
  private volatile @Nullable RunningStatement runningStatement;
  private volatile @Nullable SqlException terminationReason;

  /** When the send queue last changed, and its size. Confined to {@link #checkProgress}. */
  private long progressNanos = System.nanoTime();

  private @Nullable Long queuedBytes;

  ClientConnection(Socket socket, Duration writeTimeout) {
    this.socket = socket;
    this.writeTimeout = writeTimeout;
  }

  /** {@code messageSocket} is the TCP socket or its TLS wrapper. */
  synchronized InputStream openInput(Socket messageSocket) throws IOException {
    input = new BufferedInputStream(messageSocket.getInputStream());
    return input;
  }

  OutputStream openOutput(Socket messageSocket) throws IOException {
    return new FilterOutputStream(messageSocket.getOutputStream()) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
          for (int start = 0; start < length; start += MAX_WRITE_BYTES) {
            writeStartNanos = System.nanoTime();
            out.write(bytes, offset + start, Math.min(MAX_WRITE_BYTES, length - start));
          }
        } finally {
          writeStartNanos = null;
        }
      }
    };
  }

  @Override
  public <T> T watchStatement(Supplier<T> statement, Runnable canceller) {
    runningStatement = new RunningStatement(System.nanoTime(), canceller);
    try {
      return statement.get();
    } finally {
      synchronized (this) { // Waits for a probe, which uses the input.
        runningStatement = null;
      }
    }
  }

  @Override
  public void checkTermination() throws FatalProtocolException {
    SqlException reason = terminationReason;
    if (reason != null) {
      throw new FatalProtocolException(reason);
    }
  }

  /** Makes the connection's thread send {@code reason} and end. Does not block. */
  void terminateConnection(SqlException reason) {
    terminationReason = reason;
    RunningStatement statement = runningStatement;
    if (statement != null) {
      statement.canceller().run();
    }
    try {
      socket.shutdownInput();
      if (writeStartNanos != null) {
        socket.close(); // The reason would wait behind unread rows, and so would their memory.
      }
    } catch (IOException _) {
      closeSocket();
    }
  }

  /** Does not wait for the client. */
  void checkProgress() {
    Long startNanos = writeStartNanos;
    Duration timeout = terminationReason == null ? writeTimeout : TERMINATION_TIMEOUT;
    if (startNanos != null && measureStallNanos(startNanos) > timeout.toNanos()) {
      LOG.info(
          "Closing the connection from {}, which read nothing for {}",
          socket.getRemoteSocketAddress(),
          timeout);
      closeSocket();
    }
    RunningStatement statement = runningStatement;
    if (statement != null
        && System.nanoTime() - statement.startNanos() > MIN_WATCHED_TIME.toNanos()
        && isProbing.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::cancelIfDisconnected);
    }
  }

  /** Returns the time for which the write that began at {@code startNanos} has made no progress. */
  private long measureStallNanos(long startNanos) {
    long nowNanos = System.nanoTime();
    if (terminationReason != null || nowNanos - startNanos < writeTimeout.toNanos() / 10) {
      return nowNanos - startNanos;
    }
    if (startNanos - progressNanos > 0) {
      progressNanos = startNanos;
      queuedBytes = null;
    }
    Long byteCount = SEND_QUEUES.get().findByteCount(socket);
    if (byteCount != null) {
      progressNanos =
          queuedBytes == null || byteCount.equals(queuedBytes) ? progressNanos : nowNanos;
      queuedBytes = byteCount;
    }
    return nowNanos - progressNanos;
  }

  void closeSocket() {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Closing the connection from {} failed", socket.getRemoteSocketAddress(), e);
    }
  }

  private synchronized void cancelIfDisconnected() {
    RunningStatement statement = runningStatement;
    if (statement != null && input != null && hasEnded(input)) {
      statement.canceller().run();
    }
    isProbing.set(false);
  }

  /** Looks for the end of {@code input} behind the bytes that have arrived, and consumes none. */
  private boolean hasEnded(BufferedInputStream input) {
    try {
      input.mark(MAX_LOOKAHEAD_BYTES + 1);
      socket.setSoTimeout(1);
      try {
        return input.readNBytes(MAX_LOOKAHEAD_BYTES).length < MAX_LOOKAHEAD_BYTES;
      } catch (SocketTimeoutException _) {
        return false;
      } finally {
        input.reset();
        input.mark(0);
        socket.setSoTimeout(0);
      }
    } catch (IOException _) {
      return true;
    }
  }
}
