package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Corrupts a valid exchange at random. The server must answer or close, without a defect. */
class ProtocolFuzzTest {
  private static final List<ResultColumn> COLUMNS = List.of(new ResultColumn("n", DataType.BIGINT));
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
    QueryProtocol protocol =
        new QueryProtocol(
            new FakeSession(),
            new MessageReader(new ByteArrayInputStream(request)),
            new MessageWriter(response));
    Throwable ending = catchThrowable(protocol::serveMessages);
    if (ending != null) {
      assertThat(ending).isInstanceOfAny(EOFException.class, FatalProtocolException.class);
    }
    return response.toString(ISO_8859_1);
  }

  private record FakeStatement(String sql, List<DataType> parameterTypes)
      implements ClientStatement {
    @Override
    public void checkTransactionStatus() {}

    @Override
    public List<DataType> getParameterTypes(long receiptNanos) {
      return parameterTypes;
    }

    @Override
    public Optional<List<ResultColumn>> describeResult(List<Object> parameters, long receiptNanos) {
      return Optional.of(COLUMNS);
    }

    @Override
    public StatementResult execute(List<Object> parameters, long receiptNanos) {
      return sql.equals("copy")
          ? new StatementResult.CopyIn(1, input -> input.readAllBytes().length)
          : new StatementResult.Rows(
              "SELECT",
              COLUMNS,
              Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(1L), List.of(2L))));
    }
  }

  private static final class FakeSession implements ClientSession {
    @Override
    public List<ClientStatement> parseStatements(String sql, List<DataType> parameterTypes) {
      return List.of(
          new FakeStatement(
              sql,
              parameterTypes.stream().map(type -> type == null ? DataType.TEXT : type).toList()));
    }

    @Override
    public void commitImplicitTransaction() {}

    @Override
    public void abortTransaction() {}

    @Override
    public TransactionStatus getTransactionStatus() {
      return TransactionStatus.IDLE;
    }

    @Override
    public Map<String, String> getReportedSettings() {
      return Map.of();
    }

    @Override
    public ZoneId getTimeZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public void cancelStatement() {}

    @Override
    public void close() {}
  }
}
