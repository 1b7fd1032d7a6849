package dev.cohash.rpc;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.cluster.PartitionSet;
import java.io.DataOutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyTransportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  record Echo(String text) implements Request<Echo> {}

  record Transfer(byte[] bytes) implements Request<Transfer>, Bulk {}

  record Notification(PartitionSet partitions) implements Message {}

  @AutoClose private final Transport client = NettyTransport.start(Address.createLoopback(0));
  @AutoClose private final Transport server = NettyTransport.start(Address.createLoopback(0));

  private CompletableFuture<Echo> sendEcho(String text) {
    return client.sendRequest(server.getLocalAddress(), new Echo(text), TIMEOUT);
  }

  private static SqlException getFailure(CompletableFuture<?> future) {
    return (SqlException) future.handle((_, failure) -> failure).join();
  }

  @Test
  void matchesConcurrentResponsesToTheirRequests() {
    server.registerBlockingHandler(Echo.class, request -> request);
    List<CompletableFuture<Echo>> responses =
        IntStream.range(0, 2_000).parallel().mapToObj(index -> sendEcho("" + index)).toList();
    for (int index = 0; index < responses.size(); index++) {
      assertThat(responses.get(index).join().text()).isEqualTo("" + index);
    }
  }

  @Test
  void deliversAMessageWithItsSenderAndAReplyOnTheSameConnection() {
    CompletableFuture<Notification> reply = new CompletableFuture<>();
    server.registerMessageHandler(Notification.class, server::sendMessage);
    client.registerMessageHandler(Notification.class, (_, message) -> reply.complete(message));
    PartitionSet partitions = PartitionSet.fromIndexes(0, 64, 3_999);
    client.sendMessage(server.getLocalAddress(), new Notification(partitions));
    assertThat(reply.join().partitions()).isEqualTo(partitions);
  }

  @Test
  void answersFailsAndTimesOutARequestToItself() {
    Address self = client.getLocalAddress();
    assertThat(getFailure(client.sendRequest(self, new Echo(""), TIMEOUT)).getSqlState())
        .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    client.registerBlockingHandler(Echo.class, request -> new Echo(request.text().substring(1)));
    client.registerRequestHandler(Transfer.class, _ -> new CompletableFuture<>());

    assertThat(client.sendRequest(self, new Echo("ab"), TIMEOUT).join().text()).isEqualTo("b");
    assertThat(getFailure(client.sendRequest(self, new Echo(""), TIMEOUT)).getSqlState())
        .isEqualTo(SqlState.INTERNAL_ERROR);
    assertThat(
            getFailure(client.sendRequest(self, new Transfer(new byte[0]), Duration.ofMillis(1))))
        .hasMessageContaining("timed out");
  }

  @Test
  void propagatesSqlStateMessageAndHint() {
    assertThat(getFailure(sendEcho("")).getSqlState()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    server.registerBlockingHandler(
        Echo.class,
        request -> {
          throw request.text().isEmpty()
              ? new IllegalStateException("defect")
              : new SqlException(SqlState.DISK_FULL, request.text(), "Add a disk.");
        });
    assertThat(getFailure(sendEcho("no space")))
        .returns(SqlState.DISK_FULL, SqlException::getSqlState)
        .returns("no space", SqlException::getMessage)
        .returns("Add a disk.", SqlException::getHint);
    assertThat(getFailure(sendEcho("")).getSqlState()).isEqualTo(SqlState.INTERNAL_ERROR);
  }

  @Test
  void timesOutAnUnansweredRequest() {
    server.registerRequestHandler(Echo.class, _ -> new CompletableFuture<Echo>());
    assertThat(
            getFailure(
                client.sendRequest(server.getLocalAddress(), new Echo(""), Duration.ofMillis(20))))
        .isInstanceOf(TransportException.class)
        .hasMessageContaining("Echo timed out after 20 ms");
  }

  @Test
  void reportsADisconnectionAndReconnectsToARestartedPeer() throws Exception {
    CompletableFuture<Address> disconnected = new CompletableFuture<>();
    CompletableFuture<Echo> received = new CompletableFuture<>();
    client.addDisconnectListener(disconnected::complete);
    server.registerRequestHandler(
        Echo.class,
        request -> {
          received.complete(request);
          return new CompletableFuture<Echo>();
        });
    CompletableFuture<Echo> pending = sendEcho("first");
    received.join();
    server.close();
    assertThat(getFailure(pending)).hasMessageContaining("the connection failed");
    assertThat(disconnected.get(50, SECONDS)).isEqualTo(server.getLocalAddress());
    assertThat(getFailure(sendEcho("refused"))).isInstanceOf(TransportException.class);
    try (Transport restarted = NettyTransport.start(server.getLocalAddress())) {
      restarted.registerBlockingHandler(Echo.class, request -> request);
      assertThat(sendEcho("second").join().text()).isEqualTo("second");
    }
  }

  @Test
  void stopsReadingBulkRequestsUntilEarlierOnesAreHandled() {
    byte[] bytes = new byte[4 << 20];
    AtomicInteger receivedCount = new AtomicInteger();
    CompletableFuture<Transfer> response = new CompletableFuture<>();
    server.registerRequestHandler(
        Transfer.class,
        _ -> {
          receivedCount.incrementAndGet();
          return response;
        });
    List<CompletableFuture<Transfer>> responses = new ArrayList<>();

    // Each request is sent when the previous one has arrived, or has had two seconds to.
    while (responses.size() < 20) {
      responses.add(client.sendRequest(server.getLocalAddress(), new Transfer(bytes), TIMEOUT));
      for (int attempt = 0;
          attempt < 200 && receivedCount.get() == responses.size() - 1;
          attempt++) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }

    assertThat(receivedCount.get())
        .isLessThanOrEqualTo(Transport.MAX_MESSAGE_BYTES / bytes.length + 1);
    response.complete(new Transfer(new byte[0]));
    responses.forEach(CompletableFuture::join);
  }

  @Test
  void transfersBulkDataAndRefusesAnOversizedMessage() {
    server.registerBlockingHandler(Transfer.class, request -> request);
    byte[] bytes = new byte[20 << 20];
    new SplittableRandom(1).nextBytes(bytes);
    for (int repetition = 0; repetition < 3; repetition++) {
      Transfer response =
          client.sendRequest(server.getLocalAddress(), new Transfer(bytes), TIMEOUT).join();
      assertThat(response.bytes()).isEqualTo(bytes);
    }
    Transfer oversized = new Transfer(new byte[Transport.MAX_MESSAGE_BYTES]);
    assertThat(getFailure(client.sendRequest(server.getLocalAddress(), oversized, TIMEOUT)))
        .returns(SqlState.PROGRAM_LIMIT_EXCEEDED, SqlException::getSqlState);
  }

  @Test
  void boundsTheWriteQueueOfAPeerThatDoesNotRead() throws Exception {
    try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Address address = Address.createLoopback(paused.getLocalPort());
      Transfer transfer = new Transfer(new byte[8 << 20]);
      List<CompletableFuture<Transfer>> responses =
          IntStream.range(0, 16)
              .mapToObj(_ -> client.sendRequest(address, transfer, TIMEOUT))
              .toList();
      assertThat(getFailure(responses.getLast())).hasMessageContaining("the write queue is full");
    }
  }

  @Test
  void closesAConnectionThatAnnouncesAnOversizedFrame() throws Exception {
    server.registerBlockingHandler(Echo.class, request -> request);
    try (Socket socket =
        new Socket(InetAddress.getLoopbackAddress(), server.getLocalAddress().port())) {
      new DataOutputStream(socket.getOutputStream()).writeInt(Integer.MAX_VALUE);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(sendEcho("alive").join().text()).isEqualTo("alive");
  }

  @Test
  void namesTheAddressThatIsInUse() {
    assertThatThrownBy(() -> NettyTransport.start(server.getLocalAddress()))
        .hasMessageContaining("cannot listen on " + server.getLocalAddress());
  }
}
