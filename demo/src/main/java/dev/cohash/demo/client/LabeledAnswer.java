package dev.cohash.demo.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An answer from Cohash, with the label from its NOTICE, which even an empty result has. */
public record LabeledAnswer(
    ResultTable table,
    boolean exact,
    int includedPartitionCount,
    int totalPartitionCount,
    long loadVersion,
    String notice) {
  private static final Pattern NOTICE =
      Pattern.compile(
          "(?<kind>exact|approximate) answer: (?<included>\\d+) of (?<total>\\d+) partitions at load version (?<version>\\d+)");

  private static final Pattern INCLUDED_PERCENT =
      Pattern.compile("(\\d+)% of the data is included");

  /**
   * Returns the share of all buckets that were counted, to within a percent if a partition was read
   * in part.
   */
  public double getIncludedShare() {
    Matcher percent = INCLUDED_PERCENT.matcher(notice);
    return percent.find()
            && Integer.parseInt(percent.group(1))
                < 100L * includedPartitionCount / totalPartitionCount
        ? Integer.parseInt(percent.group(1)) / 100.0
        : (double) includedPartitionCount / totalPartitionCount;
  }

  /** Returns false if the notice gives the reason "no quorum". */
  public boolean hasQuorum() {
    return !notice.contains("no quorum");
  }

  /** Returns false for the plain result of the exact answer mode. */
  public boolean hasLabelColumns() {
    return table.columnNames().contains("_answer");
  }

  /** Returns the names of the query's own columns, which precede the bounds and the label. */
  public List<String> listQueryColumns() {
    return table.columnNames().stream().filter(name -> !name.matches("_.*|.*_(low|high)")).toList();
  }

  public static LabeledAnswer runQuery(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultTable table = ResultTable.readResult(statement.executeQuery(sql));
      SQLWarning warning = statement.getWarnings();
      String message = warning == null ? "" : String.valueOf(warning.getMessage());
      Matcher notice = NOTICE.matcher(message);
      if (!notice.find()) {
        throw new SQLException("the answer has no label notice", "XX000");
      }
      return new LabeledAnswer(
          table,
          notice.group("kind").equals("exact"),
          Integer.parseInt(notice.group("included")),
          Integer.parseInt(notice.group("total")),
          Long.parseLong(notice.group("version")),
          message);
    }
  }
}
