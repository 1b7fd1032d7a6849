package dev.cohash.engine.column;

/** Charges the peak size of values that are replaced, as those of each bucket are. */
public final class ReusableCharge {
  private final ExecutionLimits limits;
  private long usedBytes;
  private long reservedBytes;

  public ReusableCharge(ExecutionLimits limits) {
    this.limits = limits;
  }

  /** {@code byteCount} is negative if the values shrink. */
  public void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (usedBytes > reservedBytes) {
      // In steps, since each reservation locks the pool.
      long addedBytes = usedBytes - reservedBytes + usedBytes / 16;
      limits.reserveBytes(addedBytes);
      reservedBytes += addedBytes;
    }
  }

  /** Later values reuse the reserved bytes. */
  public void clearBytes() {
    usedBytes = 0;
  }
}
