package dev.cohash.load.request;

import java.time.Duration;

/**
 * Recognizes the few requests of a round that take much longer than most. It finds a paused node in
 * a tenth of the time that heartbeats need, and never suspects the nodes of a cluster that is slow
 * as a whole. Not thread-safe. See journal/small-batches.md.
 */
public final class StragglerDetector {
  private static final long MARGIN_NANOS = Duration.ofMillis(50).toNanos();
  private static final double REFERENCE_QUANTILE = 0.75;
  private static final int REFERENCE_MULTIPLE = 2;

  private int requestCount;
  private int responseCount;
  private long maxResponseNanos;
  private long timeoutNanos = Long.MAX_VALUE;

  public void recordRequest() {
    requestCount++;
  }

  public void recordResponse(long elapsedNanos) {
    maxResponseNanos = Math.max(maxResponseNanos, elapsedNanos);
    if (++responseCount >= REFERENCE_QUANTILE * requestCount && timeoutNanos == Long.MAX_VALUE) {
      timeoutNanos = MARGIN_NANOS + REFERENCE_MULTIPLE * maxResponseNanos;
    }
  }

  public boolean isStraggler(long elapsedNanos) {
    return elapsedNanos > timeoutNanos;
  }
}
