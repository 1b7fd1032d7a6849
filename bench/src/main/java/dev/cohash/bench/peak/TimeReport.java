package dev.cohash.bench.peak;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.math.Quantiles;
import dev.cohash.bench.peak.RunTimings.Row;
import dev.cohash.demo.client.TextTable;
import dev.cohash.dispatch.profile.LastCause;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** The table of where the time of a run went; docs/performance.md explains its rows. */
public final class TimeReport {
  /** The mean roofline of the pricing mix; see journal/where-the-time-goes-at-scale.md. */
  private static final double LIMIT_NANOS_PER_LINE = 0.6;

  private static final double LIMIT_ROUND_TRIPS_MILLIS = 3 * 2;

  /** A round that fewer of its nodes finished says when it was stopped, not when they finish. */
  private static final double MIN_FINISHED_SHARE = 0.8;

  private static final List<String> NODE_TIME_COLUMNS =
      List.of("executing_ms", "queued_ms", "blocked_ms", "request_ms", "other_ms");

  private final RecordedRun run;
  private final RunTimings timings;
  private final List<Row> fullRounds;
  private final List<Row> rounds;
  private final TextTable table = new TextTable("Where the time goes", "ms, p50 / p99");

  private TimeReport(RecordedRun run) {
    this.run = run;
    timings = run.timings();
    fullRounds =
        timings.rounds().stream().filter(round -> round.getText("scope").equals("all")).toList();
    rounds = fullRounds.stream().filter(TimeReport::isMostlyFinished).toList();
  }

  public static String formatReport(RecordedRun run) {
    TimeReport report = new TimeReport(run);
    report.addQueryPhases();
    report.addRoundPhases();
    report.addNodeShares();
    report.addCoreShares();
    report.addLastNodes();
    return report.table.toString();
  }

  private static boolean isMostlyFinished(Row round) {
    return round.hasValue("last_cause")
        && 1 - round.getNumber("unfinished_count") / round.getNumber("node_count")
            >= MIN_FINISHED_SHARE;
  }

  private void addQueryPhases() {
    table.addRow(
        "Queries; those that the coordinators still list",
        run.queries().size() + "; " + timings.queries().size());
    table.addRow("A query", formatTimes(run.queries(), query -> query.latencyNanos() / 1e6));
    double coreCount = sumColumn(timings.machines(), "machine_core_count");
    table.addRow(
        "The limit, on %.0f cores".formatted(coreCount),
        coreCount == 0
            ? "-"
            : formatNumber(
                run.spec().lineCount() * LIMIT_NANOS_PER_LINE / coreCount / 1e6
                    + LIMIT_ROUND_TRIPS_MILLIS));
    table.addRow("Planning and admission", formatColumn(timings.queries(), "planning_ms"));
    table.addRow(
        "Until the first round on all data",
        formatDifference(timings.queries(), "full_start_ms", "planning_ms"));
    table.addRow(
        "After the last round, on the coordinator",
        formatDifference(timings.queries(), "elapsed_ms", "rounds_end_ms"));
  }

  private void addRoundPhases() {
    table.addRow(
        "Rounds on all data; those that 80% of the nodes finished",
        fullRounds.size() + "; " + rounds.size());
    table.addRow(
        "Such a round has reached half of the nodes", formatColumn(rounds, "reached_half_ms"));
    table.addRow("  90%", formatColumn(rounds, "reached_90_ms"));
    table.addRow("  the last", formatColumn(rounds, "reached_last_ms"));
    table.addRow("It has finished on half of the nodes", formatColumn(rounds, "finished_half_ms"));
    table.addRow("  90%", formatColumn(rounds, "finished_90_ms"));
    table.addRow("  the last", formatColumn(rounds, "finished_last_ms"));
    table.addRow("The long tail", formatDifference(rounds, "finished_last_ms", "finished_90_ms"));
    table.addRow(
        "From the last node to the coordinator",
        formatDifference(rounds, "elapsed_ms", "finished_last_ms"));
  }

  private void addNodeShares() {
    addShares(
        rounds,
        NODE_TIME_COLUMNS,
        List.of(
            "The first 90% of the nodes: executing",
            "  waiting for a core",
            "  blocked by a replica, a disk or memory",
            "  waiting for the request",
            "  merging, sending, or idle before a hedge"));
    int queryCount = Math.max(1, timings.queries().size());
    table.addRow(
        "Core time of the nodes for the mean query",
        formatNumber(sumColumn(timings.rounds(), "core_ms") / queryCount));
    table.addRow(
        "Results that the nodes sent for it, kB",
        formatNumber(sumColumn(timings.rounds(), "result_bytes") / queryCount / 1e3));
  }

  private void addCoreShares() {
    addShares(
        timings.machines(),
        RunTimings.MACHINE_TIME_COLUMNS,
        List.of(
            "The cores of the nodes' machines: computing",
            "  in the kernel, which includes sending",
            "  waiting for the disk",
            "  taken by the host",
            "  idle"));
  }

  private void addLastNodes() {
    table.addRow("The last node was last because", "");
    Multiset<String> causes = countValues("last_cause");
    for (LastCause cause : LastCause.values()) {
      table.addRow(
          "  " + cause.getDescription(),
          formatShare(causes.count(Ascii.toLowerCase(cause.name())), rounds.size()));
    }
    table.addRow(
        "The node that was last most often",
        Multisets.copyHighestCountFirst(countValues("last_node_id")).entrySet().stream()
            .findFirst()
            .map(
                node ->
                    "%s (%s)"
                        .formatted(node.getElement(), formatShare(node.getCount(), rounds.size())))
            .orElse("-"));
    table.addRow(
        "Core time per unit of work, slowest node over the median",
        formatColumn(rounds, "slowdown"));
    table.addRow(
        "In a mean round: failovers; hedges of replicas; of nodes",
        String.join(
            "; ",
            formatMean("failover_count"),
            formatMean("replica_hedge_count"),
            formatMean("node_hedge_count")));
  }

  /** Adds a row for the share of each of {@code columns} in the sum of all of them. */
  private void addShares(List<Row> rows, List<String> columns, List<String> titles) {
    double total = columns.stream().mapToDouble(column -> sumColumn(rows, column)).sum();
    for (int index = 0; index < columns.size(); index++) {
      table.addRow(titles.get(index), formatShare(sumColumn(rows, columns.get(index)), total));
    }
  }

  private Multiset<String> countValues(String column) {
    return ImmutableMultiset.copyOf(rounds.stream().map(round -> round.getText(column)).toList());
  }

  private String formatMean(String column) {
    return rounds.isEmpty()
        ? "-"
        : String.format(Locale.ROOT, "%.2f", sumColumn(rounds, column) / rounds.size());
  }

  private static double sumColumn(List<Row> rows, String column) {
    return rows.stream().mapToDouble(row -> row.getNumber(column)).sum();
  }

  private static String formatColumn(List<Row> rows, String column) {
    return formatTimes(rows, row -> row.getNumber(column));
  }

  /** Omits the rows that lack one of the columns. */
  private static String formatDifference(List<Row> rows, String endColumn, String startColumn) {
    return formatTimes(
        rows.stream().filter(row -> row.hasValue(endColumn) && row.hasValue(startColumn)).toList(),
        row -> Math.max(0, row.getNumber(endColumn) - row.getNumber(startColumn)));
  }

  private static <T> String formatTimes(List<T> items, ToDoubleFunction<T> millis) {
    double[] values = items.stream().mapToDouble(millis).toArray();
    return values.length == 0
        ? "-"
        : formatNumber(Quantiles.median().compute(values))
            + " / "
            + formatNumber(Quantiles.percentiles().index(99).compute(values));
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, value < 10 ? "%.1f" : "%,.0f", value);
  }

  private static String formatShare(double part, double total) {
    return total <= 0 ? "-" : String.format(Locale.ROOT, "%.1f%%", 100 * part / total);
  }
}
