package dev.cohash.metadata.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.Lock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Carries Raft's messages over the cluster's transport, through the {@link RecoveryGuard} and the
 * {@link HistoryGuard}. A peer's id is its index in {@code addresses}, so the log contains no
 * address.
 *
 * @param callLock serializes incoming calls. Ratis acknowledges entries without storing them if an
 *     append of any term is in progress at the same index, and appends outside its own lock.
 */
record TransportRpc(
    RaftServer server,
    Transport transport,
    List<Address> addresses,
    RecoveryGuard guard,
    HistoryGuard historyGuard,
    CandidacyGuard candidacyGuard,
    RaftDirectory directory,
    Lock callLock,
    LogStallDetector stallDetector)
    implements RaftServerRpc {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SNAPSHOT_RETRY_DELAY = Duration.ofSeconds(1);

  record RaftCall(Op operation, byte[] protobuf, HistoryGuard.Sender sender)
      implements Request<RaftReply> {}

  /** Asks a follower to take over the leadership. Ratis has no {@link Op} for it. */
  record TransferCall(byte[] protobuf, HistoryGuard.Sender sender) implements Request<RaftReply> {}

  record RaftReply(byte[] protobuf) {}

  static RaftPeerId getPeerId(int coordinatorIndex) {
    return RaftPeerId.valueOf(Integer.toString(coordinatorIndex));
  }

  static int getCoordinatorIndex(RaftPeerId peerId) {
    return Integer.parseInt(peerId.toString());
  }

  @Override
  public void start() {
    transport.registerBlockingHandler(
        RaftCall.class, call -> handleCall(call.operation().name(), () -> executeCall(call)));
    transport.registerBlockingHandler(
        TransferCall.class,
        call -> handleCall("a transfer of leadership", () -> executeTransfer(call)));
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    checkCandidate(request);
    // The candidate has voted for itself.
    directory.syncLogDirectory();
    return RequestVoteReplyProto.parseFrom(
        sendCall(Op.REQUEST_VOTE, request.getServerRequest(), request));
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    // Ratis commits only what the leader has synced, and its heartbeats prevent an election.
    if (stallDetector.detectStall(getDivision().getRaftLog())) {
      throw new CallFailedException("the sync of this leader's log has stalled");
    }
    return AppendEntriesReplyProto.parseFrom(
        sendCall(Op.APPEND_ENTRIES, request.getServerRequest(), request));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      return InstallSnapshotReplyProto.parseFrom(
          sendCall(Op.INSTALL_SNAPSHOT, request.getServerRequest(), request));
    } catch (CallFailedException exception) {
      // Ratis repeats a failed transfer at once, and logs each attempt.
      Uninterruptibles.sleepUninterruptibly(SNAPSHOT_RETRY_DELAY);
      throw exception;
    }
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    TransferCall call =
        new TransferCall(request.toByteArray(), historyGuard.describeSender(getDivision()));
    return StartLeaderElectionReplyProto.parseFrom(sendRequest(request.getServerRequest(), call));
  }

  private byte[] sendCall(Op operation, RaftRpcRequestProto header, MessageLite request)
      throws IOException {
    return sendRequest(
        header,
        new RaftCall(operation, request.toByteArray(), historyGuard.describeSender(getDivision())));
  }

  private byte[] sendRequest(RaftRpcRequestProto header, Request<RaftReply> call)
      throws IOException {
    int index = getCoordinatorIndex(RaftPeerId.valueOf(header.getReplyId()));
    if (index >= addresses.size()) {
      throw new CallFailedException("--coordinators has no address for coordinator " + index);
    }
    Address destination = addresses.get(index);
    try {
      return transport.sendRequest(destination, call, CALL_TIMEOUT).get().protobuf();
    } catch (ExecutionException exception) {
      throw new CallFailedException(String.valueOf(exception.getMessage()));
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("a Raft call to " + destination + " was interrupted");
    }
  }

  private RaftReply handleCall(
      String description, CheckedSupplier<MessageLite, IOException> handler) {
    // The timeout bounds the calls that queue behind a stalled sync.
    if (!Uninterruptibles.tryLockUninterruptibly(callLock, CALL_TIMEOUT)) {
      throw new SqlException(
          SqlState.CANNOT_CONNECT_NOW,
          "%s waited %d ms for earlier calls".formatted(description, CALL_TIMEOUT.toMillis()));
    }
    try {
      MessageLite reply = handler.get();
      // Any call may have changed the term or the vote.
      directory.syncLogDirectory();
      return new RaftReply(reply.toByteArray());
    } catch (IOException exception) {
      throw new SqlException(SqlState.CANNOT_CONNECT_NOW, exception.toString());
    } finally {
      callLock.unlock();
    }
  }

  private MessageLite executeCall(RaftCall call) throws IOException {
    historyGuard.checkCluster(getDivision(), call.sender());
    return switch (call.operation()) {
      case REQUEST_VOTE -> {
        RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(call.protobuf());
        checkHeader(request.getServerRequest());
        checkCandidate(request);
        historyGuard.checkCandidate(getDivision(), request, call.sender());
        // Ratis ignores the vote of an empty log, unless the reply omits the log's position. The
        // guard makes such a vote safe, and one surviving disk must be enough to recover.
        yield candidacyGuard.runCall(server, false, () -> server.requestVote(request)).toBuilder()
            .clearLastEntry()
            .build();
      }
      case APPEND_ENTRIES -> {
        AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(call.protobuf());
        checkHeader(request.getServerRequest());
        guard.checkLeader(request.getLeaderTerm());
        historyGuard.checkEntries(getDivision(), request, call.sender());
        yield candidacyGuard.runCall(
            server,
            request.getEntriesList().stream().anyMatch(LogEntryProto::hasConfigurationEntry),
            () -> server.appendEntries(request));
      }
      case INSTALL_SNAPSHOT -> {
        var request = InstallSnapshotRequestProto.parseFrom(call.protobuf());
        checkHeader(request.getServerRequest());
        guard.checkLeader(request.getLeaderTerm());
        historyGuard.checkLeader(getDivision(), request.getLeaderTerm(), call.sender());
        yield candidacyGuard.runCall(server, true, () -> server.installSnapshot(request));
      }
    };
  }

  private MessageLite executeTransfer(TransferCall call) throws IOException {
    historyGuard.checkCluster(getDivision(), call.sender());
    var request = StartLeaderElectionRequestProto.parseFrom(call.protobuf());
    long leaderTerm = request.getLeaderLastEntry().getTerm();
    checkHeader(request.getServerRequest());
    guard.checkLeader(leaderTerm);
    historyGuard.checkLeader(getDivision(), leaderTerm, call.sender());
    return candidacyGuard.runCall(server, false, () -> server.startLeaderElection(request));
  }

  private RaftServer.Division getDivision() throws IOException {
    return server.getDivision(RatisLog.GROUP_ID);
  }

  /**
   * Ratis counts a reply for the addressed peer, whichever process has sent it. The {@link
   * RecoveryGuard}'s floor does not cover a group with members that are not listed.
   */
  private void checkHeader(RaftRpcRequestProto header) throws IOException {
    RaftPeerId recipientId = RaftPeerId.valueOf(header.getReplyId());
    if (!recipientId.equals(server.getId())) {
      throw new IOException(
          "this is coordinator %s, not coordinator %s".formatted(server.getId(), recipientId));
    }
    int senderIndex = getCoordinatorIndex(RaftPeerId.valueOf(header.getRequestorId()));
    if (senderIndex >= addresses.size()) {
      throw new IOException(
          "the --coordinators of coordinator %s has no address for coordinator %d"
              .formatted(server.getId(), senderIndex));
    }
  }

  private void checkCandidate(RequestVoteRequestProto request) throws IOException {
    var lastEntry = request.getCandidateLastEntry();
    guard.checkCandidate(
        request.getCandidateTerm(),
        request.getPreVote(),
        new LogPosition(lastEntry.getTerm(), lastEntry.getIndex()));
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    Address address = transport.getLocalAddress();
    return InetSocketAddress.createUnresolved(address.host(), address.port());
  }

  @Override
  public RpcType getRpcType() {
    return new TransportRpcType();
  }

  // The transport manages the connections.

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peerId, Exception exception, boolean reconnect) {}

  @Override
  public void close() {}

  /** Has no stack trace, because Ratis logs it repeatedly while a peer is down. */
  private static final class CallFailedException extends IOException {
    CallFailedException(String message) {
      super(message);
      setStackTrace(new StackTraceElement[0]);
    }
  }
}
