package dev.cohash.bench.coverage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import dev.cohash.bench.TextTable;
import dev.cohash.bench.retail.PricingQuery;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.apache.commons.statistics.distribution.BinomialDistribution;

/** The tallies of several queries at several levels of availability. */
public final class CoverageReport {
  /** With fewer answers, a shortfall that chance explains is not a failure. */
  public static final int CONCLUSIVE_ANSWER_COUNT = 1000;

  /** The probability of a normal deviate beyond three standard errors. */
  private static final double SIGNIFICANCE_LEVEL = 0.00135;

  private static final double MIN_COVERAGE = 0.93;
  private static final double USEFUL_HALF_WIDTH = 0.05;
  private static final double MAX_WRONG_PRESENT_SHARE = 0.05;

  private final Table<String, String, CoverageTally> tallies =
      Tables.newCustomTable(new LinkedHashMap<>(), LinkedHashMap::new);

  /** Returns the queries over the retail schema that cover each SQL construct. */
  public static List<PricingQuery> listConstructQueries() {
    return PricingQuery.listQueries("/dev/cohash/bench/coverage/constructs.sql");
  }

  public synchronized CoverageTally getTally(String queryName, String level) {
    return tallies.row(queryName).computeIfAbsent(level, _ -> new CoverageTally());
  }

  /** Returns the broken promises. */
  public List<String> listFailures() {
    List<String> failures = new ArrayList<>();
    for (Table.Cell<String, String, CoverageTally> cell : tallies.cellSet()) {
      String prefix = cell.getRowKey() + " at " + cell.getColumnKey() + ": ";
      CoverageTally tally = requireNonNull(cell.getValue());
      tally.getViolations().stream()
          .limit(1)
          .forEach(violation -> failures.add(prefix + violation));
      if (exceedsRate(1 - tally.getCoverage(), 1 - MIN_COVERAGE, tally.getAnswerCount())) {
        failures.add(prefix + "coverage is " + formatPercent(tally.getCoverage()) + "%");
      }
      if (exceedsRate(
          tally.getWrongPresentShare(), MAX_WRONG_PRESENT_SHARE, tally.getAnswerCount())) {
        failures.add(
            prefix
                + formatPercent(tally.getWrongPresentShare())
                + "% of the present rows are wrong");
      }
    }
    return failures;
  }

  /** Counts each answer as one trial, since the rows of one answer tend to be wrong together. */
  private static boolean exceedsRate(double errorRate, double maxRate, int answerCount) {
    if (errorRate <= maxRate || answerCount >= CONCLUSIVE_ANSWER_COUNT) {
      return errorRate > maxRate;
    }
    int errorCount = (int) Math.round(errorRate * answerCount);
    return BinomialDistribution.of(answerCount, maxRate).survivalProbability(errorCount - 1)
        < SIGNIFICANCE_LEVEL;
  }

  public String formatReport() {
    List<String> levels = List.copyOf(tallies.columnKeySet());
    TextTable queries = createTable("coverage % (median half-width %)", levels);
    tallies
        .rowMap()
        .forEach(
            (query, row) ->
                addRow(
                    queries,
                    query,
                    levels,
                    level -> row.containsKey(level) ? formatCell(row.get(level)) : ""));
    Map<String, CoverageTally> totals = new HashMap<>();
    tallies
        .cellSet()
        .forEach(
            cell ->
                totals
                    .computeIfAbsent(cell.getColumnKey(), _ -> new CoverageTally())
                    .addTally(requireNonNull(cell.getValue())));
    TextTable summary = createTable("all queries", levels);
    BiConsumer<String, ToDoubleFunction<CoverageTally>> addShare =
        (name, share) ->
            addRow(
                summary,
                name,
                levels,
                level -> formatPercent(share.applyAsDouble(requireNonNull(totals.get(level)))));
    addRow(
        summary,
        "approximate answers",
        levels,
        level -> requireNonNull(totals.get(level)).getAnswerCount());
    addRow(
        summary,
        "lowest coverage of a query, %",
        levels,
        level ->
            formatPercent(
                tallies.column(level).values().stream()
                    .mapToDouble(CoverageTally::getCoverage)
                    .min()
                    .orElse(1)));
    addShare.accept("coverage of all intervals, %", CoverageTally::getCoverage);
    addShare.accept("intervals with an open end, %", CoverageTally::getOpenShare);
    addShare.accept("answers within ±5%, %", tally -> tally.getShareWithin(USEFUL_HALF_WIDTH));
    addShare.accept("present rows that are wrong, %", CoverageTally::getWrongPresentShare);
    addShare.accept("flags that were needless, %", CoverageTally::getNeedlessFlagShare);
    return queries + "\n" + summary;
  }

  /** Returns an SVG plot of the coverage of each query. */
  String drawPlot() {
    return CoveragePlot.drawPlot(
        Maps.transformValues(
            tallies.columnMap(),
            column ->
                column.values().stream()
                    .filter(tally -> tally.getAnswerCount() > 0)
                    .map(CoverageTally::getCoverage)
                    .toList()));
  }

  private static TextTable createTable(String title, List<String> levels) {
    return new TextTable(Stream.concat(Stream.of(title), levels.stream()).toArray(String[]::new));
  }

  private static void addRow(
      TextTable table, String title, List<String> levels, Function<String, Object> cells) {
    table.addRow(Stream.concat(Stream.of(title), levels.stream().map(cells)).toArray());
  }

  private static String formatCell(CoverageTally tally) {
    if (tally.getAnswerCount() == 0) {
      return "";
    }
    double halfWidth = 100 * tally.getMedianHalfWidth();
    return "%s (%s)%s"
        .formatted(
            formatPercent(tally.getCoverage()),
            Double.isFinite(halfWidth)
                ? new BigDecimal(halfWidth).round(new MathContext(2)).toPlainString()
                : "inf",
            tally.getOpenShare() > 0.005
                ? " " + formatPercent(tally.getOpenShare()) + " open"
                : "");
  }

  private static String formatPercent(double share) {
    return String.format(Locale.ROOT, "%.1f", 100 * share);
  }
}
