package dev.cohash.bench.coverage;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.collect.Tables;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.demo.client.TextTable;
import dev.cohash.demo.retail.PricingQuery;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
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
  private static final double MAX_OPEN_SHARE = 0.02;

  /** By level, in the order of the first answers, and by query name. */
  private final Table<String, String, CoverageTally> tallies =
      Tables.newCustomTable(new LinkedHashMap<>(), TreeMap::new);

  private int refusalCount;

  /** Returns the queries over the retail schema that cover each SQL construct. */
  public static List<PricingQuery> listConstructQueries() {
    return PricingQuery.listQueries("/dev/cohash/bench/coverage/constructs.sql");
  }

  /** Thread-safe. */
  public void addAnswer(String queryName, String level, LabeledAnswer answer, ResultTable truth) {
    CoverageTally tally;
    synchronized (this) {
      tally = tallies.row(level).computeIfAbsent(queryName, _ -> new CoverageTally());
    }
    tally.addAnswer(answer, truth);
  }

  void addRefusals(int count) {
    refusalCount += count;
  }

  /** Returns an empty tally if the query has no answer at {@code level}. */
  public CoverageTally getTally(String queryName, String level) {
    return tallies.row(level).getOrDefault(queryName, new CoverageTally());
  }

  /** Returns the broken promises. */
  public List<String> listFailures() {
    List<String> failures = new ArrayList<>();
    for (Table.Cell<String, String, CoverageTally> cell : tallies.cellSet()) {
      String prefix = cell.getColumnKey() + " at " + cell.getRowKey() + ": ";
      CoverageTally tally = requireNonNull(cell.getValue());
      int answerCount = tally.getAnswerCount();
      tally.getViolations().stream().limit(1).forEach(text -> failures.add(prefix + text));
      if (exceedsRate(1 - tally.getCoverage(), 1 - MIN_COVERAGE, answerCount)) {
        failures.add(prefix + "coverage is " + formatPercent(tally.getCoverage()) + "%");
      }
      if (exceedsRate(tally.getFalseDiscoveryRate(), MAX_WRONG_PRESENT_SHARE, answerCount)) {
        failures.add(
            prefix + formatPercent(tally.getFalseDiscoveryRate()) + "% of present rows are wrong");
      }
    }
    return failures;
  }

  /** Returns the limits on all queries together that a level exceeds. */
  public List<String> listPooledFailures() {
    List<String> failures = new ArrayList<>();
    for (String level : tallies.rowKeySet()) {
      double share = Math.max(combineTallies(level).getOpenShare(), computeMeanOpenShare(level));
      if (share >= MAX_OPEN_SHARE) {
        failures.add("%s%% of the intervals at %s are open".formatted(formatPercent(share), level));
      }
      double wrongShare = combineTallies(level).getWrongPresentShare();
      if (wrongShare > MAX_WRONG_PRESENT_SHARE) {
        failures.add(
            "%s%% of the present rows at %s are wrong".formatted(formatPercent(wrongShare), level));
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
    TextTable queries = createTable("coverage % (median half-width %)");
    TextTable ratios = createTable("half-width / true 95% error (values without an estimate %)");
    for (String query : new TreeSet<>(tallies.columnKeySet())) {
      addRow(queries, query, level -> formatCell(getTally(query, level)));
      addRow(ratios, query, level -> formatWidthRatio(getTally(query, level).getErrors()));
    }
    return "%s\n%s\n%s\n%,d queries were refused.\n"
        .formatted(queries, ratios, formatSummary(), refusalCount);
  }

  /** Returns the coverage of each query that has an approximate answer. */
  Map<String, List<Double>> listCoveragesByLevel() {
    return Maps.asMap(
        tallies.rowKeySet(),
        level -> listTallies(level).stream().map(CoverageTally::getCoverage).toList());
  }

  private TextTable formatSummary() {
    TextTable table = createTable("all queries");
    addRow(table, "queries with approximate answers", level -> listTallies(level).size());
    addRow(table, "approximate answers", level -> combineTallies(level).getAnswerCount());
    addRow(
        table,
        "fewest answers of a query",
        level ->
            listTallies(level).stream().mapToInt(CoverageTally::getAnswerCount).min().orElse(0));
    addRow(
        table,
        "queries under 93% coverage",
        level -> listTallies(level).stream().filter(t -> t.getCoverage() < MIN_COVERAGE).count());
    addRow(
        table,
        "lowest coverage of a query, %",
        level -> formatPercent(1 - findMaximum(level, tally -> 1 - tally.getCoverage())));
    addShare(table, "coverage of all closed intervals, %", CoverageTally::getCoverage);
    addRow(
        table,
        "half-width / true error, median of the queries",
        level ->
            formatNumber(
                ErrorTally.findPercentile(
                    listTallies(level).stream()
                        .mapToDouble(tally -> tally.getErrors().getWidthRatio()),
                    50)));
    addShare(table, "intervals with an open end, %", CoverageTally::getOpenShare);
    addRow(
        table,
        "the same, mean of the queries, %",
        level -> formatPercent(computeMeanOpenShare(level)));
    addShare(table, "answers within ±5%, %", tally -> tally.getShareWithin(USEFUL_HALF_WIDTH));
    addRow(
        table,
        "groups unflagged or shown as zero; wrong labels",
        level -> combineTallies(level).getViolations().size());
    addShare(table, "coverage of possibly missing rows, %", CoverageTally::getMissingRowCoverage);
    addShare(table, "present rows that are wrong, %", CoverageTally::getWrongPresentShare);
    addRow(
        table,
        "the same, mean answer of the worst query, %",
        level -> formatPercent(findMaximum(level, CoverageTally::getFalseDiscoveryRate)));
    addShare(table, "answers with a flag, %", CoverageTally::getFlaggedShare);
    addShare(table, "flags that were needless, %", CoverageTally::getNeedlessFlagShare);
    return table;
  }

  private Collection<CoverageTally> listTallies(String level) {
    return tallies.row(level).values().stream()
        .filter(tally -> tally.getAnswerCount() > 0)
        .toList();
  }

  private CoverageTally combineTallies(String level) {
    CoverageTally total = new CoverageTally();
    tallies.row(level).values().forEach(total::addTally);
    return total;
  }

  private double findMaximum(String level, ToDoubleFunction<CoverageTally> share) {
    return listTallies(level).stream().mapToDouble(share).max().orElse(0);
  }

  private double computeMeanOpenShare(String level) {
    return listTallies(level).stream().mapToDouble(CoverageTally::getOpenShare).average().orElse(0);
  }

  private TextTable createTable(String title) {
    return new TextTable(
        Stream.concat(Stream.of(title), tallies.rowKeySet().stream()).toArray(String[]::new));
  }

  private void addShare(TextTable table, String title, ToDoubleFunction<CoverageTally> share) {
    addRow(table, title, level -> formatPercent(share.applyAsDouble(combineTallies(level))));
  }

  private void addRow(TextTable table, String title, Function<String, Object> cells) {
    table.addRow(
        Stream.concat(Stream.of(title), tallies.rowKeySet().stream().map(cells)).toArray());
  }

  private static String formatCell(CoverageTally tally) {
    if (tally.getAnswerCount() == 0) {
      return "";
    }

    return "%s (%s)%s%s"
        .formatted(
            formatPercent(tally.getCoverage()),
            formatNumber(100 * tally.getMedianHalfWidth()),
            tally.getOpenShare() > 0.005 ? " " + formatPercent(tally.getOpenShare()) + " open" : "",
            tally.getCoverage() < MIN_COVERAGE ? " LOW of " + tally.getAnswerCount() : "");
  }

  private static String formatWidthRatio(ErrorTally errors) {
    return formatNumber(errors.getWidthRatio())
        + (errors.getNullShare() > 0 ? " (" + formatPercent(errors.getNullShare()) + ")" : "");
  }

  private static String formatNumber(double value) {
    if (Double.isNaN(value)) {
      return "";
    }
    return Double.isFinite(value)
        ? new BigDecimal(value).round(new MathContext(3)).toPlainString()
        : "inf";
  }

  private static String formatPercent(double share) {
    return String.format(Locale.ROOT, "%.1f", 100 * share);
  }
}
