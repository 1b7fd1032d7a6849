package dev.cohash.common.query;

import java.time.Duration;

/**
 * The time of one round, as one process sees it, and every share of that time. All values are
 * {@link System#nanoTime} values of that process. See docs/internals/dispatch.md.
 */
public record RoundBudget(long startNanos, long endNanos) {
  private static final long MAX_DOWN_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long MAX_DELIVERY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A node merges, sends and merges again about 50 MB of decoded rows a second. */
  private static final long DELIVERY_NANOS_PER_BYTE = 20;

  /** A coordinator computes the intervals of about 4 MB of distinct groups a second. */
  private static final long ESTIMATION_NANOS_PER_BYTE = 250;

  /** A coordinator decodes, merges and estimates 100 MB a second on each core. */
  private static final double FINAL_PLAN_NANOS_PER_BYTE =
      10.0 / Runtime.getRuntime().availableProcessors();

  public long getTimeoutNanos() {
    return endNanos - startNanos;
  }

  /** Returns the silence after which the round stops waiting for a peer. */
  public Duration getDownTimeout() {
    return Duration.ofNanos(Math.min(getTimeoutNanos() / 3, MAX_DOWN_TIMEOUT_NANOS));
  }

  /** From this time on, a planned sample replaces its stalled partitions. */
  public long getStallDeadlineNanos() {
    return startNanos + getTimeoutNanos() / 4;
  }

  /** At this time a node ends one execution, to measure the size of its result. */
  public long getProbeNanos() {
    return startNanos + getTimeoutNanos() / 3;
  }

  /**
   * From this time on, a large result no longer waits for other partitions, and a planned sample
   * that is too small for an answer gets other partitions.
   */
  public long getHalfTimeNanos() {
    return startNanos + getTimeoutNanos() / 2;
  }

  /**
   * From this time on, the round does not wait for a few stalled partitions.
   *
   * @param hasHeldResults whether a further round must merge the results
   */
  public long getEarlyEndNanos(boolean hasHeldResults) {
    return startNanos + getTimeoutNanos() / (hasHeldResults ? 3 : 4);
  }

  /** Returns when the round must end for the final plan to process {@code resultBytes} in time. */
  public long getEndNanos(long resultBytes) {
    return endNanos
        - Math.min(getTimeoutNanos() / 3, (long) (resultBytes * FINAL_PLAN_NANOS_PER_BYTE));
  }

  /**
   * Returns when a node's last bucket must be finished for its result to arrive in time.
   *
   * @param finishNanos the time that the executions need after their last buckets
   * @param groupBytes the size of the distinct groups that need intervals
   */
  public long getStopNanos(long finishNanos, long resultBytes, long groupBytes) {
    long resultNanos =
        finishNanos
            + groupBytes * ESTIMATION_NANOS_PER_BYTE
            + resultBytes * DELIVERY_NANOS_PER_BYTE;
    return endNanos - getDeliveryNanos() - Math.min(resultNanos, getTimeoutNanos() / 2);
  }

  /** Returns for how long past {@link #getStopNanos} a running bucket is awaited. */
  public long getOverrunNanos() {
    return getDeliveryNanos() / 2;
  }

  private long getDeliveryNanos() {
    return Math.min(getTimeoutNanos() / 16, MAX_DELIVERY_NANOS);
  }
}
