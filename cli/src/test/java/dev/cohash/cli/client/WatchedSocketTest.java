package dev.cohash.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The kernel completes the connections of a listener that never accepts, as for a paused server.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WatchedSocketTest {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(20);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsAnOperationOnAPausedServer(boolean isWrite) throws IOException {
    try (ServerSocket listener = openListener();
        Socket socket = new WatchedSocket(PROBE_INTERVAL)) {
      socket.connect(listener.getLocalSocketAddress());

      assertThatThrownBy(() -> blockSocket(socket, isWrite))
          .hasMessageContaining("stopped responding");
    }
  }

  @Test
  void waitsForAServerThatAnswersProbes() throws Exception {
    try (ServerSocket listener = openListener();
        Socket socket = new WatchedSocket(Duration.ofSeconds(1))) {
      socket.connect(listener.getLocalSocketAddress());
      try (Socket session = listener.accept()) {
        FutureTask<Integer> read = new FutureTask<>(() -> socket.getInputStream().read());
        Thread.startVirtualThread(read);
        for (int probeIndex = 0; probeIndex < 4; probeIndex++) {
          listener.accept().close();
        }
        session.getOutputStream().write(7);

        assertThat(read.get()).isEqualTo(7);
      }
    }
  }

  private static void blockSocket(Socket socket, boolean isWrite) throws IOException {
    if (isWrite) {
      socket.getOutputStream().write(new byte[64 << 20]);
    } else {
      var _ = socket.getInputStream().read();
    }
  }

  private static ServerSocket openListener() throws IOException {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }
}
