package dev.cohash.dispatch.attempt;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.rpc.RemoteError;
import org.jspecify.annotations.Nullable;

/**
 * Charges the encoded results of one task to a {@link MemoryPool}, without waiting. Confined to the
 * event loop.
 */
public final class ResultMemory {
  /** Smaller results are not charged, so that a full pool fails no light query. */
  private static final long FREE_BYTES = 256 << 10;

  private final MemoryAccount account;

  private final String description;

  public ResultMemory(MemoryPool pool) {
    this(pool, "partial results");
  }

  /** For other encoded rows of a task, which errors call {@code description}. */
  public ResultMemory(MemoryPool pool, String description) {
    this.description = description;
    account = pool.openAccount();
  }

  /** Sets the size of the results; returns an error, and changes nothing, if they do not fit. */
  public @Nullable RemoteError setByteCount(long byteCount) {
    long addedBytes = Math.max(0, byteCount - FREE_BYTES) - account.getReservedBytes();
    if (addedBytes < 0) {
      account.releaseBytes(-addedBytes);
    } else if (addedBytes > 0 && !account.tryReserveBytes(addedBytes)) {
      return RemoteError.fromThrowable(
          MemoryPool.createLimitError(
              "%s of %d bytes do not fit into the %d bytes of query memory of a process"
                  .formatted(description, byteCount, account.getPool().getCapacityBytes())));
    }
    return null;
  }
}
