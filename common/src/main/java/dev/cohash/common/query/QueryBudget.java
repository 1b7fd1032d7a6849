package dev.cohash.common.query;

import java.time.Duration;

/**
 * The time of one query from its receipt to its deadline, and every share of that time; {@link
 * RoundBudget} divides the share of a round. All values are {@link System#nanoTime} values, and
 * none is past the deadline. See docs/internals/dispatch.md.
 */
public record QueryBudget(long startNanos, long deadlineNanos) {
  /** Past this timeout, the shares that are kept for the end no longer grow. */
  private static final long MAX_SCALED_NANOS = Duration.ofSeconds(40).toNanos();

  private static final long MAX_SHORT_NANOS = Duration.ofSeconds(1).toNanos();

  public long getTimeoutNanos() {
    return deadlineNanos - startNanos;
  }

  /** Returns when the query stops waiting for a quorum, and reads the last known version. */
  public long getQuorumEndNanos() {
    return startNanos + getScaledNanos() / 3;
  }

  public long getHalfTimeNanos() {
    return startNanos + getTimeoutNanos() / 2;
  }

  /**
   * Returns the end of a round that starts at {@code nowNanos}. The rounds share equally what
   * remains after a quarter of the timeout is kept for the final plan.
   */
  public long getRoundEndNanos(long nowNanos, int laterRoundCount) {
    long lastEndNanos = getFinalStageStartNanos();
    // A round that starts after a grace period still gets half of what remains.
    long availableNanos = Math.max(lastEndNanos - nowNanos, (getExtendedEndNanos() - nowNanos) / 2);
    return capTime(nowNanos + availableNanos / (laterRoundCount + 1));
  }

  /** Returns until when a round continues that would otherwise fail the query. */
  public long getExtendedEndNanos() {
    return deadlineNanos - getScaledNanos() / 10;
  }

  /**
   * Returns the end of a short further wait from {@code endNanos} on: for the due results of a
   * round, for their merge, or for a lookup that the answer can do without.
   */
  public long getGraceEndNanos(long endNanos) {
    return endNanos + Math.clamp(getExtendedEndNanos() - endNanos, 0, getScaledNanos() / 16);
  }

  /** Returns for how long an ending round waits to learn which missing partitions have started. */
  public long getFinalReportTimeoutNanos() {
    return getScaledNanos() / 32;
  }

  /**
   * Returns when a query without an answer needs its first wave. That has a fixed cost, so it is
   * due earlier in a short timeout.
   */
  public long getFirstWaveDueNanos() {
    return startNanos + getScaledNanos() / (isShort() ? 8 : 4);
  }

  /** Returns for how long a last wave waits for the result of a running first wave. */
  public long getFirstWaveTimeoutNanos() {
    return getScaledNanos() / 8;
  }

  /** Returns for how long a last wave may run without the statistics for intervals alone. */
  public long getExactHeadStartNanos() {
    return Math.min(getScaledNanos() / 6, Duration.ofMillis(500).toNanos());
  }

  /** Returns when the rounds end. A query with an answer starts no wave from then on. */
  public long getFinalStageStartNanos() {
    return deadlineNanos - getScaledNanos() / 4;
  }

  /** Returns whether the first wave may need most of the timeout. */
  public boolean isShort() {
    return getTimeoutNanos() <= MAX_SHORT_NANOS;
  }

  /**
   * Returns when the kept answer is returned, since a larger one could no longer be sent in time.
   */
  public long getKeptAnswerDueNanos() {
    return deadlineNanos - getScaledNanos() / 32;
  }

  /** Returns when all work is abandoned, so that even the error is ready by the deadline. */
  public long getAbortNanos() {
    return deadlineNanos - Math.min(getScaledNanos() / 50, Duration.ofMillis(100).toNanos());
  }

  /** Returns the deadline of the first of {@code runCount} executions, which share the time. */
  public long getRunEndNanos(int runCount) {
    return capTime(startNanos + getTimeoutNanos() / runCount);
  }

  private long getScaledNanos() {
    return Math.clamp(getTimeoutNanos(), 0, MAX_SCALED_NANOS);
  }

  private long capTime(long timeNanos) {
    return timeNanos + Math.min(0, deadlineNanos - timeNanos);
  }
}
