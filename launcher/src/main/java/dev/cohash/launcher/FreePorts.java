package dev.cohash.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Chooses distinct free loopback ports. They lie below the ephemeral range, so that no outgoing
 * connection takes the port of a coordinator while it restarts.
 */
public final class FreePorts {
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;
  private static final int MAX_ATTEMPT_COUNT = 1000;

  private final Set<Integer> chosenPorts = new HashSet<>();

  /** Returns {@code preferredPort} if it is free, and otherwise a random free port. */
  public int choosePort(@Nullable Integer preferredPort) throws IOException {
    for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
      int port =
          attemptIndex == 0 && preferredPort != null
              ? preferredPort
              : ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);
      if (isFree(port) && chosenPorts.add(port)) {
        return port;
      }
    }
    throw new IOException("no loopback port from %d to %d is free".formatted(MIN_PORT, MAX_PORT));
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
