package dev.cohash.launcher;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses distinct free loopback ports. They lie below the ephemeral range, so that no outgoing
 * connection takes the port of a coordinator while it restarts. A chosen port stays unbound until
 * its server has started, so this process reserves it by holding the UDP port of the same number.
 */
public final class FreePorts {
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;
  private static final int MAX_ATTEMPT_COUNT = 1000;

  /** Keeps the sockets reachable, and so open, until the process exits. */
  private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private final Set<Integer> chosenPorts = new HashSet<>();

  /** Returns {@code preferredPort} if it is free, and otherwise a random free, unreserved port. */
  public int choosePort(@Nullable Integer preferredPort) throws IOException {
    if (preferredPort != null && isFree(preferredPort) && chosenPorts.add(preferredPort)) {
      // The process that first chose it may still hold the reservation.
      var _ = tryReservePort(preferredPort);
      return preferredPort;
    }
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      int port = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
      // Reserved first, so that the probe cannot block the server of another process's choice.
      if (tryReservePort(port) && isFree(port) && chosenPorts.add(port)) {
        return port;
      }
    }
    throw new IOException("no loopback port from %d to %d is free".formatted(MIN_PORT, MAX_PORT));
  }

  private static boolean tryReservePort(int port) {
    try {
      return RESERVATIONS.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (SocketException _) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
