package dev.cohash.cli.shell;

import com.google.common.base.Enums;
import dev.cohash.cli.client.ConnectionOptions;
import dev.cohash.cli.client.ServerNotices;
import dev.cohash.console.render.Label;
import dev.cohash.console.render.TextResult;
import dev.cohash.pgwire.ClientSession;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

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
  private static final Pattern COPY =
      Pattern.compile("copy\\b.*", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  private static final Pattern COMMIT = Pattern.compile("(?i)(commit|end)\\b");
  private static final Set<Integer> NUMERIC_TYPES =
      Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.NUMERIC, Types.REAL, Types.DOUBLE);

  private final Connection connection;
  private final ResultPrinter printer;
  private volatile boolean running;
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
        connection.unwrap(PGConnection.class).cancelQuery();
      }
    } catch (SQLException e) {
      printer.printMessage("Cancelling failed: " + e.getMessage());
    }
  }

  /** Returns the names of tables, columns and settings; none while a failed transaction is open. */
  List<String> listNames() {
    try (Statement statement = connection.createStatement()) {
      return readResult(statement.executeQuery(NAMES_QUERY), null).rows().stream()
          .flatMap(List::stream)
          .map(String::valueOf)
          .distinct()
          .toList();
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

  private void runStatement(String sql) throws IOException, SQLException {
    if (COPY.matcher(sql).matches()) {
      throw new SQLException(
          "the shell does not run COPY; use cohash load, or --format csv for an export", "0A000");
    }
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      boolean hadFailed = getTransactionState() == TransactionState.FAILED;
      long startNanos = System.nanoTime();
      boolean hasRows = statement.execute(sql);
      // The server reports the rollback only in the command tag, which JDBC hides.
      if (hadFailed && COMMIT.matcher(sql).lookingAt()) {
        throw new SQLException(
            "the transaction had failed, so it was rolled back and nothing was stored", "25P02");
      }
      Duration elapsedTime = Duration.ofNanos(System.nanoTime() - startNanos);
      List<String> notices = ServerNotices.listMessages(statement.getWarnings());
      Label label = Label.findLabel(notices, ServerNotices.findLayout(statement.getWarnings()));
      notices.stream()
          .filter(notice -> !Label.isLabelNotice(notice))
          .forEach(printer::printMessage);
      if (hasRows) {
        printer.printResult(readResult(statement.getResultSet(), label), elapsedTime);
      } else {
        printer.printCompletion(statement.getLargeUpdateCount());
      }
    }
  }

  private static TextResult readResult(ResultSet result, @Nullable Label label)
      throws SQLException {
    ResultSetMetaData metadata = result.getMetaData();
    List<TextResult.Column> columns = new ArrayList<>();
    for (int position = 1; position <= metadata.getColumnCount(); position++) {
      columns.add(
          new TextResult.Column(
              metadata.getColumnLabel(position),
              NUMERIC_TYPES.contains(metadata.getColumnType(position))));
    }
    List<List<@Nullable String>> rows = new ArrayList<>();
    while (result.next()) {
      rows.add(new ArrayList<>());
      for (int position = 1; position <= columns.size(); position++) {
        rows.getLast().add(result.getString(position));
      }
    }
    return new TextResult(columns, rows, label);
  }
}
