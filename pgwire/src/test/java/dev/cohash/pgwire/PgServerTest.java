package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.BinaryFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Malformed input. The system tests cover well-formed exchanges, with real clients. */
class PgServerTest {
  @Test
  void refusesOversizedStartupPacketWithoutReadingIt() throws IOException {
    assertThat(exchangeBytes(ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE).array()))
        .startsWith("E")
        .contains("C54000");
  }

  @Test
  void refusesQueryBeforeAuthentication() throws IOException {
    byte[] parameters = "user\0admin\0\0".getBytes(UTF_8);
    ByteBuffer bytes =
        ByteBuffer.allocate(parameters.length + 14)
            .putInt(parameters.length + 8)
            .putInt(Handshake.PROTOCOL_3_0)
            .put(parameters)
            .put((byte) 'Q')
            .putInt(5)
            .put((byte) 0);

    assertThat(exchangeBytes(bytes.array())).contains("SCRAM-SHA-256", "C08P01");
  }

  @Test
  void reportsTruncatedCopyDataAsAnError() {
    byte[] bytes =
        ByteBuffer.allocate(8).put((byte) 'd').putInt(7).put("1,2".getBytes(UTF_8)).array();
    InputStream input = new CopyInputStream(new MessageReader(new ByteArrayInputStream(bytes)));

    assertThatThrownBy(input::readAllBytes).isInstanceOf(EOFException.class);
  }

  @Test
  void refusesBinaryInfinitiesAndTimesOutOfRange() {
    BiFunction<DataType, ByteBuffer, SqlState> findError =
        (type, bytes) ->
            catchThrowableOfType(
                    SqlException.class, () -> BinaryFormat.decodeValue(type, bytes.flip()))
                .getSqlState();
    for (int days : List.of(Integer.MIN_VALUE, Integer.MAX_VALUE)) {
      assertThat(findError.apply(DataType.DATE, ByteBuffer.allocate(4).putInt(days)))
          .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    }
    assertThat(findError.apply(DataType.DATE, ByteBuffer.allocate(4).putInt(-3_000_000)))
        .isEqualTo(SqlState.DATETIME_FIELD_OVERFLOW);
    for (DataType type : List.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ)) {
      for (long micros : List.of(Long.MIN_VALUE, Long.MAX_VALUE)) {
        assertThat(findError.apply(type, ByteBuffer.allocate(8).putLong(micros)))
            .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
      }
      assertThat(findError.apply(type, ByteBuffer.allocate(8).putLong(Long.MIN_VALUE + 1)))
          .isEqualTo(SqlState.DATETIME_FIELD_OVERFLOW);
    }
  }

  @Test
  void decodesOrRejectsRandomBinaryValues() {
    List<DataType> types =
        List.of(
            DataType.BOOLEAN,
            DataType.SMALLINT,
            DataType.BIGINT,
            DataType.NUMERIC,
            DataType.REAL,
            DataType.TEXT,
            DataType.DATE,
            DataType.TIMESTAMP,
            DataType.TIMESTAMPTZ,
            DataType.INTERVAL,
            DataType.createArray(DataType.INTEGER),
            DataType.createArray(DataType.TEXT));
    Random random = new Random(1);
    for (int trial = 0; trial < 50_000; trial++) {
      DataType type = types.get(random.nextInt(types.size()));
      byte[] bytes = new byte[random.nextInt(2) == 0 ? 1 << random.nextInt(5) : random.nextInt(32)];
      for (int index = 0; index < bytes.length; index++) {
        bytes[index] =
            (byte) (random.nextInt(4) == 0 ? random.nextInt(256) : random.nextInt(8) / 7);
      }
      try {
        Object value = BinaryFormat.decodeValue(type, ByteBuffer.wrap(bytes));
        if (type.kind() != TypeKind.REAL) { // NaN payloads do not survive widening.
          assertThat(
                  BinaryFormat.decodeValue(
                      type, ByteBuffer.wrap(BinaryFormat.encodeValue(type, value))))
              .as("trial %d", trial)
              .isEqualTo(value);
        }
      } catch (SqlException e) {
        assertThat(e.getSqlState()).isNotEqualTo(SqlState.INTERNAL_ERROR);
      }
    }
  }

  @Test
  void acceptsConnectionsAfterAFailedThreadStart() throws IOException {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    ThreadFactory threads =
        task -> {
          if (isFirst.getAndSet(false)) {
            throw new OutOfMemoryError("unable to create native thread");
          }
          return new Thread(task);
        };
    InetAddress address = InetAddress.getLoopbackAddress();
    try (PgServer server =
            PgServer.start(
                new InetSocketAddress(address, 0), new FakeDatabase(1 << 30), null, 10, threads);
        Socket refused = new Socket(address, server.getPort());
        Socket accepted = new Socket(address, server.getPort())) {
      refused.setSoTimeout(60_000);
      accepted.setSoTimeout(60_000);
      assertThat(new String(refused.getInputStream().readAllBytes(), UTF_8)).contains("C53000");
      accepted.getOutputStream().write(ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE).array());
      assertThat(new String(accepted.getInputStream().readAllBytes(), UTF_8)).contains("C54000");
    }
  }

  private static String exchangeBytes(byte[] request) throws IOException {
    try (PgServer server =
            PgServer.start(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new FakeDatabase(1 << 30),
                null,
                10);
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      socket.getOutputStream().write(request);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
