package dev.cohash.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A connection that closes itself if its coordinator stops responding. A statement may take hours,
 * so a fixed timeout cannot tell. Instead, while a read or write is blocked, new connections probe
 * the coordinator. The read timeout, if any, also applies to writes.
 */
final class WatchedSocket extends Socket {
  /** A load balancer may pass one probe to another coordinator. */
  private static final int PROBE_COUNT = 3;

  /** GSSENCRequest, which a server declines with one byte and without authentication. */
  private static final int PROBE_REQUEST_CODE = 80_877_104;

  private record Operation(long startNanos, boolean isWrite) {}

  private interface Transfer {
    int transferBytes() throws IOException;
  }

  /** The time for which an operation blocks before the probes, and the timeout of each. */
  private final Duration probeInterval;

  private volatile @Nullable Operation operation;
  private volatile boolean hasTimedOut;

  WatchedSocket(Duration probeInterval) {
    this.probeInterval = probeInterval;
  }

  @Override
  public void connect(SocketAddress address, int timeoutMillis) throws IOException {
    super.connect(address, timeoutMillis);
    Thread.startVirtualThread(this::watchOperations);
  }

  @Override
  public InputStream getInputStream() throws IOException {
    return new FilterInputStream(super.getInputStream()) {
      @Override
      public int read() throws IOException {
        return runOperation(false, in::read);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        return runOperation(false, () -> in.read(bytes, offset, length));
      }
    };
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return new FilterOutputStream(super.getOutputStream()) {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        runOperation(
            true,
            () -> {
              out.write(bytes, offset, length);
              return length;
            });
      }
    };
  }

  private int runOperation(boolean isWrite, Transfer transfer) throws IOException {
    operation = new Operation(System.nanoTime(), isWrite);
    try {
      return transfer.transferBytes();
    } catch (IOException e) {
      throw hasTimedOut
          ? new IOException(
              "the coordinator at %s stopped responding".formatted(getRemoteSocketAddress()), e)
          : e;
    } finally {
      operation = null;
    }
  }

  private void watchOperations() {
    try {
      while (!isClosed()) {
        Uninterruptibles.sleepUninterruptibly(probeInterval);
        Operation blocked = operation;
        if (blocked != null && isStalled(blocked) && blocked.equals(operation)) {
          hasTimedOut = true;
          close();
        }
      }
    } catch (IOException _) {
      // The socket is closed.
    }
  }

  private boolean isStalled(Operation blocked) throws IOException {
    Duration elapsedTime = Duration.ofNanos(System.nanoTime() - blocked.startNanos());
    int timeoutMillis = getSoTimeout();
    return (blocked.isWrite() && timeoutMillis > 0 && elapsedTime.toMillis() > timeoutMillis)
        || (elapsedTime.compareTo(probeInterval) > 0
            && IntStream.range(0, PROBE_COUNT).noneMatch(_ -> probeCoordinator()));
  }

  /** Returns false if the coordinator is silent. One that refuses the probe is not paused. */
  private boolean probeCoordinator() {
    try (Socket probe = new Socket()) {
      probe.setSoTimeout((int) probeInterval.toMillis());
      probe.connect(getRemoteSocketAddress(), (int) probeInterval.toMillis());
      probe
          .getOutputStream()
          .write(ByteBuffer.allocate(8).putInt(8).putInt(PROBE_REQUEST_CODE).array());
      var _ = probe.getInputStream().read();
      return true;
    } catch (IOException e) {
      return !(e instanceof SocketTimeoutException);
    }
  }
}
