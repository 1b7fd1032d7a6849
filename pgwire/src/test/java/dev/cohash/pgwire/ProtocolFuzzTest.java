package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Corrupts a valid exchange at random. The server must answer or close, without a defect. */
class ProtocolFuzzTest {
  private static final List<String> MESSAGES =
      List.of(
          "Qselect\0",
          "Ps\0select\0\0\1\0\0\0\27",
          "DSs\0",
          "Bp\0s\0\0\1\0\1\0\1\0\0\0\4\0\0\0\7\0\1\0\1",
          "DPp\0",
          "Ep\0\0\0\0\1",
          "Ep\0\0\0\0\0",
          "CPp\0",
          "H",
          "S",
          "Qcopy\0",
          "d1\n",
          "c");

  @Test
  void servesTheValidExchange() {
    assertThat(exchangeBytes(encodeMessages()))
        .contains("SELECT 2", "SELECT 1", "COPY 2")
        .doesNotContain("SERROR");
  }

  @Test
  void survivesCorruptedExchanges() {
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      byte[] request = encodeMessages();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        request[random.nextInt(request.length)] =
            (byte) (random.nextBoolean() ? random.nextInt(4) : random.nextInt(256));
      }
      assertThat(exchangeBytes(request)).as("seed %d", seed).doesNotContain("CXX000");
    }
  }

  private static byte[] encodeMessages() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (String message : MESSAGES) {
      bytes.write(message.charAt(0));
      bytes.writeBytes(ByteBuffer.allocate(Integer.BYTES).putInt(message.length() + 3).array());
      bytes.writeBytes(message.substring(1).getBytes(ISO_8859_1));
    }
    return bytes.toByteArray();
  }

  private static String exchangeBytes(byte[] request) {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    FakeDatabase database = new FakeDatabase(1L << 40);
    QueryProtocol protocol =
        new QueryProtocol(
            database.openSession(Map.of(), null),
            new IdleWatcher(),
            database.getClientMemory().openAccount("", _ -> {}),
            new MessageReader(new ByteArrayInputStream(request)),
            new MessageWriter(response));
    Throwable ending = catchThrowable(protocol::serveMessages);
    if (ending != null) {
      assertThat(ending).isInstanceOfAny(EOFException.class, FatalProtocolException.class);
    }
    return response.toString(ISO_8859_1);
  }

  private static final class IdleWatcher implements StatementWatcher {
    @Override
    public <T> T watchStatement(Supplier<T> statement, Runnable canceller) {
      return statement.get();
    }

    @Override
    public void checkTermination() {}
  }
}
