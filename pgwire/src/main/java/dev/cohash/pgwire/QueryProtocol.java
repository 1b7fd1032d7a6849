package dev.cohash.pgwire;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.pgwire.MessageWriter.Signal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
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
 * its transaction, unless it is a committed cursor WITH HOLD, or at a rollback to a savepoint that
 * precedes it. The unnamed statement ends at the next Query, or Parse of that name, even one that
 * fails.
 */
final class QueryProtocol {
  private static final int MAX_STATEMENT_COUNT = 1024;
  private static final int MAX_PORTAL_COUNT = 32;

  /** A syntax tree, or the boxed values of a Bind, take about this much for each byte received. */
  private static final long RETAINED_BYTES_PER_BYTE = 16;

  private static final long DESCRIBED_COLUMN_BYTES = 64;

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

  /**
   * The tag of a command of an implicit transaction, until the next message. If that is Sync, an
   * error of the commit replaces it, since psycopg mishandles one after the last CommandComplete.
   */
  private @Nullable String withheldTag;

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
            memory,
            _ -> {});
    portals =
        new PreparedObjects<>(
            "portal",
            SqlState.INVALID_CURSOR_NAME,
            SqlState.DUPLICATE_CURSOR,
            MAX_PORTAL_COUNT,
            memory,
            Portal::closeResult);
  }

  void serveMessages() throws IOException {
    try {
      receiveMessages();
    } finally {
      portals.listObjects().forEach(Portal::closeResult);
    }
  }

  private void receiveMessages() throws IOException {
    sendReady();
    for (char type = reader.readType(); type != 'X'; type = reader.readType()) {
      int length = reader.readBodyLength();
      watcher.checkTermination();
      if (type != 'S') {
        sendWithheldTag();
      }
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
        withheldTag = null;
        session.abortTransaction();
        portals
            .listObjects()
            .forEach(portal -> portal.precedesFailure |= portal.savepointCount >= savepointCount);
        if (isIdle()) {
          changeSavepointCount(0, true);
        }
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
  private static long estimateRetainedBytes(int messageLength) {
    return 2L * messageLength + RETAINED_BYTES_PER_BYTE * Math.min(messageLength, 1 << 20);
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
        runPendingQueries();
        receiptNanos = null; // The client may now take any time.
        session.endRequest();
        writer.flush();
      }
      case 'S' -> {
        commitImplicitTransaction();
        sendWithheldTag();
        runPendingQueries();
      }
      case 'c', 'f' -> {} // The remainder of a COPY that failed.
      default ->
          throw new FatalProtocolException(
              SqlState.PROTOCOL_VIOLATION,
              "invalid frontend message type " + (int) message.getType());
    }
  }

  private void executeQuery(String sql) throws IOException {
    long startNanos = startClock();
    statements.removeObject(PreparedObjects.UNNAMED);
    List<ClientStatement> parsed =
        watchStep(() -> session.parseStatements(sql, List.of(), startNanos)).stream()
            .map(statement -> statement.linkStatements(this::findStatement))
            .toList();
    if (parsed.isEmpty()) {
      commitImplicitTransaction();
      writer.writeSignal(Signal.EMPTY_QUERY);
    }
    for (int index = 0; index < parsed.size(); index++) {
      parsed.get(index).checkTransactionStatus();
      portals.removeObject(PreparedObjects.UNNAMED);
      StatementResult result = executeStatement(parsed.get(index), List.of());
      String tag = transferResult(result, ValueFormats.ALL_TEXT, true);
      if (index == parsed.size() - 1) {
        commitImplicitTransaction();
      }
      writer.writeCommandComplete(tag);
    }
  }

  private void prepareStatement(FrontendMessage message) throws IOException {
    long startNanos = startClock();
    String name = message.readString();
    if (name.isEmpty()) {
      statements.removeObject(name);
    }
    statements.addObject(
        name,
        watchStep(
            () ->
                PreparedStatement.parseStatement(
                    message, session, this::findStatement, startNanos)),
        estimateRetainedBytes(message.getLength()));
    writer.writeSignal(Signal.PARSE_COMPLETE);
  }

  private Optional<ClientStatement> findStatement(String name) {
    return statements.findObject(name).map(PreparedStatement::statement);
  }

  private void bindPortal(FrontendMessage message) throws IOException {
    String portalName = message.readString();
    String statementName = message.readString();
    PreparedStatement prepared = statements.getObject(statementName);
    checkTransactionStatus(prepared.statement());
    if (portalName.isEmpty()) {
      portals.removeObject(portalName);
    }
    // A portal retains its statement, also after that is closed.
    long byteCount =
        estimateRetainedBytes(message.getLength())
            + statements.getByteCount(statementName)
            + watchStep(() -> prepared.estimateElementBytes(message, startClock()));
    List<@Nullable Object> parameters;
    memory.reserveBytes(byteCount);
    try {
      parameters =
          watchStep(
              () -> prepared.readParameters(message, session.getInputSettings(), startClock()));
    } finally {
      memory.releaseBytes(byteCount);
    }
    portals.addObject(
        portalName,
        new Portal(
            prepared.statement(),
            statementName,
            parameters,
            ValueFormats.readFormats(message),
            savepointCount),
        byteCount);
    writer.writeSignal(Signal.BIND_COMPLETE);
  }

  private void describeObject(char kind, String name) throws IOException {
    if (kind == 'S') {
      PreparedStatement prepared = statements.getObject(name);
      writer.writeParameterDescription(watchStep(() -> prepared.getParameterOids(startClock())));
      Optional<List<ResultColumn>> columns = describeResult(prepared.statement(), null);
      statements.growObject(name, estimateDescriptionBytes(columns));
      writeDescription(columns, ValueFormats.ALL_TEXT);
    } else {
      Portal portal = portals.getObject(name);
      Optional<List<ResultColumn>> columns =
          portal.result == null
              ? describeResult(portal.statement, portal.parameters)
              : describeCursor(portal);
      if (portal.statement != null && statements.findObject(portal.statementName).isPresent()) {
        statements.growObject(portal.statementName, estimateDescriptionBytes(columns));
      }
      writeDescription(columns, portal.resultFormats);
    }
  }

  /** A statement retains its description, which a view can make much longer than its text. */
  private static long estimateDescriptionBytes(Optional<List<ResultColumn>> columns) {
    return columns.orElse(List.of()).stream()
        .mapToLong(column -> DESCRIBED_COLUMN_BYTES + 2L * column.name().length())
        .sum();
  }

  private Optional<List<ResultColumn>> describeResult(
      @Nullable ClientStatement statement, @Nullable List<@Nullable Object> parameters) {
    if (statement == null) {
      return Optional.empty();
    }
    return statement
        .findFetchedCursorName()
        .flatMap(portals::findObject)
        .flatMap(this::describeCursor)
        .or(() -> watchStep(() -> statement.describeResult(parameters, startClock())));
  }

  /** Returns the columns that a FETCH from {@code portal} has. */
  private Optional<List<ResultColumn>> describeCursor(Portal portal) {
    if (portal.result != null) {
      return Optional.of(portal.result.columns());
    }
    ClientStatement statement = portal.statement;
    return statement == null
        ? Optional.empty()
        : watchStep(() -> statement.describeResult(portal.parameters, startClock()));
  }

  private void writeDescription(Optional<List<ResultColumn>> columns, ValueFormats formats)
      throws IOException {
    if (columns.isPresent()) {
      writer.writeRowDescription(columns.get(), formats);
    } else {
      writer.writeSignal(Signal.NO_DATA);
    }
  }

  private void executePortal(String name, int maxRowCount) throws IOException {
    Portal portal = portals.getObject(name);
    if (portal.statement == null && portal.result == null) {
      writer.writeSignal(Signal.EMPTY_QUERY);
      return;
    }
    checkTransactionStatus(portal.precedesFailure ? null : portal.statement);
    StatementResult outcome = runPortal(name);
    if (outcome instanceof StatementResult.Command command && isIdle()) {
      withheldTag = command.tag();
      return;
    }
    if (!(outcome instanceof StatementResult.Rows result)) {
      writer.writeCommandComplete(transferResult(outcome, portal.resultFormats, false));
      return;
    }
    int start = Math.min(portal.position, result.rows().getRowCount());
    int remainingCount = result.rows().getRowCount() - start;
    boolean isSuspended = maxRowCount > 0 && maxRowCount <= remainingCount;
    int end = start + (isSuspended ? maxRowCount : remainingCount);
    portal.position = isSuspended ? end : end + 1;
    String tag = sender.sendRows(result, start, end, portal.resultFormats, session.getTimeZone());
    if (isSuspended) {
      writer.writeSignal(Signal.PORTAL_SUSPENDED);
    } else {
      writer.writeCommandComplete(tag);
    }
    if (!isSuspended && !portal.isScrollable) {
      // The portal may last as long as its transaction, and needs its rows no more.
      portals.resizeObject(name, -result.rows().estimateSendBytes());
      portal.closeResult();
      portal.result =
          new StatementResult.Rows(
              result.commandName(),
              result.columns(),
              Batch.fromRows(result.rows().getTypes(), List.of()));
      portal.position = 1;
      portals.resizeObject(name, portal.result.rows().estimateSendBytes());
    }
  }

  private void sendWithheldTag() throws IOException {
    if (withheldTag != null) {
      writer.writeCommandComplete(withheldTag);
      withheldTag = null;
    }
  }

  private void checkTransactionStatus(@Nullable ClientStatement statement) {
    if (statement == null) {
      session.getTransactionStatus().checkNotFailed();
    } else {
      statement.checkTransactionStatus();
    }
  }

  /** Executes a portal's statement, unless the portal has its rows. */
  private StatementResult runPortal(String name) {
    Portal portal = portals.getObject(name);
    if (portal.result != null) {
      return portal.result;
    }
    Supplier<StatementResult> deferredOutcome = portal.deferredOutcome;
    if (deferredOutcome != null) {
      portal.deferredOutcome = null;
      return deferredOutcome.get();
    }
    if (portal.hasStarted) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal has already run");
    }
    portal.hasStarted = true;
    StatementResult result = executeStatement(requireNonNull(portal.statement), portal.parameters);
    if (result instanceof StatementResult.Rows rows) {
      closeOnFailure(
          rows.rows(), () -> portals.resizeObject(name, rows.rows().estimateSendBytes()));
      portal.result = rows;
    }
    return result;
  }

  private static void closeOnFailure(ResultRows rows, Runnable action) {
    try {
      action.run();
    } catch (RuntimeException e) {
      rows.close();
      throw e;
    }
  }

  /** Any portal of a query is a cursor, also one that Bind created. */
  private StatementResult fetchRows(StatementResult.FetchRows fetch) {
    Portal cursor = portals.getObject(fetch.cursorName());
    if (describeCursor(cursor).isEmpty()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "portal \"%s\" is not a query".formatted(fetch.cursorName()));
    }
    StatementResult _ = runPortal(fetch.cursorName());
    return cursor.fetchRows(fetch);
  }

  private StatementResult executeStatement(
      ClientStatement statement, List<@Nullable Object> parameters) {
    if (statement.isWrite()) {
      runPendingQueries();
    }
    long startNanos = startClock();
    receiptNanos = null;
    StatementResult result = watchStep(() -> statement.execute(parameters, startNanos));
    return result instanceof StatementResult.FetchRows fetch ? fetchRows(fetch) : result;
  }

  /**
   * A portal must not see the writes that follow its Bind, although it is fetched after them. So it
   * runs before its session writes, and before the client learns that it is open. Its error is
   * reported at the first fetch.
   */
  private void runPendingQueries() {
    if (session.getTransactionStatus() == ClientSession.TransactionStatus.FAILED) {
      return;
    }
    for (String name : portals.listNames()) {
      Portal portal = portals.getObject(name);
      if (!portal.hasStarted && portal.statement != null && portal.statement.isRowQuery()) {
        try {
          StatementResult outcome = runPortal(name);
          portal.deferredOutcome = portal.result == null ? () -> outcome : null;
        } catch (SqlException e) {
          if (e.getSqlState() == SqlState.QUERY_CANCELED) {
            throw e;
          }
          portal.deferredOutcome =
              () -> {
                throw e;
              };
        }
      }
    }
  }

  /** Runs a step of a statement, which a disconnect cancels. */
  private <T> T watchStep(Supplier<T> step) {
    return watcher.watchStatement(step, session::cancelStatement);
  }

  /** Transfers all of {@code result}, and returns its command tag. */
  private String transferResult(StatementResult result, ValueFormats formats, boolean describesRows)
      throws IOException {
    Optional<ResultRows> resultRows = result.findRows();
    long byteCount = 0;
    try {
      byteCount = resultRows.map(memory::reserveRows).orElse(0L);
      watcher.checkTermination();
      if (describesRows && result instanceof StatementResult.Rows rows) {
        writer.writeRowDescription(rows.columns(), formats);
      }
      return applyResult(result, formats);
    } finally {
      resultRows.ifPresent(ResultRows::close);
      memory.releaseBytes(byteCount);
    }
  }

  private String applyResult(StatementResult result, ValueFormats formats) throws IOException {
    return switch (result) {
      case StatementResult.Command command -> command.tag();
      case StatementResult.Rows rows ->
          sender.sendRows(rows, 0, rows.rows().getRowCount(), formats, session.getTimeZone());
      case StatementResult.CopyIn copy -> sender.receiveCopyData(copy);
      case StatementResult.CopyOut copy -> sender.sendCopyData(copy);
      case StatementResult.Prepare prepare -> {
        statements.addObject(
            prepare.name(),
            new PreparedStatement(prepare.statement(), List.of()),
            estimateRetainedBytes(prepare.sqlLength()));
        yield "PREPARE";
      }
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
        commitImplicitTransaction();
        statements.removeObjects((name, _) -> !name.isEmpty());
        portals.removeObjects((_, _) -> true);
        yield "DISCARD ALL";
      }
      case StatementResult.DeclareCursor cursor -> {
        ResultRows rows = cursor.rows().rows();
        long byteCount =
            rows.estimateSendBytes()
                + 2L * cursor.name().length()
                + estimateDescriptionBytes(Optional.of(cursor.rows().columns()));
        closeOnFailure(
            rows,
            () -> portals.addObject(cursor.name(), new Portal(cursor, savepointCount), byteCount));
        yield "DECLARE CURSOR";
      }
      case StatementResult.FetchRows _ ->
          throw new IllegalStateException("executeStatement did not resolve FETCH");
      case StatementResult.CloseCursor(String name) -> {
        if (name == null) {
          portals.removeObjects((_, _) -> true);
          yield "CLOSE CURSOR ALL";
        }
        Portal _ = portals.getObject(name);
        portals.removeObject(name);
        yield "CLOSE CURSOR";
      }
      case StatementResult.TransactionControl control -> {
        if (control.tag().equals("COMMIT")) {
          holdCursors();
        }
        changeSavepointCount(control.savepointCount(), control.closesPortals());
        yield control.tag();
      }
    };
  }

  private boolean isIdle() {
    return session.getTransactionStatus() == ClientSession.TransactionStatus.IDLE;
  }

  private void commitImplicitTransaction() {
    session.commitImplicitTransaction();
    if (isIdle()) {
      holdCursors();
      changeSavepointCount(0, true);
    }
  }

  private void holdCursors() {
    for (Portal portal : portals.listObjects()) {
      if (portal.lifetime == Portal.Lifetime.HOLDABLE) {
        portal.lifetime = Portal.Lifetime.SESSION;
      }
    }
  }

  private void changeSavepointCount(int count, boolean closesPortals) {
    savepointCount = count;
    portals.removeObjects(
        (_, portal) ->
            closesPortals
                && portal.savepointCount >= count
                && portal.lifetime != Portal.Lifetime.SESSION);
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

    for (Map.Entry<String, String> setting : session.getReportedSettings().entrySet()) {
      if (!setting.getValue().equals(reportedSettings.put(setting.getKey(), setting.getValue()))) {
        writer.writeParameterStatus(setting.getKey(), setting.getValue());
      }
    }
    session.endRequest();
    session.recordIdle();
    writer.writeReadyForQuery(session.getTransactionStatus());
    writer.flush();
  }
}
