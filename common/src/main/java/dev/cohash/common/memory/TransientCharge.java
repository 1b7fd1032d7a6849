package dev.cohash.common.memory;

import org.jspecify.annotations.Nullable;

/**
 * Charges arrays to the query of this thread, if it has one, until it is closed. The first mebibyte
 * is free, and costs no lookup.
 */
public final class TransientCharge implements AutoCloseable {
  private long freeBytes = QueryComputation.UNCHARGED_BYTES;
  private @Nullable MemoryAccount account;

  /** Fails with SQLSTATE 54000 if the query cannot have {@code byteCount} more bytes. */
  public void addBytes(long byteCount) {
    long chargedBytes = byteCount - freeBytes;
    freeBytes = Math.max(0, -chargedBytes);
    if (chargedBytes > 0) {
      if (account == null) {
        account = QueryComputation.openChildAccount();
      }
      if (account != null) {
        account.reserveAllocatedBytes(
            ArrayFootprint.computeBytes(chargedBytes), QueryComputation::checkHeap);
      }
    }
  }

  /** Charges {@code array}, and returns it. */
  public byte[] addArray(byte[] array) {
    addBytes(array.length);
    return array;
  }

  @Override
  public void close() {
    if (account != null) {
      account.close();
    }
  }
}
