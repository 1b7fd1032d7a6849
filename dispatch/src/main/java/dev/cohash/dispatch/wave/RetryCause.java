package dev.cohash.dispatch.wave;

import com.google.common.base.Throwables;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.MemoryPool;

/** Why a failed last wave may succeed if it runs again. */
public enum RetryCause {
  /**
   * Other work held the memory that it needed. A need is not known in advance, and running waves
   * cannot wait for each other without a deadlock, so the failed one waits without any memory.
   */
  CONTENTION,
  /** Some partitions have no result yet. The runner keeps the others, and limits the retries. */
  MISSING_PARTITIONS;

  /** Returns whether {@code error} or a cause of it is about memory that other work was holding. */
  public static boolean isContentionError(SqlException error) {
    return Throwables.getCausalChain(error).stream()
        .anyMatch(
            cause ->
                cause instanceof SqlException failure
                    && MemoryPool.CONTENTION_HINT.equals(failure.getHint()));
  }
}
