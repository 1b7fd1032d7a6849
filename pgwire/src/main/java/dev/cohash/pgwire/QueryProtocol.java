package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.vector.Batch;
import dev.cohash.pgwire.MessageWriter.Signal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Serves an authenticated connection until it ends.
 *
 * <pre>
 * simple:    Query                              -> (RowDescription DataRow* CommandComplete)* Ready
 * extended:  Parse Bind Describe Execute Sync   -> one reply each, Ready at Sync
 * </pre>
 *
 * After an error in the extended protocol, messages are discarded until Sync. An implicit
 * transaction commits before the last CommandComplete of a Query, or at Sync. A portal ends with
 * its transaction, or at a rollback to a savepoint that precedes it. The unnamed statement ends at
 * the next Query, or Parse of that name, even one that fails.
 */
final class QueryProtocol {
  private static final int MAX_STATEMENT_COUNT = 1024;
  private static final int MAX_PORTAL_COUNT = 32;

  /** A syntax tree, or the boxed values of a Bind, take about this much for each byte received. */
  private static final long RETAINED_BYTES_PER_BYTE = 16;

  private final ClientSession session;
  private final StatementWatcher watcher;
  private final ClientMemory.Account memory;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final ResultSender sender;
  private final PreparedObjects<PreparedStatement> statements;
  private final PreparedObjects<Portal> portals;
  private final Map<String, String> reportedSettings = new HashMap<>();
  private boolean discardingUntilSync;
  private int savepointCount;

  /** The arrival of the first message since the previous statement finished, while there is one. */
  private @Nullable Long receiptNanos;

  QueryProtocol(
      ClientSession session,
      StatementWatcher watcher,
      ClientMemory.Account memory,
      MessageReader reader,
      MessageWriter writer) {
    this.session = session;
    this.watcher = watcher;
    this.memory = memory;
    this.reader = reader;
    this.writer = writer;
    sender = new ResultSender(reader, writer);
    statements =
        new PreparedObjects<>(
            "prepared statement",
            SqlState.INVALID_SQL_STATEMENT_NAME,
            SqlState.DUPLICATE_PREPARED_STATEMENT,
            MAX_STATEMENT_COUNT,
            memory);
    portals =
        new PreparedObjects<>(
            "portal",
            SqlState.INVALID_CURSOR_NAME,
            SqlState.DUPLICATE_CURSOR,
            MAX_PORTAL_COUNT,
            memory);
  }

  void serveMessages() throws IOException {
    sendReady();
    for (char type = reader.readType(); type != 'X'; type = reader.readType()) {
      int length = reader.readBodyLength();
      watcher.checkTermination();
      // CopyData here is the remainder of a COPY that failed.
      if (type == 'd' || (discardingUntilSync && type != 'S')) {
        reader.skipBytes(length);
        continue;
      }
      try {
        receiveMessage(type, length);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } catch (RuntimeException | StackOverflowError e) {
        watcher.checkTermination();
        session.abortTransaction();
        writer.writeError("ERROR", StatementFailures.toSqlException(e));
        writer.flush();
        discardingUntilSync = true;
      }
      if (type == 'Q' || type == 'S') {
        sendReady();
      }
    }
  }

  private void receiveMessage(char type, int length) throws IOException {
    MessageReader.checkLength(length, MessageReader.MAX_MESSAGE_BYTES);
    long byteCount =
        type == 'Q' || type == 'P' ? ClientMemory.estimateStatementBytes(length) : length;
    try {
      memory.reserveBytes(byteCount);
    } catch (SqlException e) {
      reader.skipBytes(length);
      throw e;
    }
    try {
      handleMessage(new FrontendMessage(type, reader.readBody(length, length)));
    } finally {
      memory.releaseBytes(byteCount);
    }
  }

  /** Long messages are long values, which are retained about twice. */
  private static long estimateRetainedBytes(FrontendMessage message) {
    return 2L * message.getLength()
        + RETAINED_BYTES_PER_BYTE * Math.min(message.getLength(), 1 << 20);
  }

  private void handleMessage(FrontendMessage message) throws IOException {
    switch (message.getType()) {
      case 'Q' -> executeQuery(message.readString());
      case 'P' -> prepareStatement(message);
      case 'B' -> bindPortal(message);
      case 'D' -> describeObject(message.readChar(), message.readString());
      case 'E' -> executePortal(message.readString(), message.readInt());
      case 'C' -> {
        (message.readChar() == 'S' ? statements : portals).removeObject(message.readString());
        writer.writeSignal(Signal.CLOSE_COMPLETE);
      }
      case 'H' -> {
        receiptNanos = null; // The client may now take any time.
        writer.flush();
      }
      case 'S' -> session.commitImplicitTransaction();
      case 'c', 'f' -> {} // The remainder of a COPY that failed.
      default ->
          throw new FatalProtocolException(
              SqlState.PROTOCOL_VIOLATION,
              "invalid frontend message type " + (int) message.getType());
    }
  }

  private void executeQuery(String sql) throws IOException {
    startClock();
    statements.removeObject(PreparedObjects.UNNAMED);
    List<ClientStatement> parsed = session.parseStatements(sql, List.of());
    if (parsed.isEmpty()) {
      session.commitImplicitTransaction();
      writer.writeSignal(Signal.EMPTY_QUERY);
    }
    for (int index = 0; index < parsed.size(); index++) {
      parsed.get(index).checkTransactionStatus();
      portals.removeObject(PreparedObjects.UNNAMED);
      StatementResult result = executeStatement(parsed.get(index), List.of());
      String tag = transferResult(result, ValueFormats.ALL_TEXT, true);
      if (index == parsed.size() - 1) {
        session.commitImplicitTransaction();
      }
      writer.writeCommandComplete(tag);
    }
  }

  private void prepareStatement(FrontendMessage message) throws IOException {
    startClock();
    String name = message.readString();
    if (name.isEmpty()) {
      statements.removeObject(name);
    }
    statements.addObject(
        name, PreparedStatement.parseStatement(message, session), estimateRetainedBytes(message));
    writer.writeSignal(Signal.PARSE_COMPLETE);
  }

  private void bindPortal(FrontendMessage message) throws IOException {
    String portalName = message.readString();
    PreparedStatement prepared = statements.getObject(message.readString());
    if (prepared.statement() == null) {
      session.getTransactionStatus().checkNotFailed();
    } else {
      prepared.statement().checkTransactionStatus();
    }
    if (portalName.isEmpty()) {
      portals.removeObject(portalName);
    }
    List<@Nullable Object> parameters =
        prepared.readParameters(message, session.getTimeZone(), startClock());
    portals.addObject(
        portalName,
        new Portal(
            prepared.statement(), parameters, ValueFormats.readFormats(message), savepointCount),
        estimateRetainedBytes(message));
    writer.writeSignal(Signal.BIND_COMPLETE);
  }

  private void describeObject(char kind, String name) throws IOException {
    if (kind == 'S') {
      PreparedStatement prepared = statements.getObject(name);
      writer.writeParameterDescription(prepared.getParameterOids(startClock()));
      describeResult(prepared.statement(), null, ValueFormats.ALL_TEXT);
    } else {
      Portal portal = portals.getObject(name);
      describeResult(portal.statement, portal.parameters, portal.resultFormats);
    }
  }

  private void describeResult(
      @Nullable ClientStatement statement,
      @Nullable List<@Nullable Object> parameters,
      ValueFormats formats)
      throws IOException {
    Optional<List<ResultColumn>> columns =
        statement == null ? Optional.empty() : statement.describeResult(parameters, startClock());
    if (columns.isPresent()) {
      writer.writeRowDescription(columns.get(), formats);
    } else {
      writer.writeSignal(Signal.NO_DATA);
    }
  }

  private void executePortal(String name, int maxRowCount) throws IOException {
    Portal portal = portals.getObject(name);
    if (portal.statement == null) {
      writer.writeSignal(Signal.EMPTY_QUERY);
      return;
    }
    portal.statement.checkTransactionStatus();
    if (portal.result == null) {
      if (portal.hasStarted) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already run");
      }
      portal.hasStarted = true;
      StatementResult result = executeStatement(portal.statement, portal.parameters);
      if (!(result instanceof StatementResult.Rows rows)) {
        writer.writeCommandComplete(transferResult(result, portal.resultFormats, false));
        return;
      }
      portals.resizeObject(name, rows.rows().estimateHeapBytes());
      portal.result = rows;
    }
    StatementResult.Rows result = portal.result;
    int start = portal.sentRowCount;
    int remainingCount = result.rows().rowCount() - start;
    boolean isSuspended = maxRowCount > 0 && maxRowCount <= remainingCount;
    portal.sentRowCount += isSuspended ? maxRowCount : remainingCount;
    String tag =
        sender.sendRows(
            result, start, portal.sentRowCount, portal.resultFormats, session.getTimeZone());
    if (isSuspended) {
      writer.writeSignal(Signal.PORTAL_SUSPENDED);
    } else {
      writer.writeCommandComplete(tag);
      // The portal may last as long as its transaction, and needs its rows no more.
      portals.resizeObject(name, -result.rows().estimateHeapBytes());
      portal.result =
          new StatementResult.Rows(
              result.commandName(),
              result.columns(),
              Batch.fromRows(result.rows().types(), List.of()));
      portal.sentRowCount = 0;
      portals.resizeObject(name, portal.result.rows().estimateHeapBytes());
    }
  }

  private StatementResult executeStatement(
      ClientStatement statement, List<@Nullable Object> parameters) {
    long startNanos = startClock();
    receiptNanos = null;
    return watcher.watchStatement(
        () -> statement.execute(parameters, startNanos), session::cancelStatement);
  }

  /** Transfers all of {@code result}, and returns its command tag. */
  private String transferResult(StatementResult result, ValueFormats formats, boolean describesRows)
      throws IOException {
    long byteCount =
        switch (result) {
          case StatementResult.Rows rows -> memory.reserveRows(rows.rows());
          case StatementResult.CopyOut copy -> memory.reserveRows(copy.rows());
          default -> 0;
        };
    try {
      watcher.checkTermination();
      if (describesRows && result instanceof StatementResult.Rows rows) {
        writer.writeRowDescription(rows.columns(), formats);
      }
      return applyResult(result, formats);
    } finally {
      memory.releaseBytes(byteCount);
    }
  }

  private String applyResult(StatementResult result, ValueFormats formats) throws IOException {
    return switch (result) {
      case StatementResult.Command command -> command.tag();
      case StatementResult.Rows rows ->
          sender.sendRows(rows, 0, rows.rows().rowCount(), formats, session.getTimeZone());
      case StatementResult.CopyIn copy -> sender.receiveCopyData(copy);
      case StatementResult.CopyOut copy -> sender.sendCopyData(copy);
      case StatementResult.Deallocate(String tag, String statementName) -> {
        if (statementName == null) {
          statements.removeObjects((name, _) -> !name.isEmpty());
        } else {
          PreparedStatement _ = statements.getObject(statementName);
          statements.removeObject(statementName);
        }
        yield tag;
      }
      case StatementResult.Discard _ -> {
        session.commitImplicitTransaction();
        statements.removeObjects((name, _) -> !name.isEmpty());
        changeSavepointCount(0, true);
        yield "DISCARD ALL";
      }
      case StatementResult.TransactionControl control -> {
        changeSavepointCount(control.savepointCount(), control.closesPortals());
        yield control.tag();
      }
    };
  }

  private void changeSavepointCount(int count, boolean closesPortals) {
    savepointCount = count;
    portals.removeObjects((_, portal) -> closesPortals && portal.savepointCount >= count);
    for (Portal portal : portals.listObjects()) {
      portal.savepointCount = Math.min(portal.savepointCount, count);
    }
  }

  private long startClock() {
    if (receiptNanos == null) {
      receiptNanos = System.nanoTime();
    }
    return receiptNanos;
  }

  private void sendReady() throws IOException {
    discardingUntilSync = false;
    receiptNanos = null;
    if (session.getTransactionStatus() == ClientSession.TransactionStatus.IDLE) {
      changeSavepointCount(0, true);
    }
    for (Map.Entry<String, String> setting : session.getReportedSettings().entrySet()) {
      if (!setting.getValue().equals(reportedSettings.put(setting.getKey(), setting.getValue()))) {
        writer.writeParameterStatus(setting.getKey(), setting.getValue());
      }
    }
    session.recordIdle();
    writer.writeReadyForQuery(session.getTransactionStatus());
    writer.flush();
  }
}
