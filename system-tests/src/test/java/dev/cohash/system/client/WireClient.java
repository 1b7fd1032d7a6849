package dev.cohash.system.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.net.ssl.SSLContext;

/** Sends single messages of the PostgreSQL protocol, in orders that no driver chooses. */
final class WireClient implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 120_000;
  private static final int SSL_REQUEST = 80_877_103;
  private static final String CLIENT_FIRST = "n=,r=nonce";

  private record Reply(char type, byte[] body) {}

  private Socket socket;
  private final DataInputStream input;

  /** Logs in, by SCRAM or without a password, and waits until the server is ready. */
  WireClient(String url) throws IOException, GeneralSecurityException {
    this(URI.create(url), null);
    if (ByteBuffer.wrap(readReply().body()).getInt() != 0) {
      provePassword(Splitter.on(':').splitToList(URI.create(url).getUserInfo()).getLast());
    }
    readUntilReady();
  }

  /** Sends only the startup packet, inside TLS unless {@code tls} is null. */
  WireClient(URI uri, SSLContext tls) throws IOException {
    List<String> credentials = Splitter.on(':').splitToList(uri.getUserInfo());
    socket = new Socket(uri.getHost(), uri.getPort());
    if (tls != null) {
      sendMessage("", SSL_REQUEST);
      socket.getInputStream().skipNBytes(1);
      socket = tls.getSocketFactory().createSocket(socket, uri.getHost(), uri.getPort(), true);
    }
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    sendMessage(
        "", 3 << 16, "user", credentials.getFirst(), "database", uri.getPath().substring(1), "");
  }

  /** Sends a message, with a NUL after each string. The startup packet has no {@code type}. */
  void sendMessage(String type, Object... fields) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (Object field : fields) {
      body.writeBytes(
          switch (field) {
            case Integer number -> ByteBuffer.allocate(4).putInt(number).array();
            case Short number -> ByteBuffer.allocate(2).putShort(number).array();
            case byte[] bytes -> bytes;
            default -> (field + "\0").getBytes(UTF_8);
          });
    }
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(type.length() + 4 + body.size())
                .put(type.getBytes(UTF_8))
                .putInt(4 + body.size())
                .put(body.toByteArray())
                .array());
  }

  /** Describes the next reply. Notices and the reports of settings are skipped. */
  String readDescription() throws IOException {
    Reply reply = readReply();
    String text = new String(reply.body(), UTF_8);
    return switch (reply.type()) {
      case 'N', 'S' -> readDescription();
      case 'E' -> "error " + text.substring(text.indexOf("\0C") + 2).substring(0, 5);
      case 'C' -> text.replace("\0", "");
      case 'D' -> "row " + new String(reply.body(), 6, reply.body().length - 6, UTF_8);
      case 'Z' -> "ready " + text;
      case '1' -> "parsed";
      case '2' -> "bound";
      case '3' -> "closed";
      case 'I' -> "empty";
      case 'T' -> "columns";
      case 'n' -> "no data";
      case 's' -> "suspended";
      case 't' -> "parameters";
      default -> String.valueOf(reply.type());
    };
  }

  List<String> readUntilReady() throws IOException {
    List<String> descriptions = new ArrayList<>();
    do {
      descriptions.add(readDescription());
    } while (!descriptions.getLast().startsWith("ready"));
    return descriptions;
  }

  List<String> runQuery(String sql) throws IOException {
    sendMessage("Q", sql);
    return readUntilReady();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Reply readReply() throws IOException {
    char type = (char) input.readUnsignedByte();
    return new Reply(type, input.readNBytes(input.readInt() - 4));
  }

  /** Sends the client's first message after the GS2 {@code header}, and returns the server's. */
  String startScram(String header) throws IOException {
    byte[] message = (header + CLIENT_FIRST).getBytes(UTF_8);
    sendMessage("p", "SCRAM-SHA-256", message.length, message);
    return new String(readReply().body(), UTF_8).substring(4);
  }

  private void provePassword(String password) throws IOException, GeneralSecurityException {
    String serverFirst = startScram("n,,");
    Map<String, String> fields =
        Splitter.on(',').withKeyValueSeparator(Splitter.on('=').limit(2)).split(serverFirst);
    PBEKeySpec key =
        new PBEKeySpec(
            password.toCharArray(),
            Base64.getDecoder().decode(fields.get("s")),
            Integer.parseInt(fields.get("i")),
            256);
    byte[] proof =
        computeHmac(
            SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256").generateSecret(key).getEncoded(),
            "Client Key");
    String clientFinal = "c=biws,r=" + fields.get("r");
    byte[] signature =
        computeHmac(
            Hashing.sha256().hashBytes(proof).asBytes(),
            String.join(",", CLIENT_FIRST, serverFirst, clientFinal));
    for (int index = 0; index < proof.length; index++) {
      proof[index] ^= signature[index];
    }
    sendMessage(
        "p", (clientFinal + ",p=" + Base64.getEncoder().encodeToString(proof)).getBytes(UTF_8));
  }

  private static byte[] computeHmac(byte[] key, String message) {
    return Hashing.hmacSha256(key).hashString(message, UTF_8).asBytes();
  }
}
