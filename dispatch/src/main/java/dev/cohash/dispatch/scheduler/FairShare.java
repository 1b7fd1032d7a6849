package dev.cohash.dispatch.scheduler;

/**
 * The core time that a user or a job is owed, or has overdrawn, against an equal share. Within the
 * limit it has no effect, so that a query can use all cores for long enough to finish.
 */
final class FairShare {
  /** In order of priority. */
  enum Status {
    OWED,
    BALANCED,
    OVERDRAWN,
  }

  private final long limitNanos;
  private long balanceNanos;

  FairShare(long limitNanos) {
    this.limitNanos = limitNanos;
  }

  /** Accounts for an interval in which an equal share was {@code fairCoreCount} cores. */
  void recordInterval(long elapsedNanos, double fairCoreCount, int usedCoreCount) {
    long changeNanos = (long) (elapsedNanos * (fairCoreCount - usedCoreCount));
    balanceNanos = Math.clamp(balanceNanos + changeNanos, -limitNanos, limitNanos);
  }

  boolean isNegative() {
    return balanceNanos < 0;
  }

  /** Returns whether a quarter of the limit is overdrawn. */
  boolean isInDebt() {
    return balanceNanos < -limitNanos / 4;
  }

  Status getStatus() {
    if (balanceNanos == limitNanos) {
      return Status.OWED;
    }
    return balanceNanos == -limitNanos ? Status.OVERDRAWN : Status.BALANCED;
  }
}
