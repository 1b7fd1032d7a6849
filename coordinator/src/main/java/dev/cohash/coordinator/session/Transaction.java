package dev.cohash.coordinator.session;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.load.LoadBatch;
import dev.cohash.load.LoadResult;
import dev.cohash.pgwire.ClientSession.TransactionStatus;
import dev.cohash.pgwire.Notice;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transaction state of a session. A transaction is at most one load batch; it holds nothing
 * until it writes. While the status is IDLE, work belongs to an implicit transaction.
 */
final class Transaction {
  private static final int MAX_SAVEPOINT_COUNT = 1_000;

  private final List<Savepoint> savepoints = new ArrayList<>();
  private final SessionSettings settings;
  private final TemporaryTables temporaryTables;
  private final SchemaChanges schemaChanges;
  private final Supplier<LoadBatch> batchFactory;
  private final BiFunction<LoadBatch, @Nullable String, LoadResult> committer;
  private final Consumer<Notice> noticeListener;
  private TransactionStatus status = TransactionStatus.IDLE;
  private @Nullable Instant startTime;
  private @Nullable LoadBatch batch;

  /** Changes whenever the uncommitted writes may. */
  private long writeRevision;

  /** {@code writeRevision} is null if the savepoint precedes every write. */
  private record Savepoint(
      String name, Instant startTime, Runnable restoreSettings, @Nullable Long writeRevision) {}

  Transaction(
      SessionSettings settings,
      TemporaryTables temporaryTables,
      SchemaChanges schemaChanges,
      Supplier<LoadBatch> batchFactory,
      BiFunction<LoadBatch, @Nullable String, LoadResult> committer,
      Consumer<Notice> noticeListener) {
    this.settings = settings;
    this.temporaryTables = temporaryTables;
    this.schemaChanges = schemaChanges;
    this.batchFactory = batchFactory;
    this.committer = committer;
    this.noticeListener = noticeListener;
  }

  TransactionStatus getStatus() {
    return status;
  }

  int getSavepointCount() {
    return savepoints.size();
  }

  Instant getStartTime() {
    if (startTime == null) {
      startTime = Instant.now().truncatedTo(ChronoUnit.MICROS);
    }
    return startTime;
  }

  void checkNotFailed() {
    status.checkNotFailed();
  }

  void checkWritable(String commandName) {
    if (settings.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s in a read-only transaction".formatted(commandName));
    }
  }

  /** Refuses a statement that a rollback could not undo. */
  void checkNoBlock(String commandName) {
    if (status != TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "%s cannot run inside a transaction block".formatted(commandName));
    }
  }

  void checkInBlock(String commandName) {
    if (status == TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "%s can only be used in transaction blocks".formatted(commandName));
    }
  }

  LoadBatch getBatch() {
    if (batch == null) {
      batch = batchFactory.get();
    }
    return batch;
  }

  /** Returns {@code query} as it reads the tables after the transaction's writes. */
  QueryPlan applyWrites(QueryPlan query, Catalog catalog) {
    return batch == null ? query : batch.applyWrites(query, catalog);
  }

  SchemaChanges getSchemaChanges() {
    return schemaChanges;
  }

  void beginExplicitly() {
    if (status != TransactionStatus.IDLE) {
      sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    status = TransactionStatus.IN_TRANSACTION;
  }

  /** Called before a statement that may write. */
  void recordWrite() {
    writeRevision++;
  }

  private boolean hasCurrentWrites(Savepoint savepoint) {
    return Objects.equals(savepoint.writeRevision(), writeRevision);
  }

  void createSavepoint(String name) {
    checkInBlock("SAVEPOINT");

    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most %d savepoints".formatted(MAX_SAVEPOINT_COUNT));
    }
    boolean hasWrites =
        batch != null || temporaryTables.isChanged() || schemaChanges.hasDeferredChanges();
    savepoints.add(
        new Savepoint(
            name,
            getStartTime(),
            settings.saveTransactionValues(),
            hasWrites ? writeRevision : null));
  }

  /** Removes the latest savepoint called {@code name} and those after it, and returns it. */
  private Savepoint removeSavepoints(String name) {
    int index = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (index < 0) {
      throw new SqlException(
          SqlState.INVALID_SAVEPOINT_SPECIFICATION,
          "savepoint \"%s\" does not exist".formatted(name));
    }
    Savepoint savepoint = savepoints.get(index);
    savepoints.subList(index, savepoints.size()).clear();
    return savepoint;
  }

  void releaseSavepoint(String name) {
    checkInBlock("RELEASE SAVEPOINT");
    Savepoint _ = removeSavepoints(name);
  }

  /** Discards all writes or none, since a batch cannot be undone in part. */
  void rollBackToSavepoint(String name) {
    checkInBlock("ROLLBACK TO SAVEPOINT");
    Savepoint savepoint = removeSavepoints(name);
    savepoints.add(savepoint);
    if (savepoint.writeRevision() == null) {
      abortWork();
    } else if (!hasCurrentWrites(savepoint)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "ROLLBACK TO a savepoint between two writes is not supported",
          "A transaction is one load batch, which commits or fails as a whole. Use ROLLBACK.");
    }
    status = TransactionStatus.IN_TRANSACTION;
    startTime = savepoint.startTime();
    savepoint.restoreSettings().run();
  }

  /** Executes COMMIT or ROLLBACK, and returns its command tag. */
  String endExplicitly(boolean commit) {
    if (status == TransactionStatus.IDLE) {
      sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    boolean commits = commit && status != TransactionStatus.FAILED;
    status = TransactionStatus.IDLE;
    savepoints.clear();
    if (commits) {
      commitImplicitly();
    } else {
      abortWork();
    }
    return commits ? "COMMIT" : "ROLLBACK";
  }

  void commitImplicitly() {
    if (status != TransactionStatus.IDLE) {
      return;
    }
    if (batch != null && settings.isCheckOnly()) {
      batch.checkKeys();
      sendWarning(
          SqlState.WARNING,
          "the batch is valid, and was discarded because cohash.check_only is on");
    } else {
      schemaChanges.checkChanges();
      commitBatch();
      schemaChanges.commitChanges();
    }
    releaseResources(true);
  }

  private void commitBatch() {
    String batchId = settings.getBatchId();
    if (batch != null && (batchId != null || !batch.isEmpty())) {
      LoadResult result = committer.apply(batch, batchId);
      if (result.repeated()) {
        noticeListener.accept(
            Notice.createNotice(
                "batch \"%s\" was already committed at load version %d; nothing changed"
                    .formatted(batchId, result.loadVersion())));
      }
    }
  }

  /**
   * Discards the work so far, unless a savepoint has it. An explicit transaction then accepts only
   * its end.
   */
  void abortWork() {
    if (savepoints.stream().anyMatch(this::hasCurrentWrites)) {
      status = TransactionStatus.FAILED;
      return;
    }
    if (schemaChanges.hasAppliedChange()) {
      sendWarning(
          SqlState.WARNING,
          "role changes, and new tables, columns and views, took effect at once and were not rolled back");
    }
    if (status == TransactionStatus.IN_TRANSACTION) {
      status = TransactionStatus.FAILED;
    }
    releaseResources(false);
  }

  void releaseResources(boolean committed) {
    settings.endTransaction(committed);
    temporaryTables.endTransaction(committed);
    startTime = null;
    schemaChanges.endTransaction();
    if (batch != null) {
      LoadBatch closedBatch = batch;
      batch = null;
      closedBatch.close();
    }
  }

  private void sendWarning(SqlState sqlState, String message) {
    noticeListener.accept(new Notice(Notice.Severity.WARNING, sqlState, message));
  }
}
