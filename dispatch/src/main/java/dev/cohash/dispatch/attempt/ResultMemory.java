package dev.cohash.dispatch.attempt;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.rpc.RemoteError;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Charges the encoded results of one task to a {@link MemoryPool}, without waiting. If the pool is
 * full, its largest holder fails. Confined to the event loop.
 */
public final class ResultMemory {
  /** This much is charged only if it is available, so that a full pool fails no light query. */
  private static final long FREE_BYTES = 256 << 10;

  /** Smaller results take less than the objects of their task, whose number is limited. */
  private static final long MIN_CHARGED_BYTES = 1 << 10;

  private final MemoryAccount account;

  private final String description;

  /**
   * Opens an account of the role of {@code task}.
   *
   * @param description names the bytes in errors
   * @param revocationListener runs on {@code eventLoop} if the pool revokes the bytes while they
   *     are held. It must fail the task with its argument, which releases them.
   */
  public ResultMemory(
      MemoryPool pool,
      Task task,
      String description,
      Executor eventLoop,
      Consumer<RemoteError> revocationListener) {
    this.description = description;
    account =
        pool.openAccount(
            task.policy().user(),
            () -> eventLoop.execute(() -> reportRevocation(revocationListener)));
  }

  /** Sets the size of the results; returns an error, and changes nothing, if they do not fit. */
  public @Nullable RemoteError setByteCount(long byteCount) {
    long addedBytes = (byteCount < MIN_CHARGED_BYTES ? 0 : byteCount) - account.getReservedBytes();
    if (addedBytes <= 0) {
      account.releaseBytes(-addedBytes);
      return null;
    }
    boolean fits =
        account.isRevoked()
            ? byteCount <= FREE_BYTES
            : account.tryReserveBytes(addedBytes)
                || account.tryClaimBytes(Math.max(0, addedBytes - FREE_BYTES));
    return fits ? null : createError(byteCount);
  }

  private void reportRevocation(Consumer<RemoteError> listener) {
    if (account.getReservedBytes() > 0) {
      // Other requests wait for these bytes, instead of revoking a second query.
      account.announceClose();
      listener.accept(createError(account.getReservedBytes()));
    }
  }

  private RemoteError createError(long byteCount) {
    return RemoteError.fromThrowable(
        account.createExhaustionError(
            "%s of %d bytes do not fit into the %d bytes of query memory of a process"
                .formatted(description, byteCount, account.getPool().getCapacityBytes())));
  }
}
