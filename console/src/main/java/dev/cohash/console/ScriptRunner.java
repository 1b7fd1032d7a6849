package dev.cohash.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;
import dev.cohash.pgwire.Client;
import dev.cohash.pgwire.ClientMemory;
import dev.cohash.pgwire.ClientSession;
import dev.cohash.pgwire.ClientStatement;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.SessionFactory;
import dev.cohash.pgwire.StatementFailures;
import dev.cohash.pgwire.StatementResult;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the statements of one request in a session of their own. As in PostgreSQL's simple query
 * protocol, they share one implicit transaction, and the first failure ends them.
 */
final class ScriptRunner implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ScriptRunner.class);

  private final long startNanos;
  private final List<Notice> notices = new ArrayList<>();
  private final List<Notice> labelNotices = new ArrayList<>();
  private final List<ResultEncoder.Result> results = new ArrayList<>();
  private final WriteTracker writes = new WriteTracker();
  private final ClientSession session;
  private final ResultEncoder encoder;
  private volatile boolean cancelled;

  ScriptRunner(
      SessionFactory sessions,
      Map<String, String> startupParameters,
      InetAddress address,
      ClientMemory.Account memory,
      ResultEncoder encoder,
      long startNanos) {
    this.startNanos = startNanos;
    this.session =
        sessions.openSession(
            startupParameters,
            new Client(
                address,
                notices::add,
                labelNotices::add,
                _ -> cancelled = true,
                memory,
                writes,
                true));
    this.encoder = encoder;
  }

  /**
   * The settings in {@code fixedSettingNames} keep their startup values whatever {@code sql} sets.
   *
   * @param requiredBatchId that of an earlier copy whose outcome is unknown, or null
   */
  ScriptResult runScript(
      String sql,
      List<@Nullable String> parameters,
      Set<String> fixedSettingNames,
      @Nullable String requiredBatchId) {
    writes.requireBatchId(requiredBatchId);
    try {
      runStatements(sql, parameters, fixedSettingNames);
      return createResult(200, null);
    } catch (RuntimeException | StackOverflowError e) {
      SqlException error = StatementFailures.toSqlException(e);
      if (error.getSqlState() == SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        writes.recordUnknownOutcome();
      }
      runCleanup(session::abortTransaction);
      writes.recordTransactionEnd(); // Closing the session discards what a savepoint has kept.
      return createResult(Response.getStatus(error), Response.ErrorDetail.fromException(error));
    }
  }

  /** May be called from any thread. */
  void cancelScript() {
    cancelled = true;
    session.cancelStatement();
  }

  @Override
  public void close() {
    runCleanup(session::close);
  }

  private void runStatements(
      String sql, List<@Nullable String> parameters, Set<String> fixedSettingNames) {
    checkEncoding(sql);
    parameters.forEach(ScriptRunner::checkEncoding);
    long receiptNanos = startNanos;
    List<ClientStatement> statements = session.parseStatements(sql, List.of(), receiptNanos);
    encoder.setStatementCount(statements.size());
    for (ClientStatement statement : statements) {
      writes.beginStatement(results.size());
      List<DataType> types = statement.getParameterTypes(receiptNanos);
      List<@Nullable Object> values =
          statement.decodeParameters(receiptNanos, () -> parseParameters(types, parameters));
      checkCancellation();
      StatementResult result = statement.execute(values, receiptNanos);
      try {
        results.add(
            Checkpoints.runWithCheck(
                this::checkCancellation,
                () ->
                    encoder.encodeResult(
                        result,
                        takeNotices(notices),
                        takeNotices(labelNotices),
                        session.getTimeZone())));
      } finally {
        (result instanceof StatementResult.DeclareCursor cursor ? cursor.rows() : result)
            .findRows()
            .ifPresent(ResultRows::close);
      }
      receiptNanos = System.nanoTime();
      for (String name : fixedSettingNames) { // Opening the session has validated the names.
        session
            .parseStatements("RESET " + name, List.of(), receiptNanos)
            .getFirst()
            .execute(List.of(), receiptNanos);
      }
    }
    if (session.getTransactionStatus() != ClientSession.TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "the request ended inside a transaction, which was rolled back",
          "Each request has its own session. Send BEGIN and COMMIT in the same request.");
    }
    checkCancellation();
    session.commitImplicitTransaction();
  }

  /** A JSON escape can give half of a surrogate pair, which UTF-8 cannot store. */
  private static void checkEncoding(@Nullable String text) {
    if (text != null && !UTF_8.newEncoder().canEncode(text)) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE, "the request has an unpaired Unicode surrogate");
    }
  }

  /** A failure of {@code cleanup} changes no outcome, so it must not replace the response. */
  private static void runCleanup(Runnable cleanup) {
    try {
      cleanup.run();
    } catch (RuntimeException e) {
      LOG.error("Releasing the session of a request failed", e);
    }
  }

  private void checkCancellation() {
    if (cancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the request was cancelled");
    }
  }

  private List<@Nullable Object> parseParameters(
      List<DataType> types, List<@Nullable String> texts) {
    if (texts.size() < types.size()) {
      throw new SqlException(
          SqlState.UNDEFINED_PARAMETER,
          "the statement has %d parameters, but the request supplies %d"
              .formatted(types.size(), texts.size()));
    }
    InputSettings settings = session.getInputSettings();
    List<@Nullable Object> values = new ArrayList<>();
    for (int index = 0; index < types.size(); index++) {
      String text = texts.get(index);
      values.add(
          text == null
              ? null
              : TextFormat.parseValue(
                  PgType.getDecodingType(types.get(index)),
                  text,
                  settings.timeZone(),
                  settings.dateOrder()));
    }
    return values;
  }

  private static List<Notice> takeNotices(List<Notice> notices) {
    List<Notice> takenNotices = List.copyOf(notices);
    notices.clear();
    return takenNotices;
  }

  private ScriptResult createResult(int status, Response.@Nullable ErrorDetail error) {
    return new ScriptResult(
        status,
        writes.getUnresolvedBatchId(),
        IntStream.range(0, results.size())
            .mapToObj(index -> results.get(index).withWriteStatus(writes.getStatus(index)))
            .toList(),
        notices.stream().map(Notice::message).toList(),
        error,
        writes.countWrites(),
        false,
        (System.nanoTime() - startNanos) / 1_000_000);
  }
}
