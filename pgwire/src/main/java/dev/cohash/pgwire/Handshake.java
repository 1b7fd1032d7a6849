package dev.cohash.pgwire;

import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.net.Socket;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Reads a connection's first packets, up to the request for a session or a cancellation. */
final class Handshake {
  static final int PROTOCOL_3_0 = 3 << 16;

  private static final int CANCEL_REQUEST = 80_877_102;
  private static final int SSL_REQUEST = 80_877_103;
  private static final int GSS_REQUEST = 80_877_104;
  private static final int MAX_PACKET_COUNT = 3;
  private static final String PROTOCOL_OPTION_PREFIX = "_pq_.";

  sealed interface Request {}

  record CancelRequest(long cancelKey) implements Request {}

  record SessionRequest(Map<String, String> parameters) implements Request {}

  private final @Nullable SSLContext tlsContext;
  private Socket socket;
  private boolean encrypted;

  /** With a {@code tlsContext}, a session requires TLS. */
  Handshake(Socket socket, @Nullable SSLContext tlsContext) {
    this.socket = socket;
    this.tlsContext = tlsContext;
  }

  /** Returns the socket for further messages, which is a TLS socket once that is negotiated. */
  Socket getSocket() {
    return socket;
  }

  Request readRequest() throws IOException {
    for (int packetIndex = 0; packetIndex < MAX_PACKET_COUNT; packetIndex++) {
      // Unbuffered, so that plain text sent before the TLS handshake is never read after it.
      FrontendMessage packet = new MessageReader(socket.getInputStream()).readStartupPacket();
      int code = packet.readInt();
      if (code == CANCEL_REQUEST) {
        return new CancelRequest(
            ((long) packet.readInt() << 32) | Integer.toUnsignedLong(packet.readInt()));
      } else if (code == SSL_REQUEST && tlsContext != null && !encrypted) {
        socket.getOutputStream().write('S');
        socket = tlsContext.getSocketFactory().createSocket(socket, null, true);
        encrypted = true;
      } else if (code == SSL_REQUEST || code == GSS_REQUEST) {
        socket.getOutputStream().write('N');
      } else {
        return readSessionRequest(code, packet);
      }
    }
    throw new FatalProtocolException(SqlState.PROTOCOL_VIOLATION, "too many encryption requests");
  }

  private SessionRequest readSessionRequest(int version, FrontendMessage packet)
      throws IOException {
    if (version >>> 16 != PROTOCOL_3_0 >>> 16) {
      throw new FatalProtocolException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: the server supports 3.0"
              .formatted(version >>> 16, version & 0xFFFF));
    }
    if (tlsContext != null && !encrypted) {
      throw new FatalProtocolException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION,
          "the server requires TLS; connect with sslmode=require or stricter");
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String name = packet.readString(); !name.isEmpty(); name = packet.readString()) {
      parameters.put(name, packet.readString());
    }
    List<String> protocolOptions =
        parameters.keySet().stream()
            .filter(name -> name.startsWith(PROTOCOL_OPTION_PREFIX))
            .toList();
    protocolOptions.forEach(parameters::remove);
    if (version != PROTOCOL_3_0 || !protocolOptions.isEmpty()) {
      MessageWriter writer = new MessageWriter(socket.getOutputStream());
      writer.writeProtocolNegotiation(protocolOptions);
      writer.flush();
    }
    return new SessionRequest(parameters);
  }
}
