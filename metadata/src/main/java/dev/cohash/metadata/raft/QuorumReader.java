package dev.cohash.metadata.raft;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CoordinatorSet;
import dev.cohash.metadata.state.LogHistory;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.metadata.state.StateFingerprint;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads without a leader or a lease. Every committed command is in the log of a
 * majority, so a coordinator that has applied as far as each member of some majority has appended
 * is current, provided that it has applied the same commands. See journal/metadata.md for why
 * Ratis's ReadIndex is not used. Confined to the event loop, except {@link #findRollbackError}.
 */
final class QuorumReader {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  /** Only coordinator {@code coordinatorIndex} replies, so no process counts for two indexes. */
  record ReadPosition(int coordinatorIndex) implements Request<Position> {}

  /**
   * The end of one coordinator's log.
   *
   * @param clusterId 0 if the log has not created a cluster
   * @param lastCommand null if it has none with an id
   * @param isVerified whether the process has ruled out that its disk is an outdated backup
   * @param rollback the evidence that the log lacks acknowledged commands, or null
   * @param members the last in the log
   * @param listedCount the length of its {@code --coordinators}
   * @param fingerprint its {@link StateFingerprint}, or null
   */
  record Position(
      long clusterId,
      LogStatus status,
      LogHistory.@Nullable CommandId lastCommand,
      boolean isVerified,
      Command.@Nullable RecordRollback rollback,
      CoordinatorSet members,
      int listedCount,
      @Nullable Long fingerprint) {
    /** If false, the sender's {@link RecoveryGuard} has not asked that coordinator's group. */
    boolean listsCoordinator(int coordinatorIndex) {
      return coordinatorIndex < listedCount;
    }

    /** Returns whether the log has a command of the same cluster that {@code state} lacks. */
    boolean isLaterThan(MetadataState state) {
      return HistoryGuard.isSameCluster(state.getClusterId(), clusterId)
          && !state.history().log().includesCommand(lastCommand);
    }
  }

  private final Transport transport;
  private final MetadataStore store;
  private final List<Address> addresses;
  private final int ownIndex;
  private final Supplier<CoordinatorSet> appliedMembers;
  private final ElectionRequester electionRequester;
  private final Set<Read> pendingReads = new LinkedHashSet<>();

  /** By coordinator index, from its last reply. A diverged log never receives these commands. */
  private final Map<Integer, Command.RecordRollback> rollbacks = new ConcurrentHashMap<>();

  private long appliedIndex = -1;

  QuorumReader(
      Transport transport,
      List<Address> addresses,
      int ownIndex,
      MetadataStore store,
      Supplier<CoordinatorSet> appliedMembers,
      Supplier<OptionalInt> leaderFinder) {
    this.appliedMembers = appliedMembers;
    this.store = store;
    this.transport = transport;
    this.addresses = addresses;
    this.ownIndex = ownIndex;
    electionRequester = new ElectionRequester(transport, addresses, appliedMembers, leaderFinder);
  }

  void setAppliedIndex(long index) {
    appliedIndex = index;
    List.copyOf(pendingReads).forEach(Read::completeIfCurrent);
  }

  /**
   * Completes once the local state includes every command that committed before this call.
   *
   * @param requiresVerification whether only verified coordinators count toward the majority
   */
  CompletableFuture<Void> awaitCurrentState(Duration timeout, boolean requiresVerification) {
    Read read = new Read(timeout, requiresVerification);
    pendingReads.add(read);
    for (int index = 0; index < addresses.size(); index++) {
      read.requestStatus(index);
    }
    return read.future;
  }

  /** Returns the 55000 that explains a failed read, if another coordinator has lost metadata. */
  Optional<SqlException> findRollbackError() {
    return rollbacks.entrySet().stream()
        .findFirst()
        .map(
            entry ->
                new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "coordinator %d has lost metadata: node %d has seen %s, and this coordinator has %s"
                        .formatted(
                            entry.getKey(),
                            entry.getValue().nodeId(),
                            entry.getValue().version(),
                            store.getState().getVersion()),
                    "Restore the newest coordinator disk; see docs/operations.md."));
  }

  private void recordRollback(int coordinatorIndex, Position position) {
    Command.RecordRollback rollback = position.rollback();
    if (rollback != null
        && appliedMembers.get().listAllIds().contains(coordinatorIndex)
        && position.clusterId() == store.getState().getClusterId()) {
      rollbacks.put(coordinatorIndex, rollback);
    } else {
      rollbacks.remove(coordinatorIndex);
    }
  }

  private final class Read {
    private final CompletableFuture<Void> future = new CompletableFuture<>();
    private final SetMultimap<Integer, Position> positionsByCoordinator = HashMultimap.create();
    private final Map<Integer, ElectionRequester.Reply> lastReplies = new HashMap<>();
    private final boolean requiresVerification;
    private final Duration timeout;
    private final EventLoop.Timer timer;
    private EventLoop.Timer leaderTimer;

    Read(Duration timeout, boolean requiresVerification) {
      this.timeout = timeout;
      this.requiresVerification = requiresVerification;
      timer = transport.getEventLoop().scheduleTask(timeout, this::failRead);
      leaderTimer =
          transport
              .getEventLoop()
              .scheduleTask(ElectionRequester.computeSilenceTimeout(timeout), this::checkLeader);
    }

    private void checkLeader() {
      if (!future.isDone()) {
        leaderTimer =
            transport
                .getEventLoop()
                .scheduleTask(ElectionRequester.CHECK_INTERVAL, this::checkLeader);
        electionRequester.requestIfLeaderIsSilent(
            lastReplies, ElectionRequester.computeSilenceTimeout(timeout));
      }
    }

    /** Asks again until the read ends, because an uncommitted entry may be truncated. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void requestStatus(int index) {
      if (future.isDone()) {
        return;
      }
      transport
          .sendRequest(addresses.get(index), new ReadPosition(index), timeout)
          .whenComplete(
              (position, failure) -> {
                if (failure == null) {
                  recordRollback(index, position);
                  recordReply(index, position.status());
                }
                if (failure == null
                    && position.status().participating()
                    && position.listsCoordinator(ownIndex)
                    && (position.isVerified() || !requiresVerification)) {
                  positionsByCoordinator.put(index, position);
                  completeIfCurrent();
                }
                if (!future.isDone()) {
                  transport.getEventLoop().scheduleTask(RETRY_INTERVAL, () -> requestStatus(index));
                }
              });
    }

    private void recordReply(int index, LogStatus status) {
      if (status.participating()) {
        lastReplies.put(
            index,
            new ElectionRequester.Reply(
                status.lastEntry(), transport.getEventLoop().getTimeNanos()));
      }
    }

    void completeIfCurrent() {
      Set<Integer> coveredIds =
          Multimaps.filterValues(positionsByCoordinator, this::isApplied).keySet();
      // A later change of the members is in the log of a majority of the applied ones.
      if (appliedMembers.get().hasQuorum(coveredIds) && pendingReads.remove(this)) {
        timer.cancelTimer();
        leaderTimer.cancelTimer();
        future.complete(null);
      }
    }

    private boolean isApplied(Position position) {
      return HistoryGuard.isSameCluster(store.getState().getClusterId(), position.clusterId())
          && hasSameState(position)
          && position.status().readIndex() <= appliedIndex
          && store.getState().history().log().includesCommand(position.lastCommand());
    }

    /** A verified read also waits until both coordinators have their fingerprints. */
    private boolean hasSameState(Position position) {
      Long fingerprint = store.findFingerprint();
      return requiresVerification
          ? fingerprint != null && fingerprint.equals(position.fingerprint())
          : !StateFingerprint.areDifferent(fingerprint, position.fingerprint());
    }

    private void failRead() {
      pendingReads.remove(this);
      future.completeExceptionally(
          new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              "no majority of the %d coordinators confirmed the metadata within %d ms"
                  .formatted(appliedMembers.get().ids().size(), timeout.toMillis()),
              requiresVerification
                  ? "Start a majority of the coordinators. After a restart they also need the data nodes. If those will not return with their disks, run ACCEPT METADATA; see \"Coordinators\" in docs/operations.md."
                  : null));
    }
  }
}
