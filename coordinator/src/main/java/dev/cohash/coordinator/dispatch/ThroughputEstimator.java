package dev.cohash.coordinator.dispatch;

import java.time.Duration;

/** The work that the nodes complete per second when all are busy, weighted toward recent time. */
final class ThroughputEstimator {
  private static final double DECAY_SECONDS = 2;

  /** The weight that old measurements keep through any idle period. */
  private static final double MIN_BUSY_SECONDS = 0.2;

  private static final double UTILIZATION_DECAY_SECONDS = 8;

  private double meanUtilization;
  private double work;
  private double busySeconds = MIN_BUSY_SECONDS;

  ThroughputEstimator(double initialWorkPerSecond) {
    work = initialWorkPerSecond * busySeconds;
  }

  /** Adds an interval in which {@code utilization}, a share of the nodes, had work. */
  void recordInterval(Duration interval, double utilization, double completedWork) {
    double seconds = interval.toNanos() / 1e9;
    double decay = Math.max(Math.exp(-seconds / DECAY_SECONDS), MIN_BUSY_SECONDS / busySeconds);
    meanUtilization +=
        (utilization - meanUtilization) * -Math.expm1(-seconds / UTILIZATION_DECAY_SECONDS);
    work = work * decay + completedWork;
    busySeconds = busySeconds * decay + utilization * seconds;
  }

  double getMeanUtilization() {
    return meanUtilization;
  }

  double getWorkPerSecond() {
    return work / busySeconds;
  }
}
