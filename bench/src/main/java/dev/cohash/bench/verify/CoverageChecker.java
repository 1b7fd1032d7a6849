package dev.cohash.bench.verify;

import com.google.common.math.StatsAccumulator;
import dev.cohash.bench.check.Promise;
import dev.cohash.demo.client.TextTable;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks P2. The intervals of one answer share a sample, so an answer is one observation: the share
 * of its intervals that contain the true value. Only sampled answers are independent of each other
 * and can be tested; a node that is down removes the same partitions from every answer.
 */
final class CoverageChecker {
  private static final double PROMISED_COVERAGE = 0.93;
  private static final double STANDARD_ERROR_COUNT = 3;

  private record Cell(String queryName, boolean sampled) {}

  private final Map<Cell, StatsAccumulator> coverageByCell =
      new TreeMap<>((first, second) -> first.toString().compareTo(second.toString()));

  void addAnswer(Event.Request request, int coveringCount, int intervalCount) {
    if (intervalCount > 0) {
      coverageByCell
          .computeIfAbsent(
              new Cell(request.getQueryName(), request.samplePercent() < 100),
              _ -> new StatsAccumulator())
          .add((double) coveringCount / intervalCount);
    }
  }

  /** The standard error is the largest that a share with the promised mean can have. */
  void checkCoverage(Findings findings) {
    coverageByCell.forEach(
        (cell, coverage) -> {
          double standardError =
              Math.sqrt(PROMISED_COVERAGE * (1 - PROMISED_COVERAGE) / (double) coverage.count());
          if (cell.sampled()
              && coverage.count() >= 10
              && coverage.mean() < PROMISED_COVERAGE - STANDARD_ERROR_COUNT * standardError) {
            findings.addViolation(
                Promise.P2,
                "%s: coverage is %.3f over %d sampled answers",
                cell.queryName(),
                coverage.mean(),
                coverage.count());
          }
        });
  }

  String formatReport() {
    TextTable table = new TextTable("query", "cause", "approximate answers", "coverage");
    coverageByCell.forEach(
        (cell, coverage) ->
            table.addRow(
                cell.queryName(),
                cell.sampled() ? "sample" : "faults",
                coverage.count(),
                "%.1f%%".formatted(100 * coverage.mean())));
    return table.toString();
  }
}
