package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.ResultColumn;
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

  private final ClientSession session;
  private final MessageReader reader;
  private final MessageWriter writer;
  private final ResultSender sender;
  private final PreparedObjects<PreparedStatement> statements =
      new PreparedObjects<>(
          "prepared statement",
          SqlState.INVALID_SQL_STATEMENT_NAME,
          SqlState.DUPLICATE_PREPARED_STATEMENT,
          MAX_STATEMENT_COUNT);
  private final PreparedObjects<Portal> portals =
      new PreparedObjects<>(
          "portal", SqlState.INVALID_CURSOR_NAME, SqlState.DUPLICATE_CURSOR, MAX_PORTAL_COUNT);
  private final Map<String, String> reportedSettings = new HashMap<>();
  private boolean discardingUntilSync;
  private int savepointCount;

  /** The arrival of the first message since the previous statement finished, while there is one. */
  private @Nullable Long receiptNanos;

  QueryProtocol(ClientSession session, MessageReader reader, MessageWriter writer) {
    this.session = session;
    this.reader = reader;
    this.writer = writer;
    this.sender = new ResultSender(reader, writer);
  }

  void serveMessages() throws IOException {
    sendReady();
    while (true) {
      FrontendMessage message = reader.readMessage(MessageReader.MAX_MESSAGE_BYTES);
      char type = message.getType();
      if (type == 'X') {
        return;
      }
      if (discardingUntilSync && type != 'S') {
        continue;
      }
      boolean endsRequest = type == 'Q' || type == 'S';
      try {
        handleMessage(message);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      } catch (RuntimeException | StackOverflowError e) {
        session.abortTransaction();
        writer.writeError("ERROR", StatementFailures.toSqlException(e));
        writer.flush();
        discardingUntilSync = true;
      }
      if (endsRequest) {
        sendReady();
      }
    }
  }

  private void handleMessage(FrontendMessage message) throws IOException {
    switch (message.getType()) {
      case 'Q' -> executeQuery(message.readString());
      case 'P' -> prepareStatement(message);
      case 'B' -> bindPortal(message);
      case 'D' -> describeObject(message.readChar(), message.readString());
      case 'E' -> executePortal(portals.getObject(message.readString()), message.readInt());
      case 'C' -> {
        (message.readChar() == 'S' ? statements : portals).removeObject(message.readString());
        writer.writeSignal(Signal.CLOSE_COMPLETE);
      }
      case 'H' -> {
        receiptNanos = null; // The client may now take any time.
        writer.flush();
      }
      case 'S' -> session.commitImplicitTransaction();
      case 'd', 'c', 'f' -> {} // The remainder of a COPY that failed.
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
      if (result instanceof StatementResult.Rows rows) {
        writer.writeRowDescription(rows.columns(), ValueFormats.ALL_TEXT);
      }
      String tag = transferResult(result, ValueFormats.ALL_TEXT, 0);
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
    statements.addObject(name, PreparedStatement.parseStatement(message, session));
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
            prepared.statement(), parameters, ValueFormats.readFormats(message), savepointCount));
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

  private void executePortal(Portal portal, int maxRowCount) throws IOException {
    if (portal.statement == null) {
      writer.writeSignal(Signal.EMPTY_QUERY);
      return;
    }
    portal.statement.checkTransactionStatus();
    if (portal.isFinished) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already run");
    }
    if (portal.result == null) {
      portal.isFinished = true;
      portal.result = executeStatement(portal.statement, portal.parameters);
      portal.isFinished = !(portal.result instanceof StatementResult.Rows);
    }
    int start = portal.sentRowCount;
    if (portal.result instanceof StatementResult.Rows rows) {
      if (maxRowCount > 0 && maxRowCount <= rows.rows().rowCount() - start) {
        portal.sentRowCount += maxRowCount;
        sender.sendRows(
            rows, start, portal.sentRowCount, portal.resultFormats, session.getTimeZone());
        writer.writeSignal(Signal.PORTAL_SUSPENDED);
        return;
      }
      portal.sentRowCount = rows.rows().rowCount();
    }
    writer.writeCommandComplete(transferResult(portal.result, portal.resultFormats, start));
  }

  private StatementResult executeStatement(
      ClientStatement statement, List<@Nullable Object> parameters) {
    long startNanos = startClock();
    receiptNanos = null;
    return statement.execute(parameters, startNanos);
  }

  /** Transfers {@code result} from row {@code start} to its end, and returns its command tag. */
  private String transferResult(StatementResult result, ValueFormats formats, int start)
      throws IOException {
    return switch (result) {
      case StatementResult.Command command -> command.tag();
      case StatementResult.Rows rows ->
          sender.sendRows(rows, start, rows.rows().rowCount(), formats, session.getTimeZone());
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
    writer.writeReadyForQuery(session.getTransactionStatus());
    writer.flush();
  }
}
