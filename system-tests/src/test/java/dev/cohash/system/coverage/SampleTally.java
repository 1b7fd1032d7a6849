package dev.cohash.system.coverage;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.bench.check.AnswerCheck.CheckedInterval;
import dev.cohash.bench.coverage.CoverageTally;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.commons.statistics.distribution.BinomialDistribution;

/** The answers to one query on samples of one size. Each column is judged by itself. */
final class SampleTally {
  static final double MAX_MISS_RATE = 0.07;
  private static final double MAX_WRONG_PRESENT_RATE = 0.05;

  /** Fewer present rows are judged per answer, since one wrong row would be a large share. */
  private static final int MIN_POOLED_PRESENT_ROW_COUNT = 100;

  /** Of a column with too few intervals for a conclusive rate. */
  private static final double SIGNIFICANCE_LEVEL = 0.01;

  private static final class ColumnCounts {
    int answerCount;
    long boundedCount;
    long missCount;
    String exampleMiss = "";

    double getMissRate() {
      return (double) missCount / Math.max(1, boundedCount);
    }
  }

  private final ResultTable truth;
  private final boolean judgesBias;
  private final CoverageTally answers = new CoverageTally();
  private final Map<String, ColumnCounts> columns = new TreeMap<>();
  private final List<String> falseClaims = new ArrayList<>();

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
    checkBoundOrder(answer.table());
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
        if (interval.low() != null && interval.low().equals(interval.high())) {
          falseClaims.add("a zero width is wrong: " + counts.exampleMiss);
        }
      }
    }
  }

  /** Checks every row, also one that the true result lacks. */
  private void checkBoundOrder(ResultTable table) {
    for (String column : truth.columnNames()) {
      for (int rowIndex = 0;
          rowIndex < table.rows().size() && table.columnNames().contains(column + "_low");
          rowIndex++) {
        String estimate = table.getValue(rowIndex, column);
        String low = table.getValue(rowIndex, column + "_low");
        String high = table.getValue(rowIndex, column + "_high");
        String innerValue = estimate == null ? low : estimate;
        if (innerValue != null
            && !new CheckedInterval(column, rowIndex, estimate, low, high, innerValue)
                .coversTruth()) {
          falseClaims.add(
              "%s is out of order: %s in [%s, %s]".formatted(column, estimate, low, high));
        }
      }
    }
  }

  /** Returns whether one answer has broken a promise that is not a rate. */
  boolean hasViolation() {
    return !falseClaims.isEmpty() || !answers.getViolations().isEmpty();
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
    falseClaims.stream().limit(1).forEach(failures::add);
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
    if (judgesBias) {
      answers.getErrors().findBias().ifPresent(failures::add);
    }
    return failures;
  }
}
