package dev.cohash.bench.overload;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.check.ReferenceDatabase;
import dev.cohash.bench.peak.PeakOptions;
import dev.cohash.bench.peak.PeakReport;
import dev.cohash.bench.peak.QueryRecord;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.client.TextTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The queries and figures of the scenarios. */
final class OverloadReport {
  private static final int MAX_LISTED_COUNT = 5;

  private final Map<String, List<QueryRecord>> phases = new LinkedHashMap<>();
  private final TextTable figures = new TextTable("Figure", "Value");
  private final List<String> violations = new ArrayList<>();

  void addPhase(String name, List<QueryRecord> records) {
    phases.put(name, records);
  }

  @FormatMethod
  void addFigure(String name, @FormatString String format, Object... values) {
    figures.addRow(name, String.format(Locale.ROOT, format, values));
  }

  boolean hasViolations() {
    return !violations.isEmpty();
  }

  /** Checks every answer against {@code reference}, and returns the report. */
  String checkAndFormat(ReferenceDatabase reference) {
    TextTable table =
        new TextTable(
            "Phase",
            "Queries",
            "Late",
            "Failed",
            "Exact",
            "Sample",
            "Coverage",
            "p50 / p99 / max, ms");
    phases.forEach(
        (name, records) -> addRow(table, name, records, checkAnswers(records, reference)));
    List<String> sections = new ArrayList<>();
    phases.forEach(
        (name, records) ->
            records.stream()
                .filter(record -> record.error() != null)
                .limit(MAX_LISTED_COUNT)
                .forEach(
                    record ->
                        sections.add(
                            "%s, %s: %s".formatted(name, record.queryName(), record.error()))));
    violations.stream()
        .limit(MAX_LISTED_COUNT)
        .forEach(violation -> sections.add("BROKEN PROMISE: " + violation));
    sections.add(table.toString());
    sections.add(figures.toString());
    return String.join("\n", sections);
  }

  private List<AnswerCheck> checkAnswers(List<QueryRecord> records, ReferenceDatabase reference) {
    Map<String, List<LabeledAnswer>> answersBySql =
        records.stream()
            .filter(record -> record.answer() != null)
            .collect(
                Collectors.groupingBy(
                    QueryRecord::sql,
                    Collectors.mapping(
                        record -> Objects.requireNonNull(record.answer()), Collectors.toList())));
    List<AnswerCheck> checks =
        answersBySql.entrySet().parallelStream()
            .flatMap(
                entry -> {
                  ResultTable expected = computeTrueResult(entry.getKey(), reference);
                  return entry.getValue().stream().map(answer -> new AnswerCheck(answer, expected));
                })
            .toList();
    checks.forEach(check -> violations.addAll(check.getViolations()));
    return checks;
  }

  private static ResultTable computeTrueResult(String sql, ReferenceDatabase reference) {
    try {
      return reference.runQuery(sql);
    } catch (SQLException exception) {
      throw new IllegalStateException("DuckDB failed on " + sql, exception);
    }
  }

  private static void addRow(
      TextTable table, String name, List<QueryRecord> records, List<AnswerCheck> checks) {
    double meanShare =
        records.stream().mapToDouble(QueryRecord::getIncludedShare).average().orElse(0);
    table.addRow(
        name,
        records.size(),
        records.stream()
            .filter(record -> record.latencyNanos() > PeakOptions.DEADLINE.toNanos())
            .count(),
        records.size() - checks.size(),
        records.stream()
            .filter(record -> record.answer() != null && record.answer().exact())
            .count(),
        String.format(Locale.ROOT, "%.1f%%", 100 * meanShare),
        PeakReport.formatPercent(
            checks.stream().mapToLong(AnswerCheck::getCoveringIntervalCount).sum(),
            checks.stream().mapToLong(AnswerCheck::getIntervalCount).sum()),
        PeakReport.formatMillis(records.stream().map(QueryRecord::latencyNanos).toList()));
  }
}
