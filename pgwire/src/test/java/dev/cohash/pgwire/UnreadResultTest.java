package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.cohash.common.memory.MemoryAccount;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that ask for 32 MB of rows, of a pool of 80 MB, and do not read them. */
@Timeout(120)
class UnreadResultTest {
  private static final int CAPACITY_BYTES = 80_000_000;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final int READY_MESSAGE_BYTES = 6;

  private final FakeDatabase database = new FakeDatabase(CAPACITY_BYTES);
  private final ScheduledExecutorService checker = Executors.newSingleThreadScheduledExecutor();
  private final Closer closer = Closer.create();

  /** {@code replyType} is that of the first reply to the query. */
  private record Exchange(Thread server, char replyType) {}

  @AfterEach
  void closeSockets() throws IOException {
    checker.shutdown();
    closer.close();
  }

  @Test
  void closesTheConnectionAfterTheWriteTimeout() throws Exception {
    sendQuery("maria", "large", Duration.ofMillis(200)).server().join();

    assertThat(database.pool.getAvailableBytes()).isEqualTo(CAPACITY_BYTES);
  }

  @Test
  void refusesOnlyTheLargeResultsOfARoleThatHoldsItsShare() throws IOException {
    assertThat(sendQuery("maria", "large", LONG_TIMEOUT).replyType()).isEqualTo('T');

    assertThat(sendQuery("maria", "large", LONG_TIMEOUT).replyType()).isEqualTo('E');
    assertThat(sendQuery("maria", "small", LONG_TIMEOUT).replyType()).isEqualTo('T');
    assertThat(sendQuery("pablo", "large", LONG_TIMEOUT).replyType()).isEqualTo('T');
  }

  @Test
  void revokesALargerQueryWithoutWaitingForItsMemory() throws IOException {
    AtomicBoolean isRevoked = new AtomicBoolean();
    try (MemoryAccount query = database.pool.openAccount(null, () -> isRevoked.set(true))) {
      query.reserveBytes(60_000_000, () -> {});

      assertThat(sendQuery("maria", "large", LONG_TIMEOUT).replyType()).isEqualTo('T');
      assertThat(isRevoked).isTrue();
    }
  }

  @Test
  void refusesTheLargestResultWithoutWaitingForMemory() throws IOException {
    AtomicBoolean isRevoked = new AtomicBoolean();
    for (int index = 0; index < 6; index++) {
      MemoryAccount query = database.pool.openAccount(null, () -> isRevoked.set(true));
      closer.register(query::close);
      query.reserveBytes(10_000_000, () -> {});
    }

    assertThat(sendQuery("maria", "large", LONG_TIMEOUT).replyType()).isEqualTo('E');
    assertThat(isRevoked).isFalse();
  }

  @Test
  void endsTheConnectionWhoseMemoryAQueryNeeds() throws Exception {
    Exchange first = sendQuery("maria", "large", LONG_TIMEOUT);
    try (MemoryAccount other = database.pool.openAccount();
        MemoryAccount query = database.pool.openAccount()) {
      other.reserveBytes(25_000_000, () -> {});

      query.reserveBytes(28_000_000, () -> {});

      first.server().join();
      assertThat(database.pool.getAvailableBytes()).isEqualTo(CAPACITY_BYTES - 53_000_000);
    }
  }

  private Exchange sendQuery(String user, String sql, Duration writeTimeout) throws IOException {
    InetAddress address = InetAddress.getLoopbackAddress();
    ServerSocket listener = closer.register(new ServerSocket(0, 1, address));
    Socket client = closer.register(new Socket(address, listener.getLocalPort()));
    Socket socket = closer.register(listener.accept());
    ClientConnection connection = new ClientConnection(socket, writeTimeout);
    var _ = checker.scheduleWithFixedDelay(connection::checkProgress, 0, 20, TimeUnit.MILLISECONDS);
    Thread server = Thread.ofPlatform().start(() -> serveConnection(user, socket, connection));
    client
        .getOutputStream()
        .write(
            ByteBuffer.allocate(sql.length() + 6)
                .put((byte) 'Q')
                .putInt(sql.length() + 5)
                .put(sql.getBytes(UTF_8))
                .array());
    client.getInputStream().skipNBytes(READY_MESSAGE_BYTES);
    return new Exchange(server, (char) client.getInputStream().read());
  }

  private void serveConnection(String user, Socket socket, ClientConnection connection) {
    try (ClientMemory.Account memory =
        database.getClientMemory().openAccount(user, connection::terminateConnection)) {
      new QueryProtocol(
              database.openSession(Map.of(), null),
              connection,
              memory,
              new MessageReader(connection.openInput(socket)),
              new MessageWriter(connection.openOutput(socket)))
          .serveMessages();
    } catch (IOException _) {
      connection.closeSocket();
    }
  }
}
