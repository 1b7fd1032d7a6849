package dev.cohash.pgwire;

import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Answers "copy" with a COPY FROM, "large" with 32 MB of rows, and anything else with two rows. */
final class FakeDatabase implements SessionFactory {
  static final int LARGE_ROW_COUNT = 4_000_000;

  private static final List<ResultColumn> COLUMNS = List.of(new ResultColumn("n", DataType.BIGINT));

  final MemoryPool pool;

  private final ClientMemory memory;

  FakeDatabase(long capacityBytes) {
    pool = new MemoryPool(capacityBytes);
    memory = new ClientMemory(pool);
  }

  @Override
  public long authorizeLogin(String user) {
    return user.hashCode();
  }

  @Override
  public Optional<ScramVerifier> findVerifier(String user, Map<String, String> settings) {
    return Optional.empty();
  }

  @Override
  public Duration getDeadline(String user, Map<String, String> settings) {
    return Duration.ofSeconds(3);
  }

  @Override
  public LoginThrottle getLoginThrottle() {
    return new LoginThrottle();
  }

  @Override
  public ClientMemory getClientMemory() {
    return memory;
  }

  @Override
  public ClientSession openSession(Map<String, String> parameters, Client client) {
    return new FakeSession();
  }

  @Override
  public void cancelStatement(long cancelKey) {}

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
      if (sql.equals("copy")) {
        return new StatementResult.CopyIn(1, false, input -> input.readAllBytes().length);
      }
      int rowCount = sql.equals("large") ? LARGE_ROW_COUNT : 2;
      return new StatementResult.Rows(
          "SELECT",
          COLUMNS,
          new Batch(
              List.of(DataType.BIGINT),
              List.of(new LongVector(new long[rowCount], null)),
              rowCount));
    }
  }

  private static final class FakeSession implements ClientSession {
    @Override
    public List<ClientStatement> parseStatements(
        String sql, List<DataType> parameterTypes, long receiptNanos) {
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
    public InputSettings getInputSettings() {
      return new InputSettings(getTimeZone(), DateOrder.UNSPECIFIED);
    }

    @Override
    public ZoneId getTimeZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public void recordIdle() {}

    @Override
    public long getCancelKey() {
      return 1;
    }

    @Override
    public void cancelStatement() {}

    @Override
    public void close() {}
  }
}
