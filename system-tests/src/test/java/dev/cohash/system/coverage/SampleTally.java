package dev.cohash.system.coverage;

import com.google.common.math.Stats;
import com.google.common.primitives.Doubles;
import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.check.AnswerCheck.CheckedInterval;
import dev.cohash.bench.coverage.CoverageTally;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.commons.statistics.distribution.BinomialDistribution;
import org.jspecify.annotations.Nullable;

/** The answers to one query on samples of one size. Each column is judged by itself. */
final class SampleTally {
  static final double MAX_MISS_RATE = 0.07;
  private static final double MAX_WRONG_PRESENT_RATE = 0.05;

  /** Fewer present rows are judged per answer, since one wrong row would be a large share. */
  private static final int MIN_POOLED_PRESENT_ROW_COUNT = 100;

  /** Of a column with too few intervals for a conclusive rate. */
  private static final double SIGNIFICANCE_LEVEL = 0.01;

  /** Errors are kept for at most this many rows of the true result. */
  private static final int MAX_MEASURED_ROW_COUNT = 200;

  /** A mean estimate is biased if it is off by this share of the true value, and significantly. */
  private static final double MAX_RELATIVE_BIAS = 0.1;

  private static final double MAX_BIAS_IN_STANDARD_ERRORS = 4;
  private static final int MIN_AVERAGED_ESTIMATE_COUNT = 10;

  /** A row that fewer of the answers list is listed only where its estimate is lucky. */
  private static final double MIN_LISTED_SHARE = 0.95;

  private static final class ColumnCounts {
    int answerCount;
    long boundedCount;
    long missCount;
    String exampleMiss = "";

    double getMissRate() {
      return (double) missCount / Math.max(1, boundedCount);
    }
  }

  /** The estimates and half-widths of one value of the true result. */
  private record Cell(double expected, List<Double> estimates, List<Double> halfWidths) {
    boolean isBiased() {
      Stats stats = Stats.of(estimates);
      return stats.count() >= MIN_AVERAGED_ESTIMATE_COUNT
          && Math.abs(stats.mean() - expected)
              > Math.max(
                  MAX_RELATIVE_BIAS * Math.abs(expected),
                  MAX_BIAS_IN_STANDARD_ERRORS
                      * stats.sampleStandardDeviation()
                      / Math.sqrt(estimates.size()));
    }
  }

  private final ResultTable truth;
  private final boolean judgesBias;
  private final CoverageTally answers = new CoverageTally();
  private final Map<String, ColumnCounts> columns = new TreeMap<>();
  private final Map<List<Object>, Cell> cells = new HashMap<>();

  SampleTally(ResultTable truth) {
    this(truth, false);
  }

  SampleTally(ResultTable truth, boolean judgesBias) {
    this.truth = truth;
    this.judgesBias = judgesBias;
  }

  void addAnswer(LabeledAnswer answer) {
    AnswerCheck check = new AnswerCheck(answer, truth);
    answers.addAnswer(answer, truth, check);
    Set<ColumnCounts> judgedColumns = new HashSet<>();
    for (CheckedInterval interval : check.getIntervals()) {
      ColumnCounts counts = columns.computeIfAbsent(interval.column(), _ -> new ColumnCounts());
      boolean isMiss = !interval.coversTruth();
      if (interval.low() != null || interval.high() != null) {
        counts.answerCount += judgedColumns.add(counts) ? 1 : 0;
        counts.boundedCount++;
      }
      if (isMiss) {
        counts.missCount++;
        counts.exampleMiss =
            "%s in [%s, %s] for the true row %s"
                .formatted(
                    interval.estimate(),
                    interval.low(),
                    interval.high(),
                    truth.rows().get(interval.trueRowIndex()));
      }
      if (interval.trueRowIndex() % Math.ceilDiv(truth.rows().size(), MAX_MEASURED_ROW_COUNT)
          == 0) {
        measureError(interval);
      }
    }
  }

  private void measureError(CheckedInterval interval) {
    double expected = parseNumber(interval.expected(), Double.NaN);
    double estimate = parseNumber(interval.estimate(), Double.NaN);
    if (!Double.isNaN(expected)) {
      Cell cell =
          cells.computeIfAbsent(
              List.of(interval.column(), interval.trueRowIndex()),
              _ -> new Cell(expected, new ArrayList<>(), new ArrayList<>()));
      if (!Double.isNaN(estimate)) {
        cell.estimates().add(estimate);
      }
      cell.halfWidths()
          .add(
              (parseNumber(interval.high(), Double.POSITIVE_INFINITY)
                      - parseNumber(interval.low(), Double.NEGATIVE_INFINITY))
                  / 2);
    }
  }

  CoverageTally getAnswers() {
    return answers;
  }

  /** Returns the coverage of the worst column. */
  double getCoverage() {
    return 1 - columns.values().stream().mapToDouble(ColumnCounts::getMissRate).max().orElse(0);
  }

  double getWrongPresentRate() {
    return Math.max(
        answers.getFalseDiscoveryRate(),
        answers.getPresentRowCount() < MIN_POOLED_PRESENT_ROW_COUNT
            ? 0
            : answers.getWrongPresentShare());
  }

  /** Returns the broken promises; for few answers, also those that chance explains. */
  List<String> listFailures() {
    List<String> failures = new ArrayList<>(answers.getViolations().stream().limit(1).toList());
    columns.forEach(
        (name, counts) -> {
          double rate = counts.getMissRate();
          if (rate > MAX_MISS_RATE
              && (2 * counts.answerCount > answers.getAnswerCount()
                  || BinomialDistribution.of(counts.answerCount, MAX_MISS_RATE)
                          .survivalProbability((int) Math.round(rate * counts.answerCount) - 1)
                      < SIGNIFICANCE_LEVEL)) {
            failures.add(
                "%s covers %.1f%% in %d answers, such as %s"
                    .formatted(name, 100 * (1 - rate), counts.answerCount, counts.exampleMiss));
          }
        });
    if (getWrongPresentRate() > MAX_WRONG_PRESENT_RATE) {
      failures.add(
          "%.1f%% of %d present rows are wrong"
              .formatted(100 * getWrongPresentRate(), answers.getPresentRowCount()));
    }
    cells.values().stream()
        .filter(
            cell ->
                judgesBias
                    && cell.expected() != 0
                    && cell.halfWidths().size() >= MIN_LISTED_SHARE * answers.getAnswerCount())
        .filter(Cell::isBiased)
        .limit(1)
        .forEach(
            cell ->
                failures.add(
                    "the mean of %d estimates is %.4g for a true %.4g"
                        .formatted(
                            cell.estimates().size(),
                            Stats.meanOf(cell.estimates()),
                            cell.expected())));
    return failures;
  }

  /** Returns the share of the values that have bounds but no estimate. */
  double getNullShare() {
    return cells.values().stream()
        .mapToDouble(cell -> 1 - (double) cell.estimates().size() / cell.halfWidths().size())
        .average()
        .orElse(0);
  }

  /** Returns the median over the values of their median half-width divided by their true error. */
  double getWidthRatio() {
    return findMedian(
        cell -> findPercentile(cell.halfWidths().stream(), 50) / computeTrueError(cell));
  }

  /** Returns the median over the values of their true error relative to the true value. */
  double getTrueError() {
    return findMedian(cell -> computeTrueError(cell) / Math.abs(cell.expected()));
  }

  /** Returns the median over the values of their mean estimate divided by the true value. */
  double getMeanEstimate() {
    return findMedian(cell -> Stats.meanOf(cell.estimates()) / cell.expected());
  }

  /** Returns the half-width that would just cover in 95% of the samples. */
  private static double computeTrueError(Cell cell) {
    return findPercentile(
        cell.estimates().stream().map(estimate -> Math.abs(estimate - cell.expected())), 95);
  }

  private double findMedian(Function<Cell, Double> statistic) {
    return findPercentile(
        cells.values().stream()
            .filter(cell -> !cell.estimates().isEmpty())
            .map(statistic)
            .filter(value -> !value.isNaN()),
        50);
  }

  /** Does not interpolate, since values may be infinite. Returns NaN if there are none. */
  static double findPercentile(Stream<Double> values, int percent) {
    List<Double> sorted = values.sorted().toList();
    return sorted.isEmpty() ? Double.NaN : sorted.get(sorted.size() * percent / 100);
  }

  private static double parseNumber(@Nullable String text, double defaultValue) {
    return text == null
        ? defaultValue
        : Objects.requireNonNullElse(Doubles.tryParse(text), Double.NaN);
  }
}
