package dev.cohash.bench.coverage;

import com.google.common.math.Stats;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import dev.cohash.bench.check.AnswerCheck.CheckedInterval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the estimates and intervals in the answers to one query with their true errors.
 * Thread-safe.
 */
public final class ErrorTally {
  /** Errors are kept for at most this many rows of the true result. */
  private static final int MAX_MEASURED_ROW_COUNT = 50;

  /** A mean estimate is biased if it is off by this share of the true value, and significantly. */
  private static final double MAX_RELATIVE_BIAS = 0.1;

  private static final double MAX_BIAS_IN_STANDARD_ERRORS = 4;
  private static final int MIN_AVERAGED_ESTIMATE_COUNT = 10;

  /** A row that fewer of the answers list is listed only where its estimate is lucky. */
  private static final double MIN_LISTED_SHARE = 0.95;

  /** The estimates, where there are any, and the half-widths of one value of the true result. */
  private record Cell(
      double expected,
      ImmutableDoubleArray.Builder estimates,
      ImmutableDoubleArray.Builder halfWidths) {
    Stats summarizeEstimates() {
      return Stats.of(estimates.build().toArray());
    }

    /** Returns the half-width that would just cover in 95% of the samples. */
    double computeTrueError() {
      return findPercentile(
          estimates.build().stream().map(estimate -> Math.abs(estimate - expected)), 95);
    }

    Optional<String> describeBias() {
      Stats stats = summarizeEstimates();
      boolean isBiased =
          expected != 0
              && stats.count() >= MIN_AVERAGED_ESTIMATE_COUNT
              && Math.abs(stats.mean() - expected)
                  > Math.max(
                      MAX_RELATIVE_BIAS * Math.abs(expected),
                      MAX_BIAS_IN_STANDARD_ERRORS
                          * Math.sqrt(stats.sampleVariance() / stats.count()));
      return isBiased
          ? Optional.of(
              "the mean of %d estimates is %.4g for a true %.4g"
                  .formatted(stats.count(), stats.mean(), expected))
          : Optional.empty();
    }
  }

  private final Map<List<Object>, Cell> cells = new HashMap<>();
  private int answerCount;

  synchronized void addAnswer(List<CheckedInterval> intervals, int trueRowCount) {
    answerCount++;
    for (CheckedInterval interval : intervals) {
      double expected = parseNumber(interval.expected(), Double.NaN);
      if (Double.isNaN(expected)
          || interval.trueRowIndex() % Math.ceilDiv(trueRowCount, MAX_MEASURED_ROW_COUNT) != 0) {
        continue;
      }
      Cell cell =
          cells.computeIfAbsent(
              List.of(interval.column(), interval.trueRowIndex()),
              _ ->
                  new Cell(
                      expected, ImmutableDoubleArray.builder(), ImmutableDoubleArray.builder()));
      double estimate = parseNumber(interval.estimate(), Double.NaN);
      if (!Double.isNaN(estimate)) {
        cell.estimates.add(estimate);
      }
      cell.halfWidths.add(
          (parseNumber(interval.high(), Double.POSITIVE_INFINITY)
                  - parseNumber(interval.low(), Double.NEGATIVE_INFINITY))
              / 2);
    }
  }

  /** Describes one value whose mean estimate is biased, if there is any. */
  public synchronized Optional<String> findBias() {
    return cells.values().stream()
        .filter(cell -> cell.halfWidths.build().length() >= MIN_LISTED_SHARE * answerCount)
        .flatMap(cell -> cell.describeBias().stream())
        .findFirst();
  }

  /** Returns the share of the values that have bounds but no estimate. */
  public synchronized double getNullShare() {
    return cells.values().stream()
        .mapToDouble(
            cell -> 1 - (double) cell.estimates.build().length() / cell.halfWidths.build().length())
        .average()
        .orElse(0);
  }

  /** Returns the median over the values of their median half-width divided by their true error. */
  public double getWidthRatio() {
    return findMedian(
        cell -> findPercentile(cell.halfWidths.build().stream(), 50) / cell.computeTrueError());
  }

  /** Returns the median over the values of their true error relative to the true value. */
  public double getTrueError() {
    return findMedian(cell -> cell.computeTrueError() / Math.abs(cell.expected));
  }

  /** Returns the median over the values of their mean estimate divided by the true value. */
  public double getMeanEstimate() {
    return findMedian(cell -> cell.summarizeEstimates().mean() / cell.expected);
  }

  private synchronized double findMedian(ToDoubleFunction<Cell> statistic) {
    return findPercentile(
        cells.values().stream()
            .filter(cell -> !cell.estimates.build().isEmpty())
            .mapToDouble(statistic),
        50);
  }

  /**
   * Ignores NaN, and returns it if nothing else is left. Does not interpolate, since values may be
   * infinite.
   */
  public static double findPercentile(DoubleStream values, int percent) {
    double[] sorted = values.filter(value -> !Double.isNaN(value)).sorted().toArray();
    return sorted.length == 0 ? Double.NaN : sorted[sorted.length * percent / 100];
  }

  private static double parseNumber(@Nullable String text, double defaultValue) {
    return text == null
        ? defaultValue
        : Objects.requireNonNullElse(Doubles.tryParse(text), Double.NaN);
  }
}
