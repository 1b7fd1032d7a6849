package dev.cohash.metadata.state;

import com.google.common.collect.Maps;
import dev.cohash.common.access.Revocation;
import dev.cohash.common.access.RevocationLog;
import dev.cohash.common.access.Revocations;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.CommitResult;
import dev.cohash.metadata.commit.CommittedBatch;
import dev.cohash.metadata.commit.PriorityClaim;
import dev.cohash.metadata.commit.StatementRecord;
import dev.cohash.metadata.commit.TableHistory;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.state.Command.UploadChunk;
import dev.cohash.rpc.RemoteError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state machine: the same commands in the same order give the same state. It reads
 * no clock and no random source. Thread-safe; {@link #getState} and {@link #getManifest} never wait
 * for a command.
 */
public final class MetadataStore {
  static final int MAX_BATCH_ID_LENGTH = 256;

  private volatile RecentManifests recentManifests = new RecentManifests();
  private ReplacedNames replacedNames = new ReplacedNames();
  private final List<StatisticsTracker> statisticsTrackers = new CopyOnWriteArrayList<>();
  private final RevocationLog revocations = new RevocationLog();
  private volatile MetadataState state = MetadataState.INITIAL_STATE;
  private volatile @Nullable CoordinatorSet coordinators;
  private volatile @Nullable Long fingerprint;
  private CommitHistory history =
      new CommitHistory(CommitHistory.Contents.EMPTY, MetadataState.INITIAL_STATE.catalog());

  public MetadataState getState() {
    return state;
  }

  /** Returns the members as of the last applied entry; empty until an entry has named them. */
  public Optional<CoordinatorSet> findCoordinators() {
    return Optional.ofNullable(coordinators);
  }

  /** Returns the {@link StateFingerprint} as of the first {@link Command.RecordFingerprint}. */
  public @Nullable Long findFingerprint() {
    return fingerprint;
  }

  public void setCoordinators(CoordinatorSet coordinators) {
    this.coordinators = coordinators;
  }

  /** Has at least those of every state read so far, since this process loaded its first one. */
  public List<Revocation> listRevocationsAfter(long catalogVersion) {
    return revocations.listRevocationsAfter(catalogVersion);
  }

  /** Returns the manifest of a recent load version, or fails with 22023. */
  public Manifest getManifest(long loadVersion) {
    return recentManifests.getManifest(loadVersion);
  }

  /**
   * Returns how many partitions were incomplete when a recent version ended, or fails with 22023.
   */
  public int countIncompletePartitions(long loadVersion) {
    return recentManifests.countIncompletePartitions(loadVersion);
  }

  public Optional<Manifest> findManifest(long loadVersion) {
    return recentManifests.findManifest(loadVersion);
  }

  /** Makes the versions before {@code loadVersion} unavailable. They hold rows of split keys. */
  public void forgetManifestsBefore(long loadVersion) {
    recentManifests.removeManifestsBefore(loadVersion);
  }

  public synchronized Optional<CommittedBatch> findBatch(String batchId) {
    return history.findBatch(batchId);
  }

  /** Returns the files that a table has loaded after {@code afterVersion}, even if withheld. */
  public synchronized TableHistory getTableHistory(int lineageId, long afterVersion) {
    return history.getLoadHistory().copyTable(lineageId, afterVersion);
  }

  /** Returns the load version before which a batch may have loaded files without a record. */
  public synchronized long getFirstHistoryVersion() {
    return history.getLoadHistory().getFirstVersion();
  }

  /** Returns the load versions of a superset of the ids that directories had before format 6. */
  public synchronized Map<String, Long> listDirectoryIds() {
    return history.listDirectoryIds();
  }

  /** Returns the record of a statement as of the batch with {@code loadVersion}. */
  public synchronized StatementRecord getStatement(long statementHash, long loadVersion) {
    return history.getStatement(statementHash, loadVersion);
  }

  public synchronized Map<String, CommittedBatch> listRecentBatches(int maxCount) {
    long visibleVersion = state.getVisibleVersion();
    return Maps.filterValues(
        history.listRecentBatches(maxCount), batch -> batch.loadVersion() <= visibleVersion);
  }

  /** Covers all keys if the writes after {@code afterVersion} are no longer recorded. */
  public synchronized List<TableWrite> listWrites(
      int tableId, long afterVersion, long lastVersion) {
    if (history.hasEvictedWritesAfter(afterVersion)
        && state.transactions().lastWriteVersions().getOrDefault(tableId, 0L) <= afterVersion) {
      return List.of();
    }
    return history
        .findWrites(tableId, afterVersion, lastVersion)
        .orElseGet(() -> List.of(new TableWrite(tableId, KeyRanges.ALL, true)));
  }

  /** Returns the last catalog while the recent {@code loadVersion} was the latest version. */
  public Catalog getLastCatalog(long loadVersion) {
    return recentManifests.getLastCatalog(loadVersion);
  }

  /**
   * Returns the names whose table, or one of its columns, was replaced since {@code loadVersion}.
   */
  public synchronized Set<RelationName> listReplacedNames(long loadVersion) {
    return replacedNames.listTableNames(loadVersion, state.catalog());
  }

  /**
   * Lets {@link #listWrites} tell the keys written to a table after {@code afterVersion} from other
   * keys, however many batches follow, until the result is run or a snapshot is loaded.
   */
  public synchronized Runnable retainWrites(int tableId, long afterVersion) {
    Runnable release = history.retainWrites(tableId, afterVersion);
    return () -> {
      synchronized (this) {
        release.run();
      }
    };
  }

  /** Runs {@code action} with a tracker of the batches that commit from now on. */
  public void trackStatistics(Consumer<StatisticsTracker> action) {
    StatisticsTracker tracker;
    synchronized (this) {
      tracker = new StatisticsTracker(state.manifest());
      statisticsTrackers.add(tracker);
    }
    try {
      action.accept(tracker);
    } finally {
      statisticsTrackers.remove(tracker);
    }
  }

  public synchronized boolean hasEvictedWritesAfter(long loadVersion) {
    return history.hasEvictedWritesAfter(loadVersion);
  }

  /** Returns ranges that cover each primary key that a batch has written to a table. */
  public synchronized KeyRanges getWrittenKeys(int tableId) {
    return history.getWrittenKeys(tableId);
  }

  /** Applies {@code command}. An invalid one is rejected, and leaves the state as it was. */
  public CommandResult applyCommand(Command command) {
    return applyCommand(command, null, StateLimits.LOCAL, StorageFormat.VERSION);
  }

  /**
   * Also records {@code commandId}, if any, in the history, even if the command is rejected.
   *
   * @param formatVersion selects the rules of the release that decided the command, so that a
   *     replay has the same outcome
   */
  public synchronized CommandResult applyCommand(
      Command command,
      LogHistory.@Nullable CommandId commandId,
      StateLimits limits,
      int formatVersion) {
    MetadataState nextState = state;
    CommandResult result;
    try {
      StateEditor editor = new StateEditor(state, formatVersion);
      result = executeCommand(command, editor, limits);
      nextState = editor.buildState();
      if (nextState.catalogVersion() != state.catalogVersion()) {
        history
            .getLoadHistory()
            .recordCatalogChange(state.catalog(), nextState.catalog(), nextState.getLoadVersion());
      }
    } catch (RuntimeException exception) {
      result = new CommandResult.Rejected(RemoteError.fromThrowable(exception));
    }
    publishState(commandId == null ? nextState : nextState.recordCommand(commandId, state));
    return result;
  }

  public synchronized void writeSnapshot(Path file) throws IOException {
    MetadataSnapshot.createSnapshot(
            state, history.getContents(), replacedNames, coordinators, fingerprint)
        .writeFile(file);
  }

  /** Writes the contents that a store had at some time. */
  public interface SnapshotWriter {
    void writeFile(Path file) throws IOException;
  }

  /** Returns a writer that needs no lock. It shares the state, and has a copy of the history. */
  public synchronized SnapshotWriter captureSnapshot() {
    CommitHistory copy = new CommitHistory(history.getContents(), state.catalog());
    return MetadataSnapshot.createSnapshot(
            state, copy.getContents(), replacedNames, coordinators, fingerprint)
        ::writeFile;
  }

  /** A state, and its encoding with the batch ids, for {@link Command.RestoreBackup}. */
  public record EncodedSnapshot(MetadataState state, byte[] bytes) {}

  public synchronized EncodedSnapshot encodeSnapshot() {
    return new EncodedSnapshot(
        state,
        Cbor.encodeValue(
            MetadataSnapshot.createSnapshot(
                state, history.getContents(), replacedNames, null, null)));
  }

  /**
   * Returns whether the catalog and rows are those of another cluster's encoded snapshot. Roles may
   * differ only if the restored backup had its roles, since others may come from that backup.
   */
  public boolean hasRestoredContent(byte[] encodedSnapshot, String indexFile) {
    MetadataState current = state;
    MetadataState backup = Cbor.decodeValue(encodedSnapshot, MetadataSnapshot.class).restoreState();
    return current.getClusterId() != backup.getClusterId()
        && current.getLoadVersion() == backup.getLoadVersion()
        && CatalogRestores.isRestored(current.catalog(), backup.catalog())
        && (Objects.equals(current.restoredRolesHash(), CatalogRestores.hashRoles(backup.catalog()))
            || indexFile.equals(current.restoreSource())
            || current.catalog().roles().equals(backup.catalog().roles()))
        && listContentIds(current).equals(listContentIds(backup));
  }

  private static List<Long> listContentIds(MetadataState state) {
    return Stream.concat(
            Stream.of(state.manifest().replicated()), state.manifest().partitions().stream())
        .map(PartitionEntry::contentId)
        .toList();
  }

  /** Returns the load version of the backup that {@code restore} would restore, or else 0. */
  public synchronized long readBackupVersion(Command.RestoreBackup restore) {
    return isOpen(restore.lastChunk().stagingId())
        ? decodeBackup(restore.lastChunk()).state().getLoadVersion()
        : 0;
  }

  public synchronized void loadSnapshot(Path file) throws IOException {
    MetadataSnapshot snapshot = MetadataSnapshot.readFile(file);
    history = new CommitHistory(snapshot.history(), snapshot.state().catalog());
    publishState(snapshot.restoreState());
    coordinators = snapshot.coordinators();
    fingerprint = snapshot.fingerprint();
    if (snapshot.replacedNames() != null) {
      snapshot.replacedNames().forEach(name -> replacedNames.addName(name, state.getLoadVersion()));
    }
  }

  /** Takes over all but the coordinators from {@code source}, which must not be used afterward. */
  public synchronized void replaceContents(MetadataStore source) {
    recentManifests = source.recentManifests;
    replacedNames = source.replacedNames;
    history = source.history;
    state = source.state;
  }

  private void publishState(MetadataState nextState) {
    recentManifests.addManifest(
        nextState.manifest(), nextState.catalog(), nextState.countIncompletePartitions());
    replacedNames.recordChange(state.catalog(), nextState.catalog(), state.getLoadVersion());
    if (nextState.catalogVersion() != state.catalogVersion()) {
      revocations.addRevocations(
          Revocations.findRevocations(
              state.catalog(), nextState.catalog(), nextState.catalogVersion()));
    }
    state = nextState;
  }

  private CommandResult executeCommand(Command command, StateEditor editor, StateLimits limits) {
    switch (command) {
      case Command.CreateCluster create -> editor.createCluster(create);
      case Command.RecordFingerprint() -> {
        if (fingerprint == null) {
          fingerprint = StateFingerprint.computeFingerprint(state);
        }
      }
      case Command.RecordRollback rollback -> editor.recordRollback(rollback);
      case Command.RegisterNode register ->
          editor.registerNode(register.node(), register.processId());
      case Command.DecommissionNode(int nodeId) -> editor.decommissionNode(nodeId);
      case Command.RemoveNode(int nodeId) -> editor.removeNode(nodeId);
      case Command.ChangeWitnesses change -> editor.changeWitnesses(change);
      case Command.ChangePlacement change -> editor.changePlacement(change);
      case Command.ReleaseDeltas release -> editor.releaseDeltas(release.loadVersions());
      case Command.ChangeBacklogs change -> editor.changeBacklogs(change);
      case Command.AddHolders addition -> editor.addHolders(addition.holders());
      case Command.RemoveHolder removal -> editor.removeHolder(removal);
      case Command.RefreshFamilies refresh -> editor.refreshFamilies(refresh);
      case Command.PurgeStatistics purge -> editor.purgeStatistics(purge.liveEntries());
      case Command.ReplaceStaleBounds replacement -> editor.replaceStaleBounds(replacement);
      case Command.PurgeKeys() -> {
        editor.purgeSplitRows();
        history.roundKeyRanges();
        history.getLoadHistory().purgeRowSamples();
      }
      case Command.RecordKeyRepair repair -> editor.recordKeyRepair(repair);
      case Command.AcceptLosses accept -> editor.acceptLosses(accept);
      case Command.PublishVersion(long loadVersion) -> editor.publishVersion(loadVersion);
      case Command.ClaimPriority(PriorityClaim claim) -> editor.claimPriority(claim);
      case Command.AbortBatch(long stagingId) -> closeBatch(stagingId, editor);
      case UploadChunk chunk -> {
        if (isOpen(chunk.stagingId())) {
          history.addChunk(chunk);
        }
      }
      case Command.ChangeCatalog(long requestId, CatalogChange change) -> {
        return changeCatalog(requestId, editor, limits, () -> editor.changeCatalog(change));
      }
      case Command.CommitSchemaChanges(long requestId, TransactionChanges changes) -> {
        return changeCatalog(
            requestId,
            editor,
            limits,
            () -> {
              Catalog _ = editor.checkTransaction(changes);
              editor.applySchemaChanges(changes);
              return List.of();
            });
      }
      case Command.SetReplicationFactor(long requestId, int factor) -> {
        return changeCatalog(
            requestId,
            editor,
            limits,
            () -> {
              editor.setReplicationFactor(factor);
              return List.of();
            });
      }
      case Command.ReserveTableId() -> {
        state.checkNoRollback();
        return new CommandResult.TableIdReserved(editor.reserveTableId());
      }
      case Command.ReleaseTableIds(List<Integer> tableIds) -> editor.releaseTableIds(tableIds);
      case Command.BeginStep(int randomBits) -> {
        state.checkNoRollback();
        return new CommandResult.BatchOpened(editor.openStep(randomBits));
      }
      case Command.BeginBatch(int randomBits) -> {
        state.checkNoRollback();
        return new CommandResult.BatchOpened(editor.openBatch(randomBits));
      }
      case Command.RecordCoordinatorChange() -> editor.increaseCatalogVersion();
      case Command.RedirectRestore(String indexFile) -> editor.redirectRestore(indexFile);
      case Command.EndRestore() -> editor.endRestore();
      case Command.RestoreBackup(UploadChunk lastChunk, String indexFile) -> {
        return new CommandResult.CommitDecided(
            isOpen(lastChunk.stagingId())
                ? restoreBackup(lastChunk, indexFile, editor)
                : getOutcome(lastChunk.stagingId()));
      }
      case Command.DiscardPartitions discard -> {
        return new CommandResult.CommitDecided(
            isOpen(discard.stagingId())
                ? decideDiscard(discard, editor)
                : getOutcome(discard.stagingId()));
      }
      case Command.CommitBatch(UploadChunk lastChunk, Boolean isWithheld) -> {
        CommitResult result =
            isOpen(lastChunk.stagingId())
                ? decideCommit(lastChunk, Boolean.TRUE.equals(isWithheld), editor, limits)
                : getOutcome(lastChunk.stagingId());
        return new CommandResult.CommitDecided(result);
      }
    }
    return CommandResult.APPLIED;
  }

  /** Runs {@code change}, which returns its notices, once for each {@code requestId}. */
  private CommandResult changeCatalog(
      long requestId, StateEditor editor, StateLimits limits, Supplier<List<String>> change) {
    Optional<List<String>> earlierNotices = history.findCatalogNotices(requestId);
    if (earlierNotices.isPresent()) {
      return new CommandResult.Applied(earlierNotices.get());
    }
    state.checkNoRollback();
    List<String> notices = change.get();
    limits.checkGrowth(state, editor.buildState(), editor.getFormatVersion());
    history.recordCatalogNotices(requestId, notices);
    return new CommandResult.Applied(notices);
  }

  private CommitResult decideCommit(
      UploadChunk lastChunk, boolean isWithheld, StateEditor editor, StateLimits limits) {
    state.checkNoRollback();
    BatchCommit commit = CommitCodec.decodeCommit(lastChunk, history.joinChunks(lastChunk));
    CommitResult result = findDuplicate(commit.identity()).orElse(null);
    TransactionChanges changes = commit.transaction();
    Catalog catalog =
        result == null && changes != null ? editor.checkTransaction(changes) : state.catalog();
    if (result == null) {
      commit.tableWrites().forEach(write -> checkTableExists(write, catalog));
      if (history.hasConflict(commit, catalog, state)) {
        return new CommitResult.Conflict(state.getLoadVersion());
      }
      if (editor.hasLostCopies(commit)) {
        return new CommitResult.CopiesLost();
      }
      result =
          new CommitResult.Committed(
              changes == null
                  ? editor.appendBatch(commit)
                  : editor.appendTransaction(commit, changes));
      editor.withholdVersion(isWithheld);
      limits.checkGrowth(state, editor.buildState(), editor.getFormatVersion());
      history.checkGrowth(commit, catalog, limits);
      statisticsTrackers.forEach(tracker -> tracker.addCommit(commit));
    }
    closeBatch(commit.stagingId(), editor);
    history.recordOutcome(commit, result, catalog);
    return result;
  }

  private CommitResult restoreBackup(UploadChunk lastChunk, String indexFile, StateEditor editor) {
    state.checkNoRollback();
    MetadataSnapshot backup = decodeBackup(lastChunk);
    editor.restoreBackup(backup.restoreState(), indexFile);
    editor.closeBatch(lastChunk.stagingId());
    CommitResult result = new CommitResult.Committed(backup.state().getLoadVersion());
    history =
        new CommitHistory(
            new CommitHistory.Contents(
                backup.history().batches(),
                Map.of(lastChunk.stagingId(), result),
                Map.of(),
                history.getContents().catalogNotices(),
                List.of(),
                backup.history().writtenKeys(),
                backup.history().statements(),
                backup.history().loadHistory()),
            backup.state().catalog());
    return result;
  }

  private MetadataSnapshot decodeBackup(UploadChunk lastChunk) {
    byte[] bytes = history.joinChunks(lastChunk);
    CommitCodec.checkPayload(lastChunk, bytes);
    return Cbor.decodeValue(bytes, MetadataSnapshot.class);
  }

  /** Conflicts like a deletion from every partitioned table, so concurrent batches check again. */
  private CommitResult decideDiscard(Command.DiscardPartitions command, StateEditor editor) {
    state.checkNoRollback();
    List<TableWrite> writes =
        state.catalog().tables().stream()
            .filter(table -> !table.isReplicated())
            .map(table -> new TableWrite(table.id(), KeyRanges.EMPTY, true))
            .toList();
    BatchCommit commit =
        new BatchCommit(
            command.stagingId(),
            null,
            command.checkedVersion(),
            writes,
            command.deltas(),
            Objects.requireNonNullElse(command.stagedRevision(), Long.MAX_VALUE),
            Map.of());
    if (history.hasConflict(commit, state.catalog(), state)) {
      return new CommitResult.Conflict(state.getLoadVersion());
    }
    if (editor.hasLostCopies(commit)) {
      return new CommitResult.CopiesLost();
    }
    editor.revertPartitions(
        command.deltas(),
        Objects.requireNonNullElse(command.survivors(), Map.of()),
        command.survivorVersions());
    CommitResult result = new CommitResult.Committed(editor.appendBatch(commit));
    closeBatch(commit.stagingId(), editor);
    history.recordOutcome(commit, result, state.catalog());
    return result;
  }

  /**
   * The batch may never have named the table, if a deletion cascades to it, and so can be retried.
   */
  private static void checkTableExists(TableWrite write, Catalog catalog) {
    if (catalog.tables().stream().noneMatch(table -> table.id() == write.tableId())) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the table with id %d was dropped during the load".formatted(write.tableId()),
          "Nothing was loaded. Send the batch again.");
    }
  }

  private Optional<CommitResult> findDuplicate(@Nullable BatchIdentity identity) {
    if (identity == null) {
      return Optional.empty();
    }
    if (identity.batchId().length() > MAX_BATCH_ID_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the batch id has %d characters; the limit is %d"
              .formatted(identity.batchId().length(), MAX_BATCH_ID_LENGTH));
    }
    return history
        .findBatch(identity.batchId())
        .map(
            batch ->
                batch.contentDigest().equals(identity.contentDigest())
                    ? new CommitResult.Duplicate(batch.loadVersion())
                    : new CommitResult.DigestMismatch(batch.loadVersion()));
  }

  private CommitResult getOutcome(long stagingId) {
    Optional<CommitResult> outcome = history.findOutcome(stagingId);
    if (outcome.isPresent()) {
      return outcome.get();
    }
    if (history.coversStagingId(stagingId)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the batch with staging id %d was aborted".formatted(stagingId),
          "Send the batch again.");
    }
    throw new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the outcome of the batch with staging id %d is no longer recorded".formatted(stagingId));
  }

  private void closeBatch(long stagingId, StateEditor editor) {
    editor.closeBatch(stagingId);
    history.discardChunks(stagingId);
  }

  private boolean isOpen(long stagingId) {
    return state.staging().openStagingIds().contains(stagingId);
  }
}
