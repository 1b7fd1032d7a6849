package dev.cohash.pgwire;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The unacknowledged bytes of each TCP connection, from Linux's {@code /proc/net/tcp}. Java has no
 * API for them, and a blocked write does not show a slow reader's progress: Linux resumes it only
 * once a third of the send buffer, of up to 4 MiB, is free.
 */
final class SendQueues {
  private static final Logger LOG = LoggerFactory.getLogger(SendQueues.class);
  private static final List<Path> TABLE_PATHS =
      List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"));
  private static final Splitter FIELD_SPLITTER =
      Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings().limit(8);

  private record Endpoints(SocketAddress local, SocketAddress remote) {}

  private final Map<Endpoints, Long> byteCounts = new HashMap<>();

  private SendQueues() {}

  /** The result is empty on other systems. */
  static SendQueues readQueues() {
    SendQueues queues = new SendQueues();
    for (Path path : TABLE_PATHS) {
      try {
        // index: localAddress:port remoteAddress:port state sendQueue:receiveQueue ...
        for (String line : Iterables.skip(Files.readAllLines(path), 1)) {
          List<String> fields = FIELD_SPLITTER.splitToList(line);
          queues.byteCounts.put(
              new Endpoints(
                  parseAddress(fields.get(1), fields.get(2)),
                  parseAddress(fields.get(3), fields.get(4))),
              Long.parseLong(fields.get(6), 16));
        }
      } catch (IOException | RuntimeException e) {
        LOG.debug("Reading {} failed", path, e);
      }
    }
    return queues;
  }

  @Nullable Long findByteCount(Socket socket) {
    return byteCounts.get(
        new Endpoints(socket.getLocalSocketAddress(), socket.getRemoteSocketAddress()));
  }

  /** Each 32-bit word of {@code host} is printed as a number of the machine's byte order. */
  private static SocketAddress parseAddress(String host, String port) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(host.length() / 2).order(ByteOrder.nativeOrder());
    for (int start = 0; start < host.length(); start += 8) {
      bytes.putInt(HexFormat.fromHexDigits(host, start, start + 8));
    }
    return new InetSocketAddress(
        InetAddress.getByAddress(bytes.array()), Integer.parseInt(port, 16));
  }
}
