package dev.cohash.system.console;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A TCP relay that can close a connection in place of a response. */
final class LossyRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final AtomicReference<@Nullable String> requestMarker = new AtomicReference<>();
  private final AtomicInteger droppedResponseCount = new AtomicInteger();

  LossyRelay(URI serverUrl) throws IOException {
    Thread.ofVirtual().start(() -> acceptConnections(serverUrl));
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Drops the response to the next request that contains {@code marker}. */
  void dropNextResponse(String marker) {
    requestMarker.set(marker);
  }

  int getDroppedResponseCount() {
    return droppedResponseCount.get();
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections(URI serverUrl) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(serverUrl.getHost(), serverUrl.getPort());
        AtomicBoolean dropsResponse = new AtomicBoolean();
        Thread.ofVirtual().start(() -> forwardBytes(client, server, true, dropsResponse));
        Thread.ofVirtual().start(() -> forwardBytes(server, client, false, dropsResponse));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void forwardBytes(
      Socket source, Socket target, boolean isRequest, AtomicBoolean dropsResponse) {
    try (source;
        target) {
      byte[] buffer = new byte[1 << 16];
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        String marker = requestMarker.get();
        if (isRequest
            && marker != null
            && new String(buffer, 0, length, ISO_8859_1).contains(marker)) {
          requestMarker.set(null);
          dropsResponse.set(true);
        } else if (!isRequest && dropsResponse.get()) {
          droppedResponseCount.incrementAndGet();
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // The other direction has closed both sockets.
    }
  }
}
