package dev.cohash.execution.stage;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.plan.Fragment;

/** Identifies the errors with SQLSTATE 54000 that a sample may replace. */
public final class SizeErrors {
  private SizeErrors() {}

  /**
   * Returns whether {@code error} is about the size of a query's data, not about a single value.
   * Both have one SQLSTATE, and RPC drops the exception's class, so the hint distinguishes them.
   */
  public static boolean isSizeError(SqlException error) {
    return MemoryPool.LIMIT_HINT.equals(error.getHint())
        || MemoryPool.CONTENTION_HINT.equals(error.getHint())
        || Fragment.BROADCAST_LIMIT_HINT.equals(error.getHint());
  }
}
