package dev.cohash.bench.depth;

import java.time.Duration;
import java.util.List;

/** The totals of one query in one round. All but {@code latency} are CPU times. */
record DepthSample(
    int executionCount,
    Duration nodeTime,
    Duration coordinatorTime,
    Duration latency,
    Duration referenceTime,
    List<String> violations) {
  /** Returns how many times less CPU Cohash used than DuckDB. */
  double getRatio() {
    return (double) referenceTime.toNanos() / nodeTime.plus(coordinatorTime).toNanos();
  }

  String formatMeanMillis(Duration total) {
    return "%.1f".formatted(total.toNanos() / 1e6 / executionCount);
  }
}
