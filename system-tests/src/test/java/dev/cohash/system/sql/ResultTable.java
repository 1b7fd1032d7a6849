package dev.cohash.system.sql;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A query result in text form, with {@link #NULL_TEXT} for NULL. */
record ResultTable(List<String> typeNames, List<List<String>> rows) {
  static final String NULL_TEXT = "NULL";

  private static final Pattern NUMBER = Pattern.compile("-?\\d+(\\.\\d+)?([eE][-+]?\\d+)?");
  private static final double RELATIVE_TOLERANCE = 1e-9;

  /** Numbers with fewer significant digits than this on both sides were not rounded. */
  private static final int ROUNDED_PRECISION = 12;

  static ResultTable executeQuery(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return readResult(result, result.getMetaData().getColumnCount());
    }
  }

  static ResultTable readResult(ResultSet result, int columnCount) throws SQLException {
    List<String> typeNames = new ArrayList<>();
    for (int column = 1; column <= columnCount; column++) {
      typeNames.add(result.getMetaData().getColumnTypeName(column));
    }
    List<List<String>> rows = new ArrayList<>();
    while (result.next()) {
      List<String> row = new ArrayList<>();
      for (int column = 1; column <= columnCount; column++) {
        row.add(readValue(result, column));
      }
      rows.add(row);
    }
    return new ResultTable(typeNames, rows);
  }

  /** Returns the first {@code columnCount} columns, without the bounds and labels that follow. */
  ResultTable selectColumns(int columnCount) {
    int count = Math.min(columnCount, typeNames.size());
    return new ResultTable(
        typeNames.subList(0, count), rows.stream().map(row -> row.subList(0, count)).toList());
  }

  ResultTable sortRows() {
    return new ResultTable(
        typeNames, rows.stream().sorted(Comparator.comparing(ResultTable::formatRow)).toList());
  }

  /** Describes how these rows differ from {@code expected}; empty if they do not. */
  Optional<String> findDifference(ResultTable expected, boolean ordered) {
    List<List<String>> unexpected = new ArrayList<>((ordered ? this : sortRows()).rows);
    List<List<String>> missing = new ArrayList<>();
    for (List<String> row : (ordered ? expected : expected.sortRows()).rows) {
      int candidateCount = ordered ? Math.min(1, unexpected.size()) : unexpected.size();
      IntStream.range(0, candidateCount)
          .filter(index -> isSameRow(unexpected.get(index), row))
          .findFirst()
          .ifPresentOrElse(unexpected::remove, () -> missing.add(row));
    }
    if (missing.isEmpty() && unexpected.isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "expected %d rows, got %d\nmissing:\n%s\nunexpected:\n%s"
            .formatted(
                expected.rows.size(),
                rows.size(),
                formatSample(missing),
                formatSample(unexpected)));
  }

  static String formatRow(List<String> row) {
    return String.join("|", row);
  }

  private static String formatSample(List<List<String>> rows) {
    return rows.stream().limit(5).map(row -> "  " + formatRow(row)).collect(joining("\n"));
  }

  private static String readValue(ResultSet result, int column) throws SQLException {
    String text = result.getString(column);
    if (text == null) {
      return NULL_TEXT;
    }
    return switch (result.getMetaData().getColumnType(column)) {
      case Types.BOOLEAN, Types.BIT -> String.valueOf(result.getBoolean(column));
      case Types.TIMESTAMP -> text.replaceFirst("\\.0$", "");
      default -> text.isEmpty() ? "(empty)" : text;
    };
  }

  private static boolean isSameRow(List<String> actual, List<String> expected) {
    return actual.size() == expected.size()
        && IntStream.range(0, actual.size())
            .allMatch(index -> isSameValue(actual.get(index), expected.get(index)));
  }

  private static boolean isSameValue(String actual, String expected) {
    if (actual.equals(expected)) {
      return true;
    }
    if (!NUMBER.matcher(actual).matches() || !NUMBER.matcher(expected).matches()) {
      return false;
    }
    BigDecimal first = new BigDecimal(actual).stripTrailingZeros();
    BigDecimal second = new BigDecimal(expected).stripTrailingZeros();
    double tolerance =
        Math.max(first.precision(), second.precision()) < ROUNDED_PRECISION
            ? 0
            : RELATIVE_TOLERANCE * Math.max(1, Math.abs(second.doubleValue()));
    return first.subtract(second).abs().doubleValue() <= tolerance;
  }
}
