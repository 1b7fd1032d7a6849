package dev.cohash.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Frame.Hello;
import dev.cohash.rpc.Frame.Kind;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Connects a transport to a mock of a later build, in which each record has a second component. */
@Timeout(60)
class LaterPeerTest {
  private static final Address PEER_ADDRESS = Address.createLoopback(0);

  record Echo(int value) implements Request<Echo> {}

  record Notice(int value) implements Message {}

  record LaterRecord(int value, int addedValue) {}

  @AutoClose private final Transport transport = NettyTransport.start(Address.createLoopback(0));
  @AutoClose private Socket socket;

  @BeforeEach
  void connectPeer() throws IOException {
    transport.registerRequestHandler(Echo.class, CompletableFuture::completedFuture);
    socket = new Socket(transport.getLocalAddress().host(), transport.getLocalAddress().port());
  }

  @Test
  void refusesOnlyTheRequestsThatUseAnAddition() throws IOException {
    sendHello(Transport.PROTOCOL_VERSION);

    for (Class<?> type : new Class<?>[] {Echo.class, LaterRecord.class}) {
      sendRecord(Kind.REQUEST, type, 1, new LaterRecord(1, 1));

      assertThat(receiveValue(Kind.ERROR, RemoteError.class).sqlState())
          .isEqualTo(SqlState.CANNOT_CONNECT_NOW);
      assertRequestIsServed();
    }
  }

  @Test
  void dropsOnlyTheMessagesThatUseAnAddition() throws IOException {
    CompletableFuture<Notice> firstNotice = new CompletableFuture<>();
    transport.registerMessageHandler(Notice.class, (_, notice) -> firstNotice.complete(notice));
    sendHello(Transport.PROTOCOL_VERSION);

    sendRecord(Kind.MESSAGE, LaterRecord.class, 0, new LaterRecord(1, 0));
    sendRecord(Kind.MESSAGE, Notice.class, 0, new LaterRecord(2, 1));
    sendRecord(Kind.MESSAGE, Notice.class, 0, new LaterRecord(3, 0));

    assertRequestIsServed();
    assertThat(firstNotice).isCompletedWithValue(new Notice(3));
  }

  @Test
  void treatsAResponseThatUsesAnAdditionAsLost() throws IOException {
    sendHello(Transport.PROTOCOL_VERSION);
    assertRequestIsServed();
    var response = transport.sendRequest(PEER_ADDRESS, new Echo(1), Duration.ofSeconds(30));

    sendRecord(Kind.RESPONSE, Echo.class, receiveFrame().requestId(), new LaterRecord(1, 1));

    assertThatThrownBy(response::join)
        .hasCauseInstanceOf(TransportException.class)
        .hasMessageContaining("Echo has no component at index 1");
    assertRequestIsServed();
  }

  @Test
  void closesTheConnectionOfAnotherProtocolVersion() throws IOException {
    sendHello(Transport.PROTOCOL_VERSION + 1);

    assertThat(socket.getInputStream().read()).isEqualTo(-1);
  }

  private void assertRequestIsServed() throws IOException {
    sendRecord(Kind.REQUEST, Echo.class, 2, new LaterRecord(5, 0));
    assertThat(receiveValue(Kind.RESPONSE, Echo.class)).isEqualTo(new Echo(5));
  }

  private void sendHello(int protocolVersion) throws IOException {
    sendFrame(Frame.encodeFrame(Kind.HELLO, protocolVersion, new Hello(PEER_ADDRESS, false)));
  }

  private void sendRecord(Kind kind, Class<?> receiverType, long requestId, LaterRecord value)
      throws IOException {
    byte[] payload = WireCodec.encodeValue(value, LaterRecord.class);
    sendFrame(new Frame(kind, HandlerRegistry.getTypeId(receiverType), requestId, payload));
  }

  private void sendFrame(Frame frame) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBufUtil.getBytes(frame.toBuffer(UnpooledByteBufAllocator.DEFAULT)));
  }

  private <T> T receiveValue(Kind expectedKind, Class<T> type) throws IOException {
    Frame frame = receiveFrame();
    assertThat(frame.kind()).isEqualTo(expectedKind);
    return WireCodec.decodeValue(frame.payload(), type);
  }

  private Frame receiveFrame() throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    Frame frame =
        Frame.readFrame(Unpooled.wrappedBuffer(input.readNBytes(input.readInt()))).orElseThrow();
    return frame.kind() == Kind.KEEPALIVE ? receiveFrame() : frame;
  }
}
