package dev.cohash.coordinator.dispatch;

import java.time.Duration;

/** Work completed per second in which there was work, weighted toward the last second. */
final class ThroughputEstimator {
  private static final double DECAY_SECONDS = 1;

  /** The weight that old measurements keep through any idle period. */
  private static final double MIN_BUSY_SECONDS = 0.2;

  private double work;
  private double busySeconds = MIN_BUSY_SECONDS;

  ThroughputEstimator(double initialWorkPerSecond) {
    work = initialWorkPerSecond * busySeconds;
  }

  void recordInterval(Duration interval, boolean wasBusy, double completedWork) {
    double seconds = interval.toNanos() / 1e9;
    double decay = Math.max(Math.exp(-seconds / DECAY_SECONDS), MIN_BUSY_SECONDS / busySeconds);
    work = work * decay + completedWork;
    busySeconds = busySeconds * decay + (wasBusy ? seconds : 0);
  }

  double getWorkPerSecond() {
    return work / busySeconds;
  }
}
