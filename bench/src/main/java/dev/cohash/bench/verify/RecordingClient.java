package dev.cohash.bench.verify;

import dev.cohash.bench.verify.Event.Failure;
import dev.cohash.bench.verify.Event.Outcome;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** Sends single requests to one coordinator and records them. It reconnects after any failure. */
final class RecordingClient implements AutoCloseable {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern COMMITTED = Pattern.compile("committed at load version (\\d+)");

  /** What the clients of one run share. {@code namePrefix} starts its tables and batch ids. */
  record Target(List<String> sqlUrls, String namePrefix, History history) {}

  private final Target target;
  private final History history;
  private final int coordinatorIndex;
  private @Nullable Connection connection;
  private String sessionSettings = "";

  RecordingClient(Target target, int coordinatorIndex) {
    this.target = target;
    this.history = target.history();
    this.coordinatorIndex = coordinatorIndex;
  }

  Connection getConnection() throws SQLException {
    if (connection == null) {
      connection = SqlUrl.openConnection(target.sqlUrls().get(coordinatorIndex), SOCKET_TIMEOUT);
    }
    return connection;
  }

  /** Executes a statement without recording it, and returns its first notice or "". */
  String executeSql(String sql) throws SQLException {
    try (Statement statement = getConnection().createStatement()) {
      statement.execute(expandNames(sql));
      SQLWarning notice = statement.getWarnings();
      return notice == null ? "" : String.valueOf(notice.getMessage());
    }
  }

  /** Executes a statement without recording it, and returns its first value or "". */
  String readExactValue(String sql) throws SQLException {
    applySettings("RESET ALL; SET cohash.answer_mode = exact; SET cohash.deadline = '30s'");
    try (Statement statement = getConnection().createStatement()) {
      if (!statement.execute(expandNames(sql))) {
        return "";
      }
      ResultSet row = statement.getResultSet();
      return row.next() ? String.valueOf(row.getString(1)) : "";
    }
  }

  /** Records how many partitions the coordinator can reach. A failure proves nothing. */
  void probeCluster() {
    long startMicros = history.getTimeMicros();
    try (Statement statement = getConnection().createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT partition_count - unavailable_partition_count FROM cohash.cluster")) {
      row.next();
      history.addEvent(
          new Event.Probe(coordinatorIndex, history.endSpan(startMicros), row.getInt(1)));
    } catch (SQLException _) {
      close();
    }
  }

  Event.Query runQuery(Event.Request request) {
    long startMicros = history.getTimeMicros();
    LabeledAnswer answer = null;
    Failure failure = null;
    try {
      applySettings(
          "SET cohash.answer_mode = %s; SET cohash.sample_percent = %d; SET cohash.load_version = '%s'; SET cohash.deadline = '%dms'"
              .formatted(
                  request.requiresExact() ? "exact" : "best_effort",
                  request.samplePercent(),
                  Objects.toString(request.pinnedVersion(), "latest"),
                  request.deadlineMillis()));
      startMicros = history.getTimeMicros();
      answer = LabeledAnswer.runQuery(getConnection(), expandNames(request.query().formatSql()));
    } catch (SQLException e) {
      failure = describeFailure(e);
    }
    Event.Query query =
        new Event.Query(request, coordinatorIndex, history.endSpan(startMicros), answer, failure);
    history.addEvent(query);
    if (failure != null && failure.indicatesLostConnection()) {
      close();
    }
    return query;
  }

  /** Sends {@code batch} once, and ends its transaction with COMMIT or else ROLLBACK. */
  Event.Attempt sendBatch(Event.Batch batch, boolean commits) {
    long startMicros = history.getTimeMicros();
    Outcome outcome = Outcome.FAILED;
    Long version = null;
    Failure failure = null;
    try {
      writeBatch(batch);
      outcome = commits ? Outcome.UNKNOWN : Outcome.FAILED;
      version = parseVersion(executeSql(commits ? "COMMIT" : "ROLLBACK"));
      if (commits) {
        outcome = version == null ? Outcome.ACKNOWLEDGED : Outcome.REPEATED;
      }
    } catch (SQLException e) {
      failure = describeFailure(e);
      outcome = failure.indicatesLostConnection() ? outcome : Outcome.FAILED;
      close();
    }
    Event.Attempt attempt =
        new Event.Attempt(
            batch.batchIndex(),
            coordinatorIndex,
            history.endSpan(startMicros),
            outcome,
            version,
            failure);
    history.addEvent(attempt);
    return attempt;
  }

  /**
   * Learns whether a batch committed, without changing anything: other rows under its id fail with
   * its version if it did, and otherwise as duplicates of a row of batch 0.
   */
  Event.Resolution resolveBatch(long batchIndex) throws SQLException {
    writeBatch(
        new Event.Batch(
            batchIndex,
            null,
            List.of(
                new Mutation.CopyRows(
                    ModelTable.REGIONS,
                    Mutation.ConflictAction.ERROR,
                    List.of(Row.createRow(0L, 0L), Row.createRow(0L, 0L))))));
    try {
      executeSql("COMMIT");
    } catch (SQLException e) {
      if (!Model.UNIQUE_VIOLATION.equals(e.getSQLState())) {
        throw e;
      }
      return new Event.Resolution(batchIndex, parseVersion(String.valueOf(e.getMessage())));
    }
    throw new SQLException(
        "duplicate keys under the id of batch %d committed".formatted(batchIndex));
  }

  /** Closes the connection, and with it any transaction. The next request opens another. */
  @Override
  public void close() {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException _) {
      // The connection was already broken.
    }
    connection = null;
    sessionSettings = "";
  }

  private void applySettings(String settings) throws SQLException {
    if (!settings.equals(sessionSettings)) {
      executeSql(settings);
      sessionSettings = settings;
    }
  }

  private void writeBatch(Event.Batch batch) throws SQLException {
    executeSql(
        "BEGIN; SET LOCAL cohash.batch_id = '@%d'; SET LOCAL cohash.load_version = '%s'"
            .formatted(batch.batchIndex(), Objects.toString(batch.pinnedVersion(), "latest")));
    for (Mutation mutation : batch.mutations()) {
      if (mutation instanceof Mutation.CopyRows copy) {
        try {
          getConnection()
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(expandNames(copy.formatSql()), new StringReader(copy.formatData()));
        } catch (IOException e) {
          throw new SQLException(e.getMessage(), "08006", e);
        }
      } else {
        executeSql(mutation.formatSql());
      }
    }
  }

  private String expandNames(String sql) {
    return sql.replace("@", target.namePrefix());
  }

  private static @Nullable Long parseVersion(String message) {
    Matcher matcher = COMMITTED.matcher(message);
    return matcher.find() ? Long.valueOf(matcher.group(1)) : null;
  }

  private static Failure describeFailure(SQLException exception) {
    return new Failure(
        String.valueOf(exception.getSQLState()), String.valueOf(exception.getMessage()));
  }
}
