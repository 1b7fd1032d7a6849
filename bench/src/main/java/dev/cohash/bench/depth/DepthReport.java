package dev.cohash.bench.depth;

import static java.util.Comparator.comparingDouble;

import dev.cohash.demo.client.TextTable;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Summarizes the samples of a depth run: for each query, its median round and its worst. */
final class DepthReport {
  private static final int MAX_LISTED_VIOLATION_COUNT = 10;

  private final Map<String, List<DepthSample>> samplesByQuery = new LinkedHashMap<>();
  private final List<String> violations = new ArrayList<>();

  private final Map<String, String> failuresByQuery = new LinkedHashMap<>();

  void addSample(String queryName, DepthSample sample) {
    samplesByQuery.computeIfAbsent(queryName, _ -> new ArrayList<>()).add(sample);
    sample.violations().forEach(violation -> violations.add(queryName + ": " + violation));
  }

  /** Excludes a query from the table and the mean. */
  void addFailure(String queryName, SQLException error) {
    samplesByQuery.remove(queryName);
    failuresByQuery.put(queryName, error.getSQLState() + " " + error.getMessage());
  }

  boolean hasFailed(String queryName) {
    return failuresByQuery.containsKey(queryName);
  }

  boolean hasViolations() {
    return !violations.isEmpty() || !failuresByQuery.isEmpty();
  }

  String formatReport(long replicaBytes, long referenceBytes) {
    TextTable table =
        new TextTable(
            "Query",
            "Node CPU ms",
            "Coordinator CPU ms",
            "Latency ms",
            "DuckDB CPU ms",
            "Ratio",
            "Worst round");
    List<Double> medianRatios = new ArrayList<>();
    samplesByQuery.forEach(
        (queryName, samples) -> {
          List<DepthSample> sorted =
              samples.stream().sorted(comparingDouble(DepthSample::getRatio)).toList();
          DepthSample median = sorted.get((sorted.size() - 1) / 2);
          medianRatios.add(median.getRatio());
          table.addRow(
              queryName,
              median.formatMeanMillis(median.nodeTime()),
              median.formatMeanMillis(median.coordinatorTime()),
              median.formatMeanMillis(median.latency()),
              median.formatMeanMillis(median.referenceTime()),
              "%.1f".formatted(median.getRatio()),
              "%.1f".formatted(sorted.getFirst().getRatio()));
        });
    List<String> lines = new ArrayList<>();
    lines.add(table.toString());
    lines.add(
        "Geometric mean of the ratios: %.2f (by round: %s)"
            .formatted(computeGeometricMean(medianRatios), String.join(", ", formatRoundMeans())));
    lines.add(
        "On disk: %d MB per copy, DuckDB %d MB"
            .formatted(replicaBytes / 1_000_000, referenceBytes / 1_000_000));
    lines.add(
        "Answers checked: %d; violations: %d"
            .formatted(
                samplesByQuery.values().stream()
                    .flatMap(List::stream)
                    .mapToInt(DepthSample::executionCount)
                    .sum(),
                violations.size()));
    failuresByQuery.forEach(
        (queryName, message) ->
            lines.add("Failed, and not in the mean: %s: %s".formatted(queryName, message)));
    violations.stream().limit(MAX_LISTED_VIOLATION_COUNT).forEach(lines::add);
    return String.join("\n", lines);
  }

  private List<String> formatRoundMeans() {
    int roundCount = samplesByQuery.values().stream().mapToInt(List::size).min().orElse(0);
    return IntStream.range(0, roundCount)
        .mapToObj(
            round -> samplesByQuery.values().stream().map(s -> s.get(round).getRatio()).toList())
        .map(ratios -> "%.2f".formatted(computeGeometricMean(ratios)))
        .toList();
  }

  static double computeGeometricMean(List<Double> values) {
    return Math.exp(values.stream().mapToDouble(Math::log).average().orElse(Double.NaN));
  }
}
