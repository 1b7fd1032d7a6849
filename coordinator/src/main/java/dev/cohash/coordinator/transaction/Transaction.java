package dev.cohash.coordinator.transaction;

import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.memory.SessionMemory;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.coordinator.history.FileRequest;
import dev.cohash.coordinator.history.HistoryCheck;
import dev.cohash.coordinator.monitoring.Monitoring;
import dev.cohash.coordinator.query.ScannedTables;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.load.CommitRequest;
import dev.cohash.load.LoadBatch;
import dev.cohash.load.LoadResult;
import dev.cohash.load.LoadService;
import dev.cohash.load.digest.BatchDigest;
import dev.cohash.load.digest.FirstAttempt;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.pgwire.ClientSession.TransactionStatus;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.WriteListener;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.sql.syntax.ParsedStatement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The transaction state of a session. Its rows and schema changes commit in one log entry; it holds
 * nothing until it writes. While the status is IDLE, work belongs to an implicit transaction.
 */
public final class Transaction {
  private static final long BASE_SAVEPOINT_BYTES = 512;
  private static final int MAX_SAVEPOINT_COUNT = 1_000;

  /** Larger schema changes commit as a batch, which is uploaded in chunks. */
  private static final int MAX_SCHEMA_ENTRY_BYTES = 1 << 20;

  private final List<Savepoint> savepoints = new ArrayList<>();
  private final SessionMemory memory;

  /** The most that the savepoints of this transaction have retained, which stays reserved. */
  private long savepointBytes;

  /** Likewise for the values of {@code cohash.batch_files}, which may be long. */
  private long fileListBytes;

  private final SessionSettings settings;
  private final TemporaryTables temporaryTables;
  private final SchemaChanges schemaChanges;
  private final BatchAttempt attempt;
  private final MetadataService metadata;
  private final LoadService loader;
  private final Monitoring monitoring;
  private final Role loginRole;
  private final BooleanSupplier isCancelled;
  private final Consumer<Notice> noticeListener;
  private final WriteListener writeListener;
  private TransactionStatus status = TransactionStatus.IDLE;
  private @Nullable Instant startTime;
  private @Nullable LoadBatch batch;

  /** Changes whenever the uncommitted writes may. */
  private long writeRevision;

  /** The current role of the last write of anything but temporary tables, if there was one. */
  private @Nullable Role writerRole;

  /** The load version that the running write statement reads, if there is one. */
  private @Nullable Long activeWriteVersion;

  /** Whether the last write statement has read a table. */
  private boolean hasWriteReadTables;

  /** The tables that the transaction's queries have read, and the latest version of those reads. */
  private final Set<Integer> readTableIds = new HashSet<>();

  private long lastReadVersion;

  /** See {@link SchemaChanges#createCommit}. */
  private boolean hasObservedState;

  /** Whether a read-only transaction must stay so, as it has run a query or set a savepoint. */
  private boolean isAccessModeFixed;

  /**
   * Why the writes are lost, although the client may believe that a savepoint has kept them. Its
   * COMMIT is then an error, since drivers do not check the command tag.
   */
  private @Nullable SqlException savepointFailure;

  /** {@code writeRevision} is null if the savepoint precedes every write of rows. */
  private record Savepoint(
      String name, Runnable restoreState, @Nullable Long writeRevision, long byteCount) {}

  public Transaction(
      MetadataService metadata,
      LoadService loader,
      Monitoring monitoring,
      Role loginRole,
      SessionSettings settings,
      TemporaryTables temporaryTables,
      SessionMemory memory,
      BooleanSupplier isCancelled,
      Consumer<Notice> noticeListener,
      WriteListener writeListener) {
    this.metadata = metadata;
    this.loader = loader;
    this.monitoring = monitoring;
    this.loginRole = loginRole;
    this.settings = settings;
    this.temporaryTables = temporaryTables;
    this.memory = memory;
    this.isCancelled = isCancelled;
    this.noticeListener = noticeListener;
    this.writeListener = writeListener;
    schemaChanges = new SchemaChanges(metadata);
    attempt = new BatchAttempt(metadata, settings, temporaryTables, noticeListener);
  }

  public TransactionStatus getStatus() {
    return status;
  }

  public int getSavepointCount() {
    return savepoints.size();
  }

  public Instant getStartTime() {
    if (startTime == null) {
      startTime = Instant.now().truncatedTo(ChronoUnit.MICROS);
    }
    return startTime;
  }

  /** Returns the {@code now()} of a write, which in a resend is that of the first attempt. */
  public Instant getWriteTime() {
    return attempt
        .findFirstAttempt()
        .flatMap(BatchDigest::parseDigest)
        .map(BatchDigest::startTime)
        .orElse(getStartTime());
  }

  /** Runs a write statement that reads {@code loadVersion}. */
  <T> T runWrite(long loadVersion, Supplier<T> statement) {
    activeWriteVersion = loadVersion;
    hasWriteReadTables = false;
    try {
      return statement.get();
    } finally {
      activeWriteVersion = null;
    }
  }

  boolean hasWriteReadTables() {
    return hasWriteReadTables;
  }

  public BatchAttempt getAttempt() {
    return attempt;
  }

  /** Called before each statement that reads or writes. */
  public void fixAccessMode() {
    isAccessModeFixed = true;
    detachAccessMode();
  }

  /** A later change of default_transaction_read_only applies only to later transactions. */
  private void detachAccessMode() {
    settings.setValue(
        Setting.TRANSACTION_READ_ONLY, settings.getValue(Setting.TRANSACTION_READ_ONLY), true);
  }

  /** Called after a statement that has made a read-only transaction writable. */
  public void checkAccessModeNotFixed() {
    if (isAccessModeFixed) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "transaction read-write mode must be set before any query or savepoint");
    }
  }

  /** Records a write, whose {@code requirements} {@code role} must still satisfy at the commit. */
  public void requireAccess(Role role, List<Requirement> requirements) {
    writeListener.recordWrite();
    addRequirements(role, requirements);
  }

  private void addRequirements(Role role, List<Requirement> requirements) {
    writerRole = role;
    schemaChanges.addRequirement(loginRole.id(), new Requirement.MemberOf(role.id()));
    requirements.forEach(requirement -> schemaChanges.addRequirement(role.id(), requirement));
  }

  public void checkNotFailed() {
    status.checkNotFailed();
  }

  public void checkWritable(String commandName) {
    if (settings.isReadOnly()) {
      throw new SqlException(
          SqlState.READ_ONLY_SQL_TRANSACTION,
          "cannot execute %s in a read-only transaction".formatted(commandName));
    }
  }

  /** Refuses a statement that a rollback could not undo, and that sees only committed writes. */
  public void checkNoBlock(String commandName) {
    if (status != TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "%s cannot run inside a transaction block".formatted(commandName));
    }
    if (writerRole != null) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "%s cannot run after uncommitted writes of the same message or pipeline"
              .formatted(commandName),
          "Put COMMIT before it, or send it on its own.");
    }
  }

  public void checkInBlock(String commandName) {
    if (status == TransactionStatus.IDLE) {
      throw new SqlException(
          SqlState.NO_ACTIVE_SQL_TRANSACTION,
          "%s can only be used in transaction blocks".formatted(commandName));
    }
  }

  public LoadBatch getBatch() {
    if (batch == null) {
      LoadBatch openedBatch = loader.openBatch(loginRole.name(), isCancelled);
      batch = openedBatch;
      openedBatch.setCatalogOverlay(schemaChanges.getOverlay());
      attempt
          .findFirstAttempt()
          .map(first -> new FirstAttempt(first, getStartTime(), settings.getTimeZone()))
          .ifPresent(openedBatch::setFirstAttempt);
    }
    return batch;
  }

  long getDigestedStatementCount() {
    return batch == null ? 0 : batch.getStatementOrder().getStatementCount();
  }

  /** Adds a write statement to the digests that need no catalog. Precedes its execution. */
  void recordStatement(
      ParsedStatement parsed, List<@Nullable Object> parameters, StatementScope scope) {
    if (batch != null && SchemaDigest.affectsLaterWrites(parsed.command())) {
      batch.getStatementOrder().recordAlteration();
    }
    attempt.addStatement(
        parsed, parameters, batch == null ? 0 : batch.getStatementOrder().getSegmentIndex(), scope);
  }

  /** Returns {@code query} as it reads the tables after the transaction's writes. */
  public QueryPlan applyWrites(QueryPlan query, Catalog catalog, long latestVersion) {
    hasObservedState |= query.readsUserTable();
    Set<Integer> tableIds = ScannedTables.listTableIds(query.root());
    schemaChanges.recordRead(tableIds, catalog, latestVersion);
    requireDurability(tableIds, latestVersion);
    if (activeWriteVersion != null && query.readsUserTable()) {
      hasWriteReadTables = true;
      for (int tableId : tableIds) {
        schemaChanges.recordCopy(tableId, activeWriteVersion);
      }
    } else if (!schemaChanges.getOverlay().getChanges().isEmpty()) {
      tableIds.forEach(schemaChanges::recordQuery);
    }
    return batch == null ? query : batch.applyWrites(query, catalog);
  }

  /** Returns {@code state} with the staged writes that a statement on {@code tableIds} must see. */
  public ClusterState applyStagedWrites(Supplier<Set<Integer>> tableIds, ClusterState state) {
    if (batch == null || batch.isEmpty()) {
      return state;
    }
    try {
      return state.replaceManifest(batch.applySteps(tableIds.get(), state.manifest()));
    } catch (SqlException e) {
      if (settings.getPinnedLoadVersion().isEmpty()
          || (e.getSqlState() != SqlState.UNIQUE_VIOLATION
              && e.getSqlState() != SqlState.FOREIGN_KEY_VIOLATION)) {
        throw e;
      }
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "the writes of the transaction cannot be read at the pinned load version %d: %s"
              .formatted(state.getLoadVersion(), e.getMessage()),
          "Use RESET cohash.load_version, or commit the writes first.",
          e);
    }
  }

  /** Makes the commit wait until the tables' rows at {@code loadVersion} are on two nodes. */
  public void requireDurability(Set<Integer> tableIds, long loadVersion) {
    readTableIds.addAll(tableIds);
    lastReadVersion = Math.max(lastReadVersion, loadVersion);
  }

  /** Returns the batch for a statement that writes rows of {@code target}. */
  public LoadBatch getBatchFor(Table target, ConflictAction onConflict) {
    if (onConflict == ConflictAction.REPLACE) {
      schemaChanges.checkNotReloaded(target);
      retainConcurrentWrites(target);
    } else {
      schemaChanges.checkTarget(target);
    }
    return getBatch();
  }

  /** Applies {@link SchemaChanges#checkRemoval} to each table that a DELETE reaches. */
  public void checkDeletion(Table target, Catalog catalog) {
    schemaChanges.checkRemoval(target);
    retainConcurrentWrites(target);
    for (Table child : catalog.tables()) {
      if (child.foreignKeys().stream()
          .anyMatch(key -> key.referencedTableId() == target.id() && child.cascadesDeletes(key))) {
        checkDeletion(child, catalog);
      }
    }
  }

  private void retainConcurrentWrites(Table target) {
    getBatch().retainConcurrentWrites(target, Objects.requireNonNull(activeWriteVersion));
  }

  /** Returns {@code committed} with the transaction's schema changes. */
  public ClusterState applySchemaChanges(ClusterState committed) {
    try {
      return schemaChanges.applyChanges(committed);
    } catch (SqlException e) {
      if (attempt.findFirstAttempt().isEmpty()) {
        throw e;
      }
      // Another attempt has committed since, so the rest runs as a resend.
      schemaChanges.discardOverlay();
      attempt.requireSameSchema();
      if (batch != null) {
        batch.setCatalogOverlay(schemaChanges.getOverlay());
      }
      return committed;
    }
  }

  /** Returns the notices of {@code change}, which was bound against {@code state}. */
  public List<String> changeCatalog(CatalogChange change, ClusterState state) {
    return schemaChanges.addChange(change, state, batch);
  }

  /** Returns the table that the last {@link #changeCatalog} created, with its reserved id. */
  public Table getCreatedTable() {
    return ((CatalogChange.CreateReservedTable) getLastChange()).table();
  }

  public CatalogChange getLastChange() {
    return schemaChanges.getOverlay().getChanges().getLast();
  }

  public void truncateTables(List<Table> tables, long readVersion) {
    schemaChanges.recordRemovals(tables, readVersion);
    // A truncation has no delta for a partition that an earlier batch has emptied.
    requireDurability(tables.stream().map(Table::id).collect(Collectors.toSet()), readVersion);
    getBatch().checkDiscardedRows(tables, true);
    tables.forEach(getBatch()::truncateTable);
  }

  public void beginExplicitly() {
    if (status != TransactionStatus.IDLE) {
      sendWarning(SqlState.ACTIVE_SQL_TRANSACTION, "there is already a transaction in progress");
    }
    status = TransactionStatus.IN_TRANSACTION;
    hasObservedState = true;
    detachAccessMode();
  }

  /** Called before a statement that may write. */
  public void recordWrite() {
    writeRevision++;
  }

  private boolean hasCurrentWrites(Savepoint savepoint) {
    return Objects.equals(savepoint.writeRevision(), writeRevision);
  }

  public void createSavepoint(String name) {
    checkInBlock("SAVEPOINT");
    long byteCount =
        BASE_SAVEPOINT_BYTES
            + Character.BYTES * (name.length() + settings.countTransactionCharacters());
    try {
      reserveSavepoint(byteCount);
    } catch (SqlException e) {
      savepointFailure = e;
      // A driver would roll back to the previous one, and so undo a statement that succeeded.
      savepoints.clear();
      throw e;
    }
    fixAccessMode();
    Instant savedStartTime = getStartTime();
    Role savedWriter = writerRole;
    Runnable restoreAttempt = attempt.saveState();
    List<Runnable> restorations =
        List.of(
            settings.saveTransactionValues(),
            schemaChanges.saveChanges(),
            writeListener.recordSavepoint());
    savepoints.add(
        new Savepoint(
            name,
            () -> {
              startTime = savedStartTime;
              writerRole = savedWriter;
              restorations.forEach(Runnable::run);
              // A resend may skip a statement that failed here, and then does not roll it back.
              if (status != TransactionStatus.FAILED) {
                restoreAttempt.run();
              }
            },
            batch != null || temporaryTables.isChanged() ? writeRevision : null,
            byteCount));
  }

  /**
   * Reserves the text of a setting that lists files, and its decoded form, until the transaction
   * ends.
   */
  public void reserveFileList(int charCount) {
    long byteCount = 2L * Character.BYTES * charCount;
    if (byteCount > fileListBytes) {
      memory.reserveBytes(byteCount - fileListBytes);
      fileListBytes = byteCount;
    }
  }

  private void reserveSavepoint(long byteCount) {
    if (savepoints.size() == MAX_SAVEPOINT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can have at most %d savepoints".formatted(MAX_SAVEPOINT_COUNT));
    }
    long totalBytes = byteCount + savepoints.stream().mapToLong(Savepoint::byteCount).sum();
    if (totalBytes > savepointBytes) {
      memory.reserveBytes(totalBytes - savepointBytes);
      savepointBytes = totalBytes;
    }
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

  public void releaseSavepoint(String name) {
    checkInBlock("RELEASE SAVEPOINT");
    Savepoint _ = removeSavepoints(name);
  }

  /**
   * Discards all written rows or none, since a batch cannot be undone in part. A resend stores
   * none.
   */
  public void rollBackToSavepoint(String name) {
    checkInBlock("ROLLBACK TO SAVEPOINT");
    Savepoint savepoint = removeSavepoints(name);
    savepoints.add(savepoint);
    if (savepoint.writeRevision() == null) {
      discardRows();
    } else if (!hasCurrentWrites(savepoint) && !attempt.checkResend()) {
      savepointFailure =
          new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "ROLLBACK TO a savepoint between two writes is not supported",
              "A transaction is one load batch, which commits or fails as a whole. Use ROLLBACK.");
      throw savepointFailure;
    }
    savepoint.restoreState().run();
    status = TransactionStatus.IN_TRANSACTION;
    savepointFailure = null;
  }

  /** Executes COMMIT or ROLLBACK, and returns its command tag. */
  public String endExplicitly(boolean commit) {
    if (status == TransactionStatus.IDLE) {
      sendWarning(SqlState.NO_ACTIVE_SQL_TRANSACTION, "there is no transaction in progress");
    }
    boolean commits = commit && status != TransactionStatus.FAILED;
    SqlException failure = savepointFailure;
    status = TransactionStatus.IDLE;
    savepoints.clear();
    savepointFailure = null;
    if (commits) {
      commitImplicitly();
    } else {
      abortWork();
    }
    if (commit && failure != null) {
      throw new SqlException(
          SqlState.IN_FAILED_SQL_TRANSACTION,
          "the transaction was rolled back, and nothing was stored: " + failure.getMessage(),
          "Repeat the transaction without the statement that failed.");
    }
    return commits ? "COMMIT" : "ROLLBACK";
  }

  public void commitImplicitly() {
    if (status != TransactionStatus.IDLE) {
      return;
    }
    if (writerRole != null) {
      if (settings.getBatchId() != null) {
        // The commit takes the id and a load version.
        addRequirements(writerRole, List.of(new Requirement.AnyWrite()));
      }
      commitWrites(createHistoryCheck(writerRole));
    }
    releaseResources(true);
  }

  private @Nullable HistoryCheck createHistoryCheck(Role role) {
    FileRequest request = settings.getBatchFiles();
    if (request == null) {
      return null;
    }
    Catalog catalog = applySchemaChanges(metadata.getLastKnownState()).catalog();
    HistoryCheck check = new HistoryCheck(metadata, role, request, catalog);
    addRequirements(role, check.listRequirements());
    return check;
  }

  private void commitWrites(@Nullable HistoryCheck history) {
    String batchId = settings.getBatchId();
    writeListener.beginCommit(batchId);
    boolean hasBatch = batchId != null || (batch != null && !batch.isEmpty());
    TransactionChanges changes = schemaChanges.createCommit(hasObservedState, hasBatch);
    CommitRequest request =
        new CommitRequest(
            batchId,
            batchId == null ? "" : attempt.formatRequestDigest(),
            attempt.getSchemaDigest().formatDigest(),
            attempt.getSessionHashes(),
            attempt.getSchemaDigest().isRequired() || !changes.catalogChanges().isEmpty(),
            getStartTime(),
            attempt.checkResend(),
            changes,
            history == null ? null : history.getCommit(),
            history == null ? _ -> {} : history::checkLoads,
            attempt.listChangedStatements());
    if (settings.isCheckOnly() && !request.isResend()) {
      getBatch().checkKeys(request);
      sendWarning(
          SqlState.WARNING,
          "the batch is valid, and was discarded because cohash.check_only is on");
      return;
    }
    boolean storesNothing = !hasBatch && changes.catalogChanges().isEmpty();
    if (!request.isResend() && (storesNothing || !readTableIds.isEmpty())) {
      loader.confirmReadTables(readTableIds, lastReadVersion, isCancelled);
    }
    if (hasBatch || Cbor.encodeValue(changes).length > MAX_SCHEMA_ENTRY_BYTES) {
      commitBatch(request, history);
    } else if (!changes.catalogChanges().isEmpty()) {
      metadata.commitSchemaChanges(changes);
      schemaChanges.recordCommit(changes);
    }
    writeListener.recordCommit();
  }

  private void commitBatch(CommitRequest request, @Nullable HistoryCheck history) {
    LoadResult result = monitoring.getBatchLog().commitBatch(loginRole, getBatch(), request);
    if (result.repeated()) {
      if (history != null) {
        history.checkResend(result.loadVersion(), metadata.getLastKnownState());
      }
      noticeListener.accept(
          Notice.createNotice(
              "batch \"%s\" was already committed at load version %d; nothing changed"
                  .formatted(request.batchId(), result.loadVersion())));
    } else {
      schemaChanges.recordCommit(request.changes());
    }
  }

  /**
   * Discards the work so far, unless a savepoint has it. An explicit transaction then accepts only
   * its end.
   */
  public void abortWork() {
    if (status == TransactionStatus.IN_TRANSACTION) {
      status = TransactionStatus.FAILED;
    }
    if (savepoints.isEmpty()) {
      releaseResources(false);
    } else if (savepoints.stream().noneMatch(this::hasCurrentWrites)) {
      discardRows();
    }
  }

  public void releaseResources(boolean committed) {
    writeListener.recordTransactionEnd();
    settings.endTransaction(committed);
    temporaryTables.endTransaction(committed);
    schemaChanges.endTransaction();
    attempt.endTransaction();
    memory.releaseBytes(savepointBytes + fileListBytes);
    savepointBytes = 0;
    fileListBytes = 0;
    startTime = null;
    writerRole = null;
    hasObservedState = false;
    readTableIds.clear();
    lastReadVersion = 0;
    isAccessModeFixed = false;
    discardRows();
  }

  private void discardRows() {
    temporaryTables.endTransaction(false);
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
