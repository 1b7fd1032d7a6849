package dev.cohash.coordinator.dispatch;

import java.time.Duration;

/** The work that the nodes complete per second when all are busy, weighted toward recent time. */
final class ThroughputEstimator {
  private static final double DECAY_SECONDS = 2;

  /** The weight that old measurements keep through any idle period. */
  private static final double MIN_BUSY_SECONDS = 0.2;

  private static final double UTILIZATION_DECAY_SECONDS = 8;

  /** The time constant of {@link #recentWork}. */
  private static final double RECENT_SECONDS = 0.4;

  /** The work that may be extrapolated from an idle cluster, as if it had just been completed. */
  private static final double MIN_RECENT_WORK = 2;

  /**
   * How far the capacity may exceed the recent completions, so that a saturated estimate can grow.
   */
  private static final double MAX_EXTRAPOLATION = 1.5;

  private double recentWork;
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
    recentWork = recentWork * Math.exp(-seconds / RECENT_SECONDS) + completedWork;
    work = work * decay + completedWork;
    busySeconds = busySeconds * decay + utilization * seconds;
  }

  double getMeanUtilization() {
    return meanUtilization;
  }

  /**
   * Returns the work per second of {@code upShare} of the nodes. Partly idle nodes overstate it
   * where they share cores, so like TCP's slow start it is at most a multiple of the recent
   * completions.
   */
  double getCapacity(double upShare) {
    return Math.min(
        upShare * work / busySeconds,
        MAX_EXTRAPOLATION * Math.max(MIN_RECENT_WORK, recentWork) / RECENT_SECONDS);
  }
}
