package dev.cohash.console;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.pgwire.WriteListener;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Records the outcome of each statement of a request that wrote. */
final class WriteTracker implements WriteListener {
  enum Status {
    @JsonProperty("committed")
    COMMITTED,
    @JsonProperty("rolled_back")
    ROLLED_BACK,
    @JsonProperty("unknown")
    UNKNOWN
  }

  /** The number of statements with each status. */
  record Counts(int committed, int rolledBack, int unknown) {
    boolean mayHaveCommitted() {
      return committed + unknown > 0;
    }
  }

  private final Map<Integer, Status> statusesByIndex = new HashMap<>();
  private final NavigableSet<Integer> pendingIndexes = new TreeSet<>();
  private int statementIndex;
  private boolean isCommitting;
  private @Nullable String committingBatchId;
  private @Nullable String unresolvedBatchId;
  private @Nullable String requiredBatchId;

  /** Refuses the request's first commit unless it has {@code batchId}, if that is not null. */
  void requireBatchId(@Nullable String batchId) {
    requiredBatchId = batchId;
  }

  void beginStatement(int index) {
    statementIndex = index;
  }

  @Override
  public void recordWrite() {
    pendingIndexes.add(statementIndex);
  }

  @Override
  public void recordNontransactionalWrite() {
    statusesByIndex.put(statementIndex, Status.COMMITTED);
  }

  @Override
  public void beginCommit(@Nullable String batchId) {
    if (requiredBatchId != null && !requiredBatchId.equals(batchId)) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "an earlier copy of the request had the batch id \"%s\"".formatted(requiredBatchId));
    }
    isCommitting = true;
    committingBatchId = batchId;
  }

  @Override
  public void recordCommit() {
    requiredBatchId = null;
    resolveWrites(pendingIndexes, Status.COMMITTED);
  }

  @Override
  public void recordTransactionEnd() {
    isCommitting = false;
    resolveWrites(pendingIndexes, Status.ROLLED_BACK);
  }

  @Override
  public Runnable recordSavepoint() {
    int savepointIndex = statementIndex;
    return () -> resolveWrites(pendingIndexes.tailSet(savepointIndex), Status.ROLLED_BACK);
  }

  /** A commit, or else the running statement itself, has failed but may have taken effect. */
  void recordUnknownOutcome() {
    if (isCommitting) {
      unresolvedBatchId = countWrites().mayHaveCommitted() ? null : committingBatchId;
      resolveWrites(pendingIndexes, Status.UNKNOWN);
    } else if (!pendingIndexes.contains(statementIndex)) {
      statusesByIndex.putIfAbsent(statementIndex, Status.UNKNOWN);
    }
  }

  /**
   * Returns the batch id that covers everything that may have committed, if its outcome is unknown.
   */
  @Nullable String getUnresolvedBatchId() {
    return unresolvedBatchId;
  }

  /** Returns null for a statement that did not write. */
  @Nullable Status getStatus(int index) {
    return statusesByIndex.get(index);
  }

  Counts countWrites() {
    return new Counts(
        Collections.frequency(statusesByIndex.values(), Status.COMMITTED),
        Collections.frequency(statusesByIndex.values(), Status.ROLLED_BACK),
        Collections.frequency(statusesByIndex.values(), Status.UNKNOWN));
  }

  private void resolveWrites(Set<Integer> indexes, Status status) {
    indexes.forEach(index -> statusesByIndex.put(index, status));
    indexes.clear();
  }
}
