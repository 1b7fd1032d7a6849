package dev.cohash.rpc.membership;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Tracks the 90th percentile of recent delays over all peers. Saturation raises it, because it
 * slows every peer; one paused peer does not.
 */
final class DelayEstimator {
  private static final int MAX_SAMPLE_COUNT = 128;
  static final long WINDOW_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long REFRESH_NANOS = Duration.ofMillis(5).toNanos();

  /** A longer delay is a pause, which says nothing about load. */
  static final long MAX_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A window with fewer samples is padded with zeros, so that one outlier has no effect. */
  private static final int MIN_SAMPLE_COUNT = 20;

  private record Sample(long timeNanos, long delayNanos) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long estimateNanos;
  private long refreshTimeNanos;

  DelayEstimator(long nowNanos) {
    refreshTimeNanos = nowNanos;
  }

  void addSample(long nowNanos, long delayNanos) {
    if (delayNanos > MAX_DELAY_NANOS) {
      return;
    }
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    samples.addLast(new Sample(nowNanos, delayNanos));
  }

  long getDelayNanos(long nowNanos) {
    if (nowNanos - refreshTimeNanos >= REFRESH_NANOS) {
      refreshTimeNanos = nowNanos;
      samples.removeIf(sample -> nowNanos - sample.timeNanos() > WINDOW_NANOS);
      long[] delays = samples.stream().mapToLong(Sample::delayNanos).sorted().toArray();
      int index = delays.length - 1 - Math.max(delays.length, MIN_SAMPLE_COUNT) / 10;
      estimateNanos = index < 0 ? 0 : delays[index];
    }
    return estimateNanos;
  }
}
