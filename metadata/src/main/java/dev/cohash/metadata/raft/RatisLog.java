package dev.cohash.metadata.raft;

import com.google.common.base.Ticker;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.CoordinatorSet;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** This coordinator's Ratis server. Methods other than {@link #findLeaderIndex} may block. */
final class RatisLog implements AutoCloseable {
  static final RaftGroupId GROUP_ID =
      RaftGroupId.valueOf(UUID.fromString("636f6861-7368-4d65-7461-646174610000"));
  private static final long SNAPSHOT_TIMEOUT_MILLIS = 60_000;
  private static final long TRANSFER_TIMEOUT_MILLIS = 3_000;

  private final ClientId clientId = HistoryGuard.createClientId();
  private final AtomicBoolean isTakingSnapshot = new AtomicBoolean();
  private final RatisStateMachine stateMachine;
  private final RecoveryGuard guard;
  private final HistoryGuard historyGuard;
  private final int listedCount;
  private final RaftServer server;
  private final RaftServer.Division division;

  RatisLog(
      MetadataConfig config,
      Transport transport,
      RatisStateMachine stateMachine,
      HistoryGuard historyGuard)
      throws IOException {
    this(config, config.coordinatorAddresses(), transport, stateMachine, historyGuard);
  }

  /** {@code addresses} may change, as in {@link CoordinatorLocator#getAddresses}. */
  RatisLog(
      MetadataConfig config,
      List<Address> addresses,
      Transport transport,
      RatisStateMachine stateMachine,
      HistoryGuard historyGuard)
      throws IOException {
    this.historyGuard = historyGuard;
    this.stateMachine = stateMachine;
    Path groupDirectory = getGroupDirectory(config);
    listedCount = config.coordinatorAddresses().size();
    RecoveryGuard recoveryGuard = new RecoveryGuard(groupDirectory, config.coordinatorIndex());
    guard = recoveryGuard;
    List<RaftPeer> peers = createPeers(IntStream.range(0, listedCount).boxed().toList());
    RaftProperties properties = RatisSettings.createProperties(groupDirectory.resolveSibling(""));
    server =
        RaftServer.newBuilder()
            .setServerId(TransportRpc.getPeerId(config.coordinatorIndex()))
            .setGroup(RaftGroup.valueOf(GROUP_ID, peers))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setProperties(properties)
            .setParameters(
                TransportRpcType.configureRpc(
                    properties,
                    raftServer ->
                        new TransportRpc(
                            raftServer,
                            transport,
                            addresses,
                            recoveryGuard,
                            historyGuard,
                            new CandidacyGuard(),
                            stateMachine.getDirectory(),
                            new ReentrantLock(true),
                            new LogStallDetector())))
            .build();
    try {
      server.start();
      division = server.getDivision(GROUP_ID);
      checkMembers(config);
    } catch (IOException | RuntimeException exception) {
      server.close();
      throw exception;
    }
  }

  private void checkMembers(MetadataConfig config) throws IOException {
    CoordinatorSet members = getMembers();
    // Ratis takes the whole list for the members if a crash has lost its record of them.
    if (division.getRaftConf().getLogEntryIndex() < 0
        && !stateMachine.findAppliedMembers().orElse(members).equals(members)) {
      throw new IOException("the Raft configuration that belongs to the snapshot is missing");
    }
    int requiredCount = members.listAllIds().getLast() + 1;
    if (requiredCount > listedCount) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the cluster in %s has %d coordinators, but --coordinators lists %d"
              .formatted(config.dataDirectory(), requiredCount, listedCount),
          "List all of them in the order of their ids, including those that were dropped.");
    }
  }

  /** Returns the last members in the log, committed or not; for an empty log, the whole list. */
  CoordinatorSet getMembers() {
    RaftConfiguration configuration = division.getRaftConf();
    return new CoordinatorSet(
        parseIds(configuration.getCurrentPeers()), parseIds(configuration.getPreviousPeers()));
  }

  /**
   * Fails with 57P03 unless this is the leader, and the members are {@code expectedIds}. If {@code
   * nextIds} lacks this coordinator, it only makes {@code successorId} the leader. Ratis would not
   * let it be a candidate after an interruption, although its log may be the longest.
   */
  void changeMembers(
      Collection<Integer> expectedIds, Collection<Integer> nextIds, int successorId) {
    SetConfigurationRequest.Arguments arguments =
        SetConfigurationRequest.Arguments.newBuilder()
            .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
            .setServersInCurrentConf(createPeers(expectedIds))
            .setServersInNewConf(createPeers(nextIds))
            .build();
    try {
      RaftClientReply reply =
          nextIds.contains(TransportRpc.getCoordinatorIndex(server.getId()))
              ? server.setConfiguration(
                  new SetConfigurationRequest(
                      clientId, server.getId(), GROUP_ID, CallId.getAndIncrement(), arguments))
              : server.transferLeadership(
                  new TransferLeadershipRequest(
                      clientId,
                      server.getId(),
                      GROUP_ID,
                      CallId.getAndIncrement(),
                      TransportRpc.getPeerId(successorId),
                      TRANSFER_TIMEOUT_MILLIS));
      if (!reply.isSuccess()) {
        throw reply.getException();
      }
    } catch (IOException | CompletionException exception) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, exception.toString());
    }
  }

  private static List<RaftPeer> createPeers(Collection<Integer> ids) {
    return ids.stream()
        .map(id -> RaftPeer.newBuilder().setId(TransportRpc.getPeerId(id)).build())
        .toList();
  }

  private static Set<Integer> parseIds(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> TransportRpc.getCoordinatorIndex(peer.getId()))
        .collect(Collectors.toSet());
  }

  static Path getGroupDirectory(MetadataConfig config) {
    return config.dataDirectory().resolve("raft").resolve(GROUP_ID.getUuid().toString());
  }

  RecoveryGuard getGuard() {
    return guard;
  }

  boolean isRunning() {
    return division.getInfo().isAlive();
  }

  OptionalInt findLeaderIndex() {
    RaftPeerId leaderId = division.getInfo().getLeaderId();
    return leaderId == null
            || !isRunning()
            || TransportRpc.getCoordinatorIndex(leaderId) >= listedCount
        ? OptionalInt.empty()
        : OptionalInt.of(TransportRpc.getCoordinatorIndex(leaderId));
  }

  /**
   * Becomes a candidate without a pre-vote, as in a transfer of leadership, if this is a follower
   * that has not heard from {@code leaderIndex} for {@code minSilence}. Ratis ignores the request
   * unless the last entry is of the current term, so each leader causes one such election at most.
   */
  void startElection(int leaderIndex, Duration minSilence) {
    try {
      long silenceMillis =
          division
              .getInfo()
              .getRoleInfoProto()
              .getFollowerInfo()
              .getLeaderInfo()
              .getLastRpcElapsedTimeMs();
      if (silenceMillis < minSilence.toMillis() || findLeaderIndex().orElse(-1) != leaderIndex) {
        return;
      }
      LogPosition lastEntry = findLastEntry(division);
      var reply =
          server.startLeaderElection(
              StartLeaderElectionRequestProto.newBuilder()
                  .setServerRequest(
                      RaftRpcRequestProto.newBuilder()
                          .setRequestorId(TransportRpc.getPeerId(leaderIndex).toByteString())
                          .setReplyId(server.getId().toByteString())
                          .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP_ID)))
                  .setLeaderLastEntry(
                      TermIndex.valueOf(lastEntry.term(), lastEntry.index()).toProto())
                  .build());
      if (reply.getServerReply().getSuccess()) {
        LoggerFactory.getLogger(RatisLog.class)
            .info(
                "Starting an election: a read waits for leader {}, which has been silent for {} ms",
                leaderIndex,
                silenceMillis);
      }
    } catch (IOException | IllegalStateException exception) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, exception.toString());
    }
  }

  /** Appends an entry and returns its result. Fails with 57P03 unless this is the leader. */
  CommandResult appendEntry(byte[] entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(GROUP_ID)
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(ByteString.copyFrom(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      RaftClientReply reply = server.submitClientRequest(request);
      if (!reply.isSuccess()) {
        throw reply.getException();
      }
      return Cbor.decodeValue(reply.getMessage().getContent().toByteArray(), CommandResult.class);
    } catch (IOException | CompletionException exception) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, exception.toString());
    }
  }

  LogStatus readStatus() {
    try {
      RaftLog log = division.getRaftLog();
      long currentTerm = division.getInfo().getCurrentTerm();
      LogPosition lastEntry = LogPosition.fromTermIndex(log.getLastEntryTermIndex());
      LogPosition committedEntry =
          LogPosition.fromTermIndex(log.getTermIndex(log.getLastCommittedIndex()));
      LogPosition snapshotEntry = findSnapshotEntry(division);
      return guard.updateStatus(
          currentTerm,
          LogPosition.selectLater(lastEntry, snapshotEntry),
          LogPosition.selectLater(committedEntry, snapshotEntry),
          Math.max(skipMetadataEntries(log, lastEntry.index()), snapshotEntry.index()));
    } catch (IOException | IllegalStateException exception) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, exception.toString());
    }
  }

  /** {@code isVerified} was read earlier, because verification may wait for further entries. */
  QuorumReader.Position readPosition(
      boolean isVerified, Command.@Nullable RecordRollback rollback) {
    try {
      return new QuorumReader.Position(
          historyGuard.readClusterId(division),
          readStatus(),
          historyGuard.readHistory(division).findLastCommand(),
          isVerified,
          rollback,
          getMembers(),
          listedCount,
          historyGuard.findFingerprint());
    } catch (IOException | IllegalStateException exception) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, exception.toString());
    }
  }

  static LogPosition findLastEntry(RaftServer.Division division) {
    return LogPosition.selectLater(
        LogPosition.fromTermIndex(division.getRaftLog().getLastEntryTermIndex()),
        findSnapshotEntry(division));
  }

  private static LogPosition findSnapshotEntry(RaftServer.Division division) {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    return LogPosition.fromTermIndex(snapshot == null ? null : snapshot.getTermIndex());
  }

  /**
   * Ratis follows each commit with an entry that records it. A follower learns that this last entry
   * committed only with the next heartbeat, so reads must not wait for it.
   */
  private static long skipMetadataEntries(RaftLog log, long lastIndex) throws IOException {
    for (long index = lastIndex; ; index--) {
      LogEntryProto entry = log.get(index);
      if (entry == null || !entry.hasMetadataEntry()) {
        return index;
      }
    }
  }

  /** Bounds the log's bytes, since Ratis only counts entries, and installs a written snapshot. */
  void requestSnapshotIfDue() {
    if (stateMachine.isSnapshotDue() && isTakingSnapshot.compareAndSet(false, true)) {
      Thread.startVirtualThread(this::takePeriodicSnapshot);
    }
  }

  private void takePeriodicSnapshot() {
    try {
      requestSnapshot();
    } catch (SqlException exception) {
      LoggerFactory.getLogger(RatisLog.class).warn("A periodic snapshot failed", exception);
    } finally {
      isTakingSnapshot.set(false);
    }
  }

  /** Fails with 58030 unless a snapshot with all applied entries is stored. */
  void takeSnapshot() {
    long index = getAppliedIndex();
    stateMachine.requireSnapshot(index);
    // A periodic snapshot that is being started or installed completes any pending request.
    do {
      requestSnapshot();
    } while (stateMachine.getSnapshotIndex() < Math.min(index, getAppliedIndex()));
  }

  private long getAppliedIndex() {
    return LogPosition.fromTermIndex(stateMachine.getLastAppliedTermIndex()).index();
  }

  /** Makes Ratis call {@link RatisStateMachine#takeSnapshot}, unless its snapshot is current. */
  void requestSnapshot() {
    try {
      new SnapshotRequester(Duration.ofMillis(SNAPSHOT_TIMEOUT_MILLIS), Ticker.systemTicker())
          .requestSnapshot(this::sendSnapshotRequest);
      stateMachine.deleteObsoleteTransfers();
    } catch (IOException exception) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "cannot write a snapshot of the metadata: " + exception.getMessage(),
          "The coordinator's log has the cause, such as a full disk.",
          exception);
    }
  }

  private void sendSnapshotRequest() throws IOException {
    RaftClientReply reply =
        server.snapshotManagement(
            SnapshotManagementRequest.newCreate(
                clientId,
                server.getId(),
                GROUP_ID,
                CallId.getAndIncrement(),
                SNAPSHOT_TIMEOUT_MILLIS,
                1));
    if (!reply.isSuccess()) {
      throw new IOException(reply.getException());
    }
  }

  @Override
  public void close() throws IOException {
    stateMachine.requireSnapshot(Long.MAX_VALUE); // Ratis takes one when it stops.
    server.close();
  }
}
