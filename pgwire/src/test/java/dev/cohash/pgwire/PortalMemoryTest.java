package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a portal retains is charged to a pool of 40 MB. */
class PortalMemoryTest {
  private static final int CAPACITY_BYTES = 40_000_000;
  private static final int INTEGER_ARRAY_OID = 1007;

  private final FakeDatabase database = new FakeDatabase(CAPACITY_BYTES);
  private final ByteArrayOutputStream request = new ByteArrayOutputStream();

  @Test
  void portalIsChargedForItsClosedStatement() throws IOException {
    for (int index = 0; index < 30; index++) {
      addMessage('P', "s\0" + "x".repeat(100_000) + "\0\0\0");
      addMessage('B', "p" + index + "\0s\0\0\0\0\0\0\0");
      addMessage('C', "Ss\0");
    }
    assertThat(serveRequest()).contains("C54000");
  }

  @Test
  void arrayParameterIsChargedForItsElements() throws IOException {
    addArrayBinding(100_000);
    assertThat(serveRequest()).doesNotContain("SERROR");
    addArrayBinding(1_000_000);
    assertThat(serveRequest()).contains("C54000");
  }

  private void addArrayBinding(int elementCount) throws IOException {
    byte[] array = ("{" + "1,".repeat(elementCount - 1) + "1}").getBytes(UTF_8);
    addMessage('P', "\0x\0\0\1", ByteBuffer.allocate(4).putInt(INTEGER_ARRAY_OID).array());
    addMessage(
        'B',
        "\0\0\0\0\0\1",
        ByteBuffer.allocate(array.length + 6).putInt(array.length).put(array).array());
  }

  private void addMessage(char type, String prefix, byte... suffix) throws IOException {
    DataOutputStream output = new DataOutputStream(request);
    output.writeByte(type);
    output.writeInt(Integer.BYTES + prefix.length() + suffix.length);
    output.writeBytes(prefix);
    output.write(suffix);
  }

  private String serveRequest() throws IOException {
    addMessage('S', "");
    addMessage('X', "");
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    try (Socket socket = new Socket();
        ClientMemory.Account memory = database.getClientMemory().openAccount("maria", _ -> {})) {
      new QueryProtocol(
              database.openSession(Map.of(), null),
              new ClientConnection(socket, Duration.ofHours(1)),
              memory,
              new MessageReader(new ByteArrayInputStream(request.toByteArray())),
              new MessageWriter(response))
          .serveMessages();
    }
    request.reset();
    assertThat(database.pool.getAvailableBytes()).isEqualTo(CAPACITY_BYTES);
    return response.toString(UTF_8);
  }
}
