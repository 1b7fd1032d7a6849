package dev.cohash.coordinator.session;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.load.LoadBatch;
import dev.cohash.load.LoadResult;
import dev.cohash.pgwire.ClientSession.TransactionStatus;
import dev.cohash.pgwire.Notice;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The transaction state of a session. A transaction is at most one load batch; it holds nothing
 * until it writes. While the status is IDLE, work belongs to an implicit transaction.
 */
final class Transaction {
  private final SessionSettings settings;
  private final Supplier<LoadBatch> batchFactory;
  private final BiFunction<LoadBatch, @Nullable String, LoadResult> committer;
  private final Consumer<Notice> noticeListener;
  private TransactionStatus status = TransactionStatus.IDLE;
  private @Nullable Instant startTime;
  private @Nullable LoadBatch batch;
  private boolean changedCatalog;

  Transaction(
      SessionSettings settings,
      Supplier<LoadBatch> batchFactory,
      BiFunction<LoadBatch, @Nullable String, LoadResult> committer,
      Consumer<Notice> noticeListener) {
    this.settings = settings;
    this.batchFactory = batchFactory;
    this.committer = committer;
    this.noticeListener = noticeListener;
  }

  TransactionStatus getStatus() {
    return status;
  }

  Instant getStartTime() {
    if (startTime == null) {
      startTime = Instant.now().truncatedTo(ChronoUnit.MICROS);
    }
    return startTime;
  }

  void checkNotFailed() {
    if (status == TransactionStatus.FAILED) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  void checkWritable(String commandName) {
    if (settings.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s in a read-only transaction".formatted(commandName));
    }
  }

  LoadBatch getBatch() {
    if (batch == null) {
      batch = batchFactory.get();
    }
    return batch;
  }

  void recordCatalogChange() {
    changedCatalog = true;
  }

  void beginExplicitly() {
    if (status != TransactionStatus.IDLE) {
      sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    status = TransactionStatus.IN_TRANSACTION;
  }

  /** Executes COMMIT or ROLLBACK, and returns its command tag. */
  String endExplicitly(boolean commit) {
    if (status == TransactionStatus.IDLE) {
      sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    boolean commits = commit && status != TransactionStatus.FAILED;
    status = TransactionStatus.IDLE;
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
    String batchId = settings.getBatchId();
    if (batch != null && settings.isCheckOnly()) {
      batch.checkKeys();
      sendWarning(
          SqlState.WARNING,
          "the batch is valid, and was discarded because cohash.check_only is on");
    } else if (batch != null && (batchId != null || !batch.isEmpty())) {
      LoadResult result = committer.apply(batch, batchId);
      if (result.repeated()) {
        noticeListener.accept(
            Notice.createNotice(
                "batch \"%s\" was already committed at load version %d; nothing changed"
                    .formatted(batchId, result.loadVersion())));
      }
    }
    releaseResources(true);
  }

  /** Discards the work so far. An explicit transaction then accepts only its end. */
  void abortWork() {
    if (changedCatalog) {
      sendWarning(SqlState.WARNING, "schema changes take effect at once and were not rolled back");
    }
    if (status == TransactionStatus.IN_TRANSACTION) {
      status = TransactionStatus.FAILED;
    }
    releaseResources(false);
  }

  void releaseResources(boolean committed) {
    settings.endTransaction(committed);
    startTime = null;
    changedCatalog = false;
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
