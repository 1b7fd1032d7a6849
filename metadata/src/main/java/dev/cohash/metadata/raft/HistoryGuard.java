package dev.cohash.metadata.raft;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import dev.cohash.metadata.state.LogHistory;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.metadata.state.StateFingerprint;
import java.io.IOException;
import java.util.UUID;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Separates coordinators whose logs have diverged, because a majority lost committed entries, or
 * because a disk belongs to another cluster. Ratis assumes that this never happens: it takes
 * entries with equal terms and indexes to be equal, and replaces a follower's log by any snapshot
 * beyond its commit index. Thread-safe.
 */
final class HistoryGuard {
  /** Format versions 1 and 2 stored client ids that are UUIDs of version 4. */
  private static final int CLIENT_UUID_VERSION = 8;

  private static final long UUID_VERSION_MASK = 0xf000;
  private static final double ERRORS_PER_SECOND = 0.1;

  /**
   * Describes the sender of a Raft message.
   *
   * @param clusterId 0 if its log has not created a cluster
   * @param hasRollback whether its log is known to lack acknowledged commands
   * @param fingerprint its {@link StateFingerprint}, or null
   */
  record Sender(
      long clusterId, LogHistory history, boolean hasRollback, @Nullable Long fingerprint) {}

  private final MetadataStore store;
  private final RateLimiter errorLimiter = RateLimiter.create(ERRORS_PER_SECOND);

  HistoryGuard(MetadataStore store) {
    this.store = store;
  }

  /** Returns a random id for this process, which Ratis stores in each command that it appends. */
  static ClientId createClientId() {
    UUID random = UUID.randomUUID();
    long highBits =
        (random.getMostSignificantBits() & ~UUID_VERSION_MASK)
            | (long) CLIENT_UUID_VERSION << Long.numberOfTrailingZeros(UUID_VERSION_MASK);
    return ClientId.valueOf(new UUID(highBits, random.getLeastSignificantBits()));
  }

  /**
   * Returns null unless {@code entry} is a command of format version 3 or later. Earlier ones have
   * no id, since a coordinator that has them only in a snapshot could not reproduce it.
   */
  static LogHistory.@Nullable CommandId identifyCommand(LogEntryProto entry) {
    if (!entry.hasStateMachineLogEntry()) {
      return null;
    }
    UUID clientId = ClientId.valueOf(entry.getStateMachineLogEntry().getClientId()).getUuid();
    if (clientId.version() != CLIENT_UUID_VERSION) {
      return null;
    }
    long epochId =
        Hashing.farmHashFingerprint64()
            .newHasher()
            .putLong(clientId.getMostSignificantBits())
            .putLong(clientId.getLeastSignificantBits())
            .putLong(entry.getTerm())
            .hash()
            .asLong();
    return new LogHistory.CommandId(epochId, entry.getIndex());
  }

  Sender describeSender(RaftServer.Division division) throws IOException {
    return new Sender(
        readClusterId(division),
        readHistory(division),
        store.getState().rollback() != null,
        findFingerprint());
  }

  @Nullable Long findFingerprint() {
    return store.findFingerprint();
  }

  /** Returns 0 if the log has not created a cluster. Fails while that is still unknown. */
  long readClusterId(RaftServer.Division division) throws IOException {
    boolean isReplayed =
        findAppliedIndex(division) >= division.getRaftLog().getLastCommittedIndex();
    long clusterId = store.getState().getClusterId();
    if (clusterId == 0 && !isReplayed) {
      throw new IOException("this coordinator is replaying its log");
    }
    return clusterId;
  }

  /** Precedes every other check, so that another cluster's term reaches no election. */
  void checkCluster(RaftServer.Division division, Sender sender) throws IOException {
    long clusterId = readClusterId(division);
    if (!isSameCluster(clusterId, sender.clusterId())) {
      throw reportRefusal(
          "its sender belongs to cluster %016x, and this coordinator to cluster %016x. Check the coordinators' addresses and data directories"
              .formatted(sender.clusterId(), clusterId));
    }
    if (StateFingerprint.areDifferent(findFingerprint(), sender.fingerprint())) {
      throw reportRefusal(
          "its sender and this coordinator have made different metadata of the same log. Empty the directory of the one that has no quorum; see \"A coordinator's disk fails\" in docs/operations.md");
    }
  }

  static boolean isSameCluster(long clusterId, long otherClusterId) {
    return clusterId == otherClusterId || clusterId == 0 || otherClusterId == 0;
  }

  /** Returns the history of the whole log, including its uncommitted entries. */
  LogHistory readHistory(RaftServer.Division division) throws IOException {
    return readHistory(division, division.getRaftLog().getNextIndex() - 1);
  }

  /** Fails if the leader lacks a command that this coordinator must not lose. */
  void checkLeader(RaftServer.Division division, long leaderTerm, Sender leader)
      throws IOException {
    // A deposed leader lacks commands legitimately, and Ratis tells it to step down.
    if (leaderTerm >= division.getInfo().getCurrentTerm()) {
      checkCompleteness(division, leader);
    }
  }

  /** Also fails if Ratis would take one of this log's entries for another of the leader's. */
  void checkEntries(RaftServer.Division division, AppendEntriesRequestProto request, Sender leader)
      throws IOException {
    checkLeader(division, request.getLeaderTerm(), leader);
    RaftLog log = division.getRaftLog();
    TermIndex matched =
        request.getEntriesList().reversed().stream()
            .map(TermIndex::valueOf)
            .filter(log::contains)
            .findFirst()
            .orElse(request.hasPreviousLog() ? TermIndex.valueOf(request.getPreviousLog()) : null);
    if (matched != null
        && log.contains(matched)
        && !readHistory(division).hasSameEpoch(leader.history(), matched.getIndex())) {
      throw reportDivergence("another log has a different entry at " + matched);
    }
  }

  /** Fails if Ratis would support a candidate that lacks a command which must not be lost. */
  void checkCandidate(
      RaftServer.Division division, RequestVoteRequestProto request, Sender candidate)
      throws IOException {
    LogPosition candidateEntry =
        LogPosition.fromTermIndex(TermIndex.valueOf(request.getCandidateLastEntry()));
    if (!candidateEntry.isBefore(RatisLog.findLastEntry(division))) {
      checkCompleteness(division, candidate);
    }
  }

  private void checkCompleteness(RaftServer.Division division, Sender sender) throws IOException {
    // After a rollback, an entry whose commit this coordinator missed may exist nowhere else.
    LogHistory required =
        sender.hasRollback() && store.getState().rollback() == null
            ? readHistory(division)
            : readHistory(division, division.getRaftLog().getLastCommittedIndex());
    if (!sender.history().includesCommand(required.findLastCommand())) {
      throw reportDivergence("another log lacks " + required.findLastCommand());
    }
  }

  /** Extends the history of the applied commands by the log's entries up to {@code lastIndex}. */
  private LogHistory readHistory(RaftServer.Division division, long lastIndex) throws IOException {
    // The state is read second, so it includes appliedIndex.
    long appliedIndex = findAppliedIndex(division);
    LogHistory history = store.getState().history().log();
    LogHistory.CommandId lastCommand = history.findLastCommand();
    long firstIndex = Math.max(appliedIndex, lastCommand == null ? -1 : lastCommand.index()) + 1;
    return new HistoryReader(index -> readEntry(division, index))
        .extendHistory(history, firstIndex, lastIndex);
  }

  private static LogEntryProto readEntry(RaftServer.Division division, long index)
      throws IOException {
    LogEntryProto entry = division.getRaftLog().get(index);
    if (entry == null) {
      throw new IOException("log entry %d was just truncated or purged".formatted(index));
    }
    return entry;
  }

  private static long findAppliedIndex(RaftServer.Division division) {
    return LogPosition.fromTermIndex(division.getStateMachine().getLastAppliedTermIndex()).index();
  }

  private IOException reportDivergence(String evidence) {
    return reportRefusal(
        "the logs have diverged: %s. If this repeats, see \"After a majority was restored from backups\" in docs/operations.md"
            .formatted(evidence));
  }

  private IOException reportRefusal(String reason) {
    String message = "a Raft message was refused, because " + reason;
    if (errorLimiter.tryAcquire()) {
      LoggerFactory.getLogger(HistoryGuard.class).error(message);
    }
    return new IOException(message);
  }
}
