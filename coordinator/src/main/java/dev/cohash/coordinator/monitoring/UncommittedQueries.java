package dev.cohash.coordinator.monitoring;

import dev.cohash.pgwire.WriteListener;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the queries of a session's writes from the history and the log file until their
 * transaction has an outcome. Confined to the session's thread.
 */
public final class UncommittedQueries implements WriteListener {
  private record PendingEntry(long statementIndex, long roleId, HistoryEntry entry) {}

  private final QueryLog log;
  private final WriteListener clientListener;
  private final Deque<PendingEntry> pendingEntries = new ArrayDeque<>();
  private long statementIndex;
  private boolean isWriting;

  UncommittedQueries(QueryLog log, WriteListener clientListener) {
    this.log = log;
    this.clientListener = clientListener;
  }

  public void beginStatement() {
    statementIndex++;
    isWriting = false;
  }

  /** The running statement has failed, or with {@code isCommit} all writes of the transaction. */
  public void recordFailure(RuntimeException failure, boolean isCommit) {
    resolveEntries(isCommit ? 0 : statementIndex, record -> record.markFailed(failure));
  }

  @Override
  public void recordWrite() {
    isWriting = true;
    clientListener.recordWrite();
  }

  @Override
  public void recordNontransactionalWrite() {
    clientListener.recordNontransactionalWrite();
  }

  @Override
  public void beginCommit(@Nullable String batchId) {
    clientListener.beginCommit(batchId);
  }

  @Override
  public void recordCommit() {
    clientListener.recordCommit();
    resolveEntries(0, UnaryOperator.identity());
  }

  @Override
  public void recordTransactionEnd() {
    clientListener.recordTransactionEnd();
    resolveEntries(0, QueryRecord::markRolledBack);
  }

  @Override
  public Runnable recordSavepoint() {
    long savepointIndex = statementIndex;
    Runnable clientAction = clientListener.recordSavepoint();
    return () -> {
      clientAction.run();
      resolveEntries(savepointIndex, QueryRecord::markRolledBack);
    };
  }

  void addEntry(long roleId, HistoryEntry entry) {
    PendingEntry pending = new PendingEntry(statementIndex, roleId, entry);
    if (!isWriting || entry.query().sqlstate() != null) {
      storeEntry(pending, UnaryOperator.identity());
      return;
    }
    pendingEntries.add(pending);
    // The later entries will displace this one from the history.
    if (pendingEntries.size() > QueryHistory.MAX_ENTRY_COUNT) {
      storeEntry(pendingEntries.remove(), UnaryOperator.identity());
    }
  }

  private void resolveEntries(long firstStatementIndex, UnaryOperator<QueryRecord> outcome) {
    pendingEntries.stream()
        .filter(pending -> pending.statementIndex() >= firstStatementIndex)
        .forEach(pending -> storeEntry(pending, outcome));
    pendingEntries.removeIf(pending -> pending.statementIndex() >= firstStatementIndex);
  }

  private void storeEntry(PendingEntry pending, UnaryOperator<QueryRecord> outcome) {
    HistoryEntry entry = pending.entry();
    log.storeEntry(
        pending.roleId(),
        entry.query(),
        new HistoryEntry(outcome.apply(entry.query()), entry.planningMs(), entry.work()));
  }
}
