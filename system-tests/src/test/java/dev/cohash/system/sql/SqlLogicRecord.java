package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.base.Splitter;
import dev.cohash.system.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * One record of a sqllogictest-style file, in which blank lines separate the records:
 *
 * <pre>
 * # comment lines
 * [onlyif cohash]                     not run on PostgreSQL
 * [connection NAME]                   the session, in a file of {@link SqlScenarioTest}
 * statement ok | statement error SQLSTATE | query TYPE,TYPE... [rowsort]
 * SQL lines
 * [----
 * expected rows, with values separated by |]
 * </pre>
 */
record SqlLogicRecord(
    List<String> preamble, String directive, String sql, List<String> expectedRows) {
  static final Path DIRECTORY = Path.of("src/test/resources/sql");

  /** The seed of the retail schema, which every file may query. */
  static final long RETAIL_SEED = 1;

  private static final String ONLY_COHASH = "onlyif cohash";
  private static final String CONNECTION_PREFIX = "connection ";
  private static final String ROW_SEPARATOR = "----";

  static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted(Comparator.naturalOrder()).toList();
    }
  }

  static List<SqlLogicRecord> readFile(Path file) throws IOException {
    return Splitter.on("\n\n")
        .omitEmptyStrings()
        .splitToStream(Files.readString(file))
        .map(SqlLogicRecord::parseRecord)
        .toList();
  }

  private static SqlLogicRecord parseRecord(String text) {
    List<String> lines = text.lines().toList();
    List<String> preamble =
        lines.stream()
            .takeWhile(
                line ->
                    line.startsWith("#")
                        || line.equals(ONLY_COHASH)
                        || line.startsWith(CONNECTION_PREFIX))
            .toList();
    int separatorIndex =
        lines.contains(ROW_SEPARATOR) ? lines.indexOf(ROW_SEPARATOR) : lines.size();
    return new SqlLogicRecord(
        preamble,
        lines.get(preamble.size()),
        String.join("\n", lines.subList(preamble.size() + 1, separatorIndex)),
        lines.subList(Math.min(separatorIndex + 1, lines.size()), lines.size()));
  }

  boolean isQuery() {
    return directive.startsWith("query");
  }

  boolean isOrdered() {
    return !directive.endsWith("rowsort");
  }

  boolean runsOnPostgres() {
    return !preamble.contains(ONLY_COHASH);
  }

  /** Returns the empty string for the default session. */
  String getConnectionName() {
    return preamble.stream()
        .filter(line -> line.startsWith(CONNECTION_PREFIX))
        .map(line -> line.substring(CONNECTION_PREFIX.length()))
        .findFirst()
        .orElse("");
  }

  void checkStatement(Connection connection) {
    if (directive.equals("statement ok")) {
      assertThatCode(() -> Sql.execute(connection, sql)).as("%s", sql).doesNotThrowAnyException();
    } else {
      assertThatExceptionOfType(SQLException.class)
          .as("%s", sql)
          .isThrownBy(() -> Sql.execute(connection, sql))
          .extracting(error -> "statement error " + error.getSQLState())
          .as("%s", sql)
          .isEqualTo(directive);
    }
  }

  ResultTable getExpectedResult() {
    return new ResultTable(
        Splitter.on(',').splitToList(Splitter.on(' ').splitToList(directive).get(1)),
        expectedRows.stream().map(Splitter.on('|')::splitToList).toList());
  }

  SqlLogicRecord replaceResult(ResultTable result) {
    return new SqlLogicRecord(
        preamble,
        "query " + String.join(",", result.typeNames()) + (isOrdered() ? "" : " rowsort"),
        sql,
        (isOrdered() ? result : result.sortRows())
            .rows().stream().map(ResultTable::formatRow).toList());
  }

  SqlLogicRecord replaceDirective(String replacement) {
    return new SqlLogicRecord(preamble, replacement, sql, List.of());
  }

  String formatRecord() {
    List<String> lines = new ArrayList<>(preamble);
    lines.add(directive);
    lines.add(sql);
    if (isQuery()) {
      lines.add(ROW_SEPARATOR);
      lines.addAll(expectedRows);
    }
    return String.join("\n", lines) + "\n";
  }
}
