package dev.cohash.bench.peak;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.base.Joiner;
import com.google.common.math.Quantiles;
import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.TextTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The figures of one run of the peak scenario. */
public final class PeakReport {
  private static final double MAX_USEFUL_HALF_WIDTH = 0.05;
  private static final int MAX_LISTED_COUNT = 10;

  /**
   * A query and its comparison with the true result.
   *
   * @param healthy whether every partition had a replica that the fault injector left alone
   */
  record Outcome(QueryRecord query, @Nullable AnswerCheck check, boolean healthy) {
    boolean isExact() {
      return query.isExact();
    }

    boolean isLate() {
      return query.latencyNanos() > PeakOptions.DEADLINE.toNanos();
    }

    boolean isUseful() {
      return check != null && !isLate() && check.getMedianHalfWidth() <= MAX_USEFUL_HALF_WIDTH;
    }
  }

  private final RecordedRun run;
  private final List<Outcome> outcomes;
  private final List<String> violations;

  PeakReport(RecordedRun run, List<Outcome> outcomes) {
    this.run = run;
    this.outcomes = outcomes;
    violations = RunChecker.listViolations(outcomes, run.startVersion());
  }

  /** Returns the exit status: 1 if a promise was broken, which voids the figures. */
  public int printReport(PrintWriter output, @Nullable Path queryLogFile) throws IOException {
    output.println(formatReport());
    if (queryLogFile != null) {
      Files.write(queryLogFile, formatQueryLog());
    }
    return violations.isEmpty() ? 0 : 1;
  }

  /** Returns a CSV line per query, after a header, for relating queries to external faults. */
  private List<String> formatQueryLog() {
    List<String> lines =
        new ArrayList<>(
            List.of(
                "arrival_epoch_ms,query,latency_ms,exact,useful,included_partitions,intervals,covering_intervals,sqlstate,included_share,median_half_width"));
    for (Outcome outcome : outcomes) {
      QueryRecord query = outcome.query();
      AnswerCheck check = outcome.check();
      lines.add(
          Joiner.on(',')
              .join(
                  run.epochOffsetMillis() + query.arrivalNanos() / 1_000_000,
                  query.queryName(),
                  query.latencyNanos() / 1_000_000,
                  outcome.isExact(),
                  outcome.isUseful(),
                  query.answer() == null ? 0 : query.answer().includedPartitionCount(),
                  check == null ? 0 : check.getIntervalCount(),
                  check == null ? 0 : check.getCoveringIntervalCount(),
                  query.getSqlState(),
                  query.getIncludedShare(),
                  check == null ? "" : check.getMedianHalfWidth()));
    }
    return lines;
  }

  private String formatReport() {
    List<String> sections = new ArrayList<>(List.of(formatQueries().toString()));
    addList(
        sections,
        "Slowest queries with a healthy replica of every partition",
        outcomes.stream()
            .filter(Outcome::healthy)
            .map(Outcome::query)
            .sorted(Comparator.comparingLong(QueryRecord::latencyNanos).reversed())
            .limit(5)
            .map(
                query ->
                    "%s: %d ms, at %d s"
                        .formatted(
                            query.queryName(),
                            query.latencyNanos() / 1_000_000,
                            (query.arrivalNanos() - outcomes.getFirst().query().arrivalNanos())
                                / 1_000_000_000))
            .toList());
    addList(
        sections,
        "Errors",
        outcomes.stream()
            .map(Outcome::query)
            .filter(query -> query.error() != null)
            .map(query -> query.queryName() + ": " + query.error())
            .distinct()
            .toList());
    addList(sections, "Failed loads", run.loadFailures());
    addList(sections, "BROKEN PROMISES", violations);
    sections.add(UselessAnswers.formatCauses(outcomes).toString());
    sections.add(TimeReport.formatReport(run));
    sections.add(formatSummary().toString());
    return String.join("\n", sections);
  }

  private TextTable formatSummary() {
    List<Outcome> healthy = outcomes.stream().filter(Outcome::healthy).toList();
    List<LabeledAnswer> answers =
        outcomes.stream()
            .map(outcome -> outcome.query().answer())
            .filter(Objects::nonNull)
            .toList();
    TextTable table = new TextTable("Figure", "Value");
    table.addRow("Queries submitted", outcomes.size());
    table.addRow("Useful-answer rate", formatShare(outcomes, Outcome::isUseful));
    table.addRow("Exact", formatShare(outcomes, Outcome::isExact));
    table.addRow("Late", formatShare(outcomes, Outcome::isLate));
    table.addRow(
        "Refused or failed", formatShare(outcomes, outcome -> outcome.query().answer() == null));
    table.addRow(
        "Answered, but without a true result",
        formatShare(
            outcomes, outcome -> outcome.query().answer() != null && outcome.check() == null));
    table.addRow("Latency p50 / p99 / max, ms", formatLatencies(outcomes));
    table.addRow(
        "Data included, mean",
        formatPercent(
            Math.round(
                answers.stream()
                    .mapToDouble(answer -> answer.getIncludedShare() * answer.totalPartitionCount())
                    .sum()),
            answers.stream().mapToLong(LabeledAnswer::totalPartitionCount).sum()));
    table.addRow(
        "Executions per partition",
        String.format(Locale.ROOT, "%.4f", run.totals().getExecutionRatio()));
    table.addRow("Queries with a healthy replica of every partition", healthy.size());
    table.addRow("  of those, exact", formatShare(healthy, Outcome::isExact));
    table.addRow("  latency p50 / p99 / max, ms", formatLatencies(healthy));
    table.addRow("Coverage of approximate answers", formatCoverage(outcomes));
    table.addRow(
        "CPU of all processes per query, ms",
        run.cpuTime().isZero() ? "-" : run.cpuTime().toMillis() / Math.max(1, outcomes.size()));
    int queryCount = Math.max(1, outcomes.size());
    table.addRow(
        "Coordinator CPU per query, with the loads, ms", run.totals().cpuMillis() / queryCount);
    table.addRow(
        "Coordinator kB per query, sent / received",
        run.totals().sentBytes() / 1000 / queryCount
            + " / "
            + run.totals().receivedBytes() / 1000 / queryCount);
    table.addRow(
        "Batches acknowledged / failed",
        run.loadLatencies().size() + " / " + run.loadFailures().size());
    table.addRow(
        "Batch latency p50 / p99 / max, ms",
        formatMillis(run.loadLatencies().stream().map(Duration::toNanos).toList()));
    table.addRow("Broken promises", violations.size());
    return table;
  }

  private TextTable formatQueries() {
    TextTable table =
        new TextTable("Query", "Count", "Useful", "Exact", "p50 / p99 / max, ms", "Coverage");
    outcomes.stream()
        .collect(groupingBy(outcome -> outcome.query().queryName(), TreeMap::new, toList()))
        .forEach(
            (name, group) ->
                table.addRow(
                    name,
                    group.size(),
                    formatShare(group, Outcome::isUseful),
                    formatShare(group, Outcome::isExact),
                    formatLatencies(group),
                    formatCoverage(group)));
    return table;
  }

  private static void addList(List<String> sections, String title, List<String> items) {
    if (!items.isEmpty()) {
      sections.add(
          "%s:\n- %s\n"
              .formatted(
                  title, String.join("\n- ", items.stream().limit(MAX_LISTED_COUNT).toList())));
    }
  }

  private static String formatCoverage(List<Outcome> group) {
    List<AnswerCheck> checks = group.stream().map(Outcome::check).filter(Objects::nonNull).toList();
    return formatPercent(
        checks.stream().mapToLong(AnswerCheck::getCoveringIntervalCount).sum(),
        checks.stream().mapToLong(AnswerCheck::getIntervalCount).sum());
  }

  private static String formatShare(List<Outcome> group, Predicate<Outcome> predicate) {
    return formatPercent(group.stream().filter(predicate).count(), group.size());
  }

  public static String formatPercent(long count, long total) {
    return total == 0 ? "-" : String.format(Locale.ROOT, "%.2f%%", 100.0 * count / total);
  }

  private static String formatLatencies(List<Outcome> group) {
    return formatMillis(group.stream().map(outcome -> outcome.query().latencyNanos()).toList());
  }

  /** Returns the median, the 99th percentile and the maximum. */
  public static String formatMillis(List<Long> nanos) {
    return nanos.isEmpty()
        ? "-"
        : String.join(
            " / ",
            Quantiles.percentiles().indexes(50, 99, 100).compute(nanos).values().stream()
                .map(value -> String.valueOf(Math.round(value / 1e6)))
                .toList());
  }
}
