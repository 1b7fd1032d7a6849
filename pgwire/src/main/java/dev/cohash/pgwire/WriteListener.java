package dev.cohash.pgwire;

import org.jspecify.annotations.Nullable;

/**
 * Learns the outcome of a session's writes, other than those to temporary tables. It is called on
 * the thread that executes the statements.
 */
public interface WriteListener {
  WriteListener NONE = new WriteListener() {};

  /** The running statement writes as a part of its transaction. */
  default void recordWrite() {}

  /** The running statement, such as BACKUP, has taken effect whatever its transaction does. */
  default void recordNontransactionalWrite() {}

  /**
   * The transaction's writes are about to commit under {@code batchId}. A failure prevents that.
   */
  default void beginCommit(@Nullable String batchId) {}

  /** The transaction's writes have committed. */
  default void recordCommit() {}

  /** The transaction has ended, so any write that has not committed is discarded. */
  default void recordTransactionEnd() {}

  /** Returns the action to run when the transaction rolls back to the new savepoint. */
  default Runnable recordSavepoint() {
    return () -> {};
  }
}
