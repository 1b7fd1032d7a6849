package dev.cohash.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import dev.cohash.cli.client.ConnectionOptions;
import dev.cohash.cli.client.ServerNotices;
import dev.cohash.console.render.Label;
import dev.cohash.console.render.TextResult;
import dev.cohash.pgwire.ClientSession;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.jdbc.PreferQueryMode;

/** Runs statements and backslash commands on one connection, and prints their results. */
final class ShellSession implements AutoCloseable {
  private static final String HELP =
      """
      \\d            list tables and views
      \\d NAME       list the columns of a table or view
      \\format NAME  print results as compact, full, csv or spreadsheet
      \\?            show this help
      \\q            quit
      End a statement with a semicolon. Tab completes names; Ctrl-C cancels; Ctrl-R searches history.""";
  private static final String RELATIONS_QUERY =
      """
      SELECT table_schema AS "schema", table_name AS "name"
      FROM information_schema.tables WHERE table_schema NOT IN ('pg_catalog', 'information_schema')
      ORDER BY 1 DESC, 2""";
  private static final String COLUMNS_QUERY =
      """
      SELECT attname AS "column", format_type(atttypid, atttypmod) AS "type",
        CASE WHEN attnotnull THEN 'not null' ELSE '' END AS "constraint"
      FROM pg_catalog.pg_attribute WHERE attrelid = ?::regclass AND attnum > 0 ORDER BY attnum""";
  private static final String NAMES_QUERY =
      """
      SELECT DISTINCT CASE WHEN table_schema = ANY (current_schemas(true)) THEN ''
          ELSE quote_ident(table_schema) || '.' END || quote_ident(table_name),
        quote_ident(column_name)
      FROM information_schema.columns WHERE table_schema NOT IN ('pg_catalog', 'information_schema')
      UNION ALL SELECT name, name FROM pg_catalog.pg_settings WHERE name LIKE 'cohash.%'""";
  private static final String SAMPLE_QUERY =
      "SELECT current_setting('cohash.sample_percent')::float8 < 100 OR current_setting('cohash.max_error') <> 'off'";
  private static final Pattern COPY = Pattern.compile("(?i)copy\\b");
  private static final Pattern COPY_TO = Pattern.compile("(?is)copy\\b.*\\bto\\s+stdout\\b");
  private static final Pattern QUERY =
      Pattern.compile("(?i)\\(|(select|with|table|values|execute|fetch)\\b");
  private static final Pattern COMMIT = Pattern.compile("(?i)(commit|end)\\b");
  private static final int COPY_BUFFER_LENGTH = 1 << 16;

  private final Connection connection;
  private final ResultPrinter printer;
  private final PartialCursors partialCursors = new PartialCursors();
  private volatile boolean running;
  private volatile boolean cancelled;
  private boolean quit;

  ShellSession(ConnectionOptions options, ResultPrinter printer) throws IOException, SQLException {
    Properties properties = new Properties();
    properties.setProperty("ApplicationName", ClientSession.SHELL_APPLICATION_NAME);
    // Otherwise the driver sends the name only after the session has started.
    properties.setProperty("assumeMinServerVersion", "9.4");
    connection = options.openConnection(0, properties);
    this.printer = printer;
    // A pooler applies the driver's time zone by SET, which overrides the role's default.
    try (Statement statement = connection.createStatement()) {
      statement.execute("RESET TimeZone");
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  /**
   * Runs {@code script} up to its first error, and returns whether it had none. Its last statement
   * needs no semicolon, unless a backslash command interrupts it.
   */
  boolean runScript(String script) throws IOException {
    ScriptSplitter.Statements statements = ScriptSplitter.splitScript(script);
    if (!runStatements(statements.texts())) {
      return false;
    }
    if (statements.isInterrupted()) {
      printer.printMessage(
          "ERROR 42601: the statement before a backslash command has no semicolon, and was not run");
      return false;
    }
    return statements.remainder().isEmpty() || runStatements(List.of(statements.remainder()));
  }

  /** Runs statements and commands up to the first error, and returns whether there was none. */
  boolean runStatements(List<String> texts) throws IOException {
    for (String text : texts) {
      if (quit) {
        break;
      }
      try {
        cancelled = false;
        running = true;
        if (text.startsWith("\\")) {
          runCommand(text.replaceFirst(";$", "").split("\\s+", 2));
        } else {
          runStatement(text);
        }
      } catch (SQLException e) {
        printer.printMessage(
            "ERROR %s: %s"
                .formatted(
                    e.getSQLState(),
                    ConnectionOptions.describeError(e).replaceFirst("^ERROR: ", "")));
        return false;
      } finally {
        running = false;
      }
    }
    return true;
  }

  /**
   * Reports a transaction that is still open, which closing rolls back, and returns whether there
   * is none.
   */
  boolean checkTransactionEnded() throws SQLException {
    if (getTransactionState() == TransactionState.IDLE) {
      return true;
    }
    printer.printMessage(
        "ERROR 25001: the input ended without COMMIT, so its transaction was rolled back");
    return false;
  }

  boolean hasQuit() {
    return quit;
  }

  /** The settings and the transaction are lost with the connection, so it is not reopened. */
  boolean isDisconnected() throws SQLException {
    return connection.isClosed();
  }

  /** May be called from any thread. */
  void cancelStatement() {
    try {
      if (running) {
        cancelled = true;
        connection.unwrap(PGConnection.class).cancelQuery();
      }
    } catch (SQLException e) {
      printer.printMessage("Cancelling failed: " + e.getMessage());
    }
  }

  /** Returns the names of tables, columns and settings; none while a failed transaction is open. */
  List<String> listNames() {
    try (Statement statement = connection.createStatement()) {
      connection.setAutoCommit(getTransactionState() == TransactionState.IDLE);
      Set<String> names = new LinkedHashSet<>();
      for (ResultSet rows = statement.executeQuery(NAMES_QUERY); rows.next(); ) {
        names.add(rows.getString(1));
        names.add(rows.getString(2));
      }
      return List.copyOf(names);
    } catch (SQLException _) {
      return List.of();
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private TransactionState getTransactionState() throws SQLException {
    return connection.unwrap(BaseConnection.class).getTransactionState();
  }

  private void runCommand(String[] words) throws IOException, SQLException {
    switch (words[0]) {
      case "\\q" -> quit = true;
      case "\\?" -> printer.printMessage(HELP);
      case "\\d", "\\dt" ->
          runStatement(
              words.length == 1
                  ? RELATIONS_QUERY
                  : COLUMNS_QUERY.replace("?", "'" + words[1].replace("'", "''") + "'"));
      case "\\format" -> {
        String name = words[words.length - 1].toUpperCase(Locale.ROOT);
        printer.setFormat(
            Enums.getIfPresent(ResultPrinter.Format.class, name)
                .toJavaUtil()
                .orElseThrow(
                    () ->
                        new SQLException(
                            "\\format takes compact, full, csv or spreadsheet", "22023")));
      }
      default ->
          throw new SQLException("unknown command %s; \\? lists them".formatted(words[0]), "42601");
    }
  }

  /**
   * The driver fetches rows in parts only by the extended protocol and without autocommit, and then
   * begins a transaction if none is open. So the shell turns autocommit off for a query, and ends
   * the transaction that it causes.
   */
  private void runStatement(String sql) throws IOException, SQLException {
    boolean isIdle = getTransactionState() == TransactionState.IDLE;
    boolean isQuery = QUERY.matcher(sql).lookingAt();
    boolean hasOwnTransaction = isIdle && isQuery;
    connection
        .unwrap(BaseConnection.class)
        .getQueryExecutor()
        .setPreferQueryMode(isQuery ? PreferQueryMode.EXTENDED : PreferQueryMode.SIMPLE);
    connection.setAutoCommit(isIdle && !hasOwnTransaction);
    if (COPY.matcher(sql).lookingAt()) {
      copyRows(sql);
      return;
    }
    try {
      executeStatement(sql, hasOwnTransaction);
    } finally {
      if (hasOwnTransaction && !connection.isClosed()) {
        connection.rollback();
      }
    }
  }

  private void executeStatement(String sql, boolean commits) throws IOException, SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.setFetchSize(PageReader.FIRST_FETCH_SIZE);
      boolean hadFailed = getTransactionState() == TransactionState.FAILED;
      long startNanos = System.nanoTime();
      boolean hasRows = statement.execute(sql);
      // The server reports the rollback only in the command tag, which JDBC hides.
      if (hadFailed && COMMIT.matcher(sql).lookingAt()) {
        throw new SQLException(
            "the transaction had failed, so it was rolled back and nothing was stored", "25P02");
      }
      Duration elapsedTime = Duration.ofNanos(System.nanoTime() - startNanos);
      Label label = printNotices(statement.getWarnings());
      if (hasRows || PartialCursors.isCursorStatement(sql)) {
        checkListingComplete(sql, label);
      }
      long rowCount =
          hasRows ? printRows(statement.getResultSet(), label) : statement.getLargeUpdateCount();
      if (commits) {
        connection.clearWarnings();
        connection.commit();
        var _ = printNotices(connection.getWarnings());
      }
      if (hasRows) {
        printer.printFooter(label, rowCount, elapsedTime);
      } else {
        printer.printCompletion(rowCount);
      }
    }
  }

  /** Prints every notice but the label, which it returns. */
  private @Nullable Label printNotices(@Nullable SQLWarning firstWarning) {
    List<String> notices = ServerNotices.listMessages(firstWarning);
    notices.stream().filter(notice -> !Label.isLabelNotice(notice)).forEach(printer::printMessage);
    return Label.findLabel(notices, ServerNotices.findLayout(firstWarning));
  }

  /** Returns the row count. */
  private long printRows(ResultSet result, @Nullable Label label) throws IOException, SQLException {
    PageReader reader = new PageReader(result);
    List<List<@Nullable String>> rows = reader.readPage();
    do {
      printer.printPage(
          new TextResult(reader.getColumns(), rows, label), reader.getRowCount() - rows.size());
      rows = reader.readPage();
      // The server ignores a cancellation that arrives between two fetches.
      if (cancelled && !rows.isEmpty()) {
        throw new SQLException("canceling statement due to user request", "57014");
      }
    } while (!rows.isEmpty());
    return reader.getRowCount();
  }

  /** Fails an export of a result that may lack rows, unless the session asked for a sample. */
  private void checkListingComplete(String sql, @Nullable Label label) throws SQLException {
    boolean usesCursor = PartialCursors.isCursorStatement(sql);
    Label partialLabel =
        (usesCursor || printer.isExport())
                && label != null
                && label.listsRowsInPart()
                && !isSampleRequested()
            ? label
            : null;
    if (usesCursor) {
      partialLabel = partialCursors.recordStatement(sql, partialLabel);
    }
    if (partialLabel != null && printer.isExport()) {
      throw new SQLException(
          "the export would have only the rows of %s; for every row, use COPY (query) TO STDOUT, or SET cohash.answer_mode = exact and a longer cohash.deadline; for these rows, select cohash_answer()"
              .formatted(partialLabel.formatSummary()),
          "53000");
    }
  }

  private boolean isSampleRequested() throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(SAMPLE_QUERY)) {
      return result.next() && result.getBoolean(1);
    }
  }

  private void copyRows(String sql) throws IOException, SQLException {
    if (!COPY_TO.matcher(sql).lookingAt()) {
      throw new SQLException(
          "the shell runs COPY only with TO STDOUT; use cohash load for a file", "0A000");
    }
    long startNanos = System.nanoTime();
    connection.clearWarnings();
    CopyOut copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
    Duration elapsedTime = Duration.ofNanos(System.nanoTime() - startNanos);
    try {
      if (copy.getFormat() != 0) {
        throw new SQLException("the shell writes only the formats text and csv of COPY", "0A000");
      }
      StringBuilder data = new StringBuilder();
      for (byte[] message = copy.readFromCopy(); message != null; message = copy.readFromCopy()) {
        if (data.append(new String(message, UTF_8)).length() >= COPY_BUFFER_LENGTH) {
          printer.printData(data.toString());
          data.setLength(0);
        }
      }
      printer.printData(data.toString());
    } finally {
      // The driver cannot leave a COPY TO before its end.
      if (copy.isActive()) {
        connection.abort(Runnable::run);
      }
    }
    printer.printCopyFooter(
        printNotices(connection.getWarnings()), copy.getHandledRowCount(), elapsedTime);
  }
}
