package dev.cohash.metadata.raft;

import com.google.common.annotations.VisibleForTesting;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.CoordinatorSet;
import dev.cohash.metadata.state.MetadataStore;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adapts a {@link MetadataStore} to Ratis. A log entry is a {@link LogEntry} in CBOR. */
final class RatisStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(RatisStateMachine.class);

  /** Releases up to this format version applied earlier releases' entries under their own rules. */
  private static final int LAST_REDECIDING_FORMAT_VERSION = 4;

  private final SimpleStateMachineStorage storage = new SimpleStateMachineStorage();
  private final RaftDirectory directory;
  private final MetadataStore store;
  private final LongConsumer appliedIndexListener;
  private final AtomicLong bytesSinceSnapshot = new AtomicLong();
  private final AtomicBoolean hasLogFailed = new AtomicBoolean();
  private volatile LifeCycle.State lifeCycleState = LifeCycle.State.RUNNING;
  private int lastFormatVersion = StorageFormat.VERSION;

  /**
   * Until a snapshot has this index, somebody waits for it, so it is not written in the background.
   */
  private final AtomicLong requiredSnapshotIndex = new AtomicLong(RaftLog.INVALID_LOG_INDEX);

  /** Only the thread that applies the entries changes it. */
  private volatile @Nullable BackgroundSnapshot backgroundSnapshot;

  private volatile Executor snapshotExecutor =
      task -> Thread.ofPlatform().name("raft-snapshot").daemon().start(task);

  RatisStateMachine(
      RaftDirectory directory, MetadataStore store, LongConsumer appliedIndexListener) {
    this.directory = directory;
    this.store = store;
    this.appliedIndexListener = appliedIndexListener;
  }

  static byte[] encodeEntry(Command command) {
    return LogEntry.encodeCommand(command);
  }

  RaftDirectory getDirectory() {
    return directory;
  }

  Optional<CoordinatorSet> findAppliedMembers() {
    return store.findCoordinators();
  }

  /** Returns whether {@link #takeSnapshot} would start or install a snapshot that is due. */
  boolean isSnapshotDue() {
    BackgroundSnapshot background = backgroundSnapshot;
    return background == null
        ? bytesSinceSnapshot.get() >= RatisSettings.SNAPSHOT_INTERVAL_BYTES
        : background.hasEnded();
  }

  /** Makes {@link #takeSnapshot} block the application of entries until it covers {@code index}. */
  void requireSnapshot(long index) {
    requiredSnapshotIndex.accumulateAndGet(index, Math::max);
  }

  long getSnapshotIndex() {
    SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
    return snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
  }

  @VisibleForTesting
  void setSnapshotExecutor(Executor executor) {
    snapshotExecutor = executor;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);
    storage.init(raftStorage);
    reinitialize();
  }

  @Override
  public void reinitialize() throws IOException {
    discardBackgroundSnapshot();
    directory.finishInstallation();
    SingleFileSnapshotInfo snapshot = storage.loadLatestSnapshot();
    if (snapshot != null) {
      store.loadSnapshot(snapshot.getFile().getPath());
      setLastAppliedTermIndex(snapshot.getTermIndex());
      bytesSinceSnapshot.set(0);
      appliedIndexListener.accept(snapshot.getIndex());
    }
    lifeCycleState = LifeCycle.State.RUNNING;
  }

  /** Ratis calls this between receiving a snapshot and installing it. */
  @Override
  public void pause() {
    try {
      directory.keepReceivedSnapshot();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    lifeCycleState = LifeCycle.State.PAUSED;
  }

  /** Ratis calls this before each sync of the log. A failure fails the log. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      directory.syncLogDirectory();
      return CompletableFuture.completedFuture(null);
    } catch (IOException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  /**
   * Closes the Ratis server. Ratis fails every write after the first failure, but a leader would go
   * on sending heartbeats, which prevents an election.
   */
  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    if (hasLogFailed.compareAndSet(false, true)) {
      LOGGER.error(
          "Cannot write the metadata log. This coordinator neither leads nor votes until it is restarted; repair its disk first",
          cause);
      // Closing waits for the log's thread, which is the caller.
      Thread.startVirtualThread(this::closeServer);
    }
  }

  private void closeServer() {
    try {
      getServer().join().close();
    } catch (IOException exception) {
      LOGGER.error("Cannot close the Raft server", exception);
    }
  }

  @Override
  public LifeCycle.State getLifeCycleState() {
    return lifeCycleState;
  }

  @Override
  public StateMachineStorage getStateMachineStorage() {
    return storage;
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto proto = transaction.getLogEntry();
    byte[] bytes = proto.getStateMachineLogEntry().getLogData().toByteArray();
    LogEntry entry = LogEntry.decodeEntry(bytes);
    boolean isUpgrade = entry.formatVersion() > lastFormatVersion;
    if (isUpgrade && entry.formatVersion() <= LAST_REDECIDING_FORMAT_VERSION) {
      repeatReplay(proto.getIndex(), entry.formatVersion());
    }
    CommandResult result = applyEntry(store, proto, entry, entry.formatVersion());
    bytesSinceSnapshot.addAndGet(bytes.length);
    if (isUpgrade) {
      // Makes a snapshot due, whose version the earlier release refuses before it joins the group.
      bytesSinceSnapshot.addAndGet(RatisSettings.SNAPSHOT_INTERVAL_BYTES);
      requireSnapshot(proto.getIndex());
    }
    lastFormatVersion = entry.formatVersion();
    notifyTermIndexUpdated(proto.getTerm(), proto.getIndex());
    return CompletableFuture.completedFuture(
        Message.valueOf(ByteString.copyFrom(Cbor.encodeValue(result))));
  }

  private CommandResult applyEntry(
      MetadataStore target, LogEntryProto proto, LogEntry entry, int formatVersion) {
    return wasRefused(target, entry, proto.getIndex())
        ? CommandResult.APPLIED
        : target.applyCommand(
            entry.command(), HistoryGuard.identifyCommand(proto), entry.getLimits(), formatVersion);
  }

  /**
   * Applies the entries between the latest snapshot and {@code endIndex} again, as the release of
   * {@code formatVersion} did at its first start. That release's entries depend on those outcomes.
   */
  private void repeatReplay(long endIndex, int formatVersion) {
    MetadataStore replayed = new MetadataStore();
    try {
      SingleFileSnapshotInfo snapshot = storage.getLatestSnapshot();
      if (snapshot != null) {
        replayed.loadSnapshot(snapshot.getFile().getPath());
      }
      RaftLog log = getLog();
      for (long index = snapshot == null ? 0 : snapshot.getIndex() + 1; index < endIndex; index++) {
        LogEntryProto proto = log.get(index);
        if (proto.hasStateMachineLogEntry()) {
          LogEntry entry =
              LogEntry.decodeEntry(proto.getStateMachineLogEntry().getLogData().toByteArray());
          CommandResult _ = applyEntry(replayed, proto, entry, formatVersion);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    store.replaceContents(replayed);
  }

  /** Such an entry is only ever replayed, so no client awaits its result. */
  private boolean wasRefused(MetadataStore target, LogEntry entry, long logIndex) {
    if (!(entry.command() instanceof Command.RestoreBackup restore)
        || entry.formatVersion() > RefusedRestores.LAST_AFFECTED_FORMAT_VERSION) {
      return false;
    }
    try {
      return RefusedRestores.wasRefused(
          getLog(), logIndex, restore, () -> target.readBackupVersion(restore));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private RaftLog getLog() throws IOException {
    return getServer().join().getDivision(getGroupId()).getRaftLog();
  }

  @Override
  public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto members) {
    try {
      directory.syncConfiguration();
    } catch (IOException exception) {
      notifyLogFailed(exception, null);
    }
    // With a snapshot, Ratis also reports the leader's last configuration, which may not commit.
    if (index == LogPosition.fromTermIndex(getLastAppliedTermIndex()).index() + 1) {
      store.setCoordinators(
          new CoordinatorSet(
              parseIds(members.getPeersList()), parseIds(members.getOldPeersList())));
    }
  }

  private static Set<Integer> parseIds(List<RaftPeerProto> peers) {
    return peers.stream()
        .map(peer -> TransportRpc.getCoordinatorIndex(RaftPeerId.valueOf(peer.getId())))
        .collect(Collectors.toSet());
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    updateLastAppliedTermIndex(term, index);
    appliedIndexListener.accept(index);
  }

  /**
   * Ratis calls it on the thread that applies the entries, on all coordinators at the same index,
   * and reads wait for those entries. So one call starts a periodic snapshot, and a later one
   * installs it.
   */
  @Override
  public long takeSnapshot() throws IOException {
    if (requiredSnapshotIndex.get() > getSnapshotIndex()) {
      discardBackgroundSnapshot();
      return writeSnapshot();
    }
    BackgroundSnapshot background = backgroundSnapshot;
    if (background == null) {
      backgroundSnapshot =
          new BackgroundSnapshot(
              store.captureSnapshot(),
              getLastAppliedTermIndex(),
              bytesSinceSnapshot.get(),
              directory.getBackgroundFile(),
              snapshotExecutor);
    }
    return background != null && background.hasEnded() && lifeCycleState == LifeCycle.State.RUNNING
        ? installSnapshot(background)
        : RaftLog.INVALID_LOG_INDEX;
  }

  private long installSnapshot(BackgroundSnapshot written) throws IOException {
    try {
      TermIndex position = written.getPosition();
      File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
      storage.updateLatestSnapshot(
          new SingleFileSnapshotInfo(written.moveFile(file.toPath()), position));
      bytesSinceSnapshot.addAndGet(-written.getLogByteCount());
      return position.getIndex();
    } catch (IOException exception) {
      // Ratis would leave a request pending until its timeout, and later ones would join that.
      LOGGER.warn("A periodic snapshot failed", exception);
      return RaftLog.INVALID_LOG_INDEX;
    } finally {
      discardBackgroundSnapshot();
    }
  }

  private void discardBackgroundSnapshot() throws IOException {
    BackgroundSnapshot background = backgroundSnapshot;
    if (background != null) {
      backgroundSnapshot = null;
      background.deleteFiles();
    }
  }

  private long writeSnapshot() throws IOException {
    TermIndex position = getLastAppliedTermIndex();
    File file = storage.getSnapshotFile(position.getTerm(), position.getIndex());
    store.writeSnapshot(file.toPath());
    FileInfo fileInfo = new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file));
    storage.updateLatestSnapshot(new SingleFileSnapshotInfo(fileInfo, position));
    bytesSinceSnapshot.set(0);
    return position.getIndex();
  }

  void deleteObsoleteTransfers() throws IOException {
    directory.deleteObsoleteTransfers();
  }
}
