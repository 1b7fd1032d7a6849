package dev.cohash.metadata.raft;

import static dev.cohash.metadata.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.LogHistory;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerProtocol.Op;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.util.LifeCycle;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Sends the requests of mock peers to a real coordinator. Coordinator N acts in term N. */
class RaftDurabilityTest {
  private static final ByteString CLIENT_ID = HistoryGuard.createClientId().toByteString();

  @TempDir private Path dataDirectory;
  private final List<NettyTransport> transports =
      Stream.generate(() -> NettyTransport.start(Address.createLoopback(0))).limit(3).toList();
  private final MetadataStore store = new MetadataStore();
  private final LogHistory emptyHistory = store.getState().history().log();
  private RaftDirectory directory;
  private Path groupDirectory;
  private RatisStateMachine stateMachine;
  private RatisLog log;

  @BeforeEach
  void startCoordinator() throws Exception {
    List<Address> addresses = transports.stream().map(Transport::getLocalAddress).toList();
    var config = new MetadataConfig(0, addresses, dataDirectory, 4, 2, 2, Duration.ofMinutes(1));
    groupDirectory = RatisLog.getGroupDirectory(config);
    directory = new RaftDirectory(groupDirectory);
    stateMachine = new RatisStateMachine(directory, store, _ -> {});
    log = new RatisLog(config, transports.getFirst(), stateMachine, new HistoryGuard(store));
    var emptyStatus = new LogStatus(0, LogPosition.NONE, LogPosition.NONE, -1, true, false);
    log.getGuard().acceptStatuses(Map.of(1, emptyStatus, 2, emptyStatus), log.getMembers());
    assertThat(getMatchIndex(sendEntries(1, 0, 1))).isZero();
  }

  @AfterEach
  void stopCoordinator() throws IOException {
    log.close();
    transports.forEach(Transport::close);
  }

  @Test
  void storesTheEntriesOfANewLeaderThatArriveDuringAStalledSync() throws Exception {
    CompletableFuture<byte[]> reply;
    RaftDirectory syncMonitor = directory;
    synchronized (syncMonitor) {
      var _ = sendEntries(1, 1, 1, 1);
      waitUntil(() -> readLastEntry().equals(new LogPosition(1, 1)));
      reply = sendEntries(2, 1, 1, 2, 2, 2);
      assertThatThrownBy(() -> reply.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
    }

    assertThat(getMatchIndex(reply)).isEqualTo(3);
    assertThat(readLastEntry()).isEqualTo(new LogPosition(2, 3));
  }

  @Test
  void syncsTheRenamedTermFileBeforeGrantingAVote() throws Throwable {
    var request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(createHeader(2))
            .setCandidateTerm(2)
            .setCandidateLastEntry(TermIndex.valueOf(1, 0).toProto())
            .build();

    assertLogDirectoryIsSynced(
        () -> {
          byte[] reply = sendCall(Op.REQUEST_VOTE, request, emptyHistory).get();
          assertThat(RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess()).isTrue();
        });
  }

  @Test
  void syncsTheRenamedTermFileBeforeAcknowledgingANewLeader() throws Throwable {
    // The entry is of term 1, so it starts no log segment.
    assertLogDirectoryIsSynced(() -> assertThat(getMatchIndex(sendEntries(2, 1, 1, 1))).isOne());
  }

  @Test
  void leaderThatCannotCreateASegmentLeavesTheGroup() throws IOException {
    Files.createSymbolicLink(
        groupDirectory.resolve("current/log_inprogress_1"), dataDirectory.resolve("missing/file"));
    RequestVoteReplyProto.Builder vote = RequestVoteReplyProto.newBuilder();
    vote.getServerReplyBuilder()
        .setReplyId(TransportRpc.getPeerId(1).toByteString())
        .setSuccess(true);
    var voteReply = new TransportRpc.RaftReply(vote.build().toByteArray());

    transports
        .get(1)
        .registerRequestHandler(
            TransportRpc.RaftCall.class,
            call ->
                call.operation() == Op.REQUEST_VOTE
                    ? CompletableFuture.completedFuture(voteReply)
                    : new CompletableFuture<>());

    RaftServer server = stateMachine.getServer().join();
    waitUntil(() -> server.getLifeCycleState() == LifeCycle.State.CLOSED);
    assertThat(log.findLeaderIndex()).isEmpty();
  }

  private void assertLogDirectoryIsSynced(Executable action) throws Throwable {
    Path eventFile = dataDirectory.resolve("events.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      action.execute();
      recording.dump(eventFile);
    }
    assertThat(RecordingFile.readAllEvents(eventFile))
        .filteredOn(event -> event.hasField("path"))
        .map(event -> Path.of(event.getString("path")))
        .anyMatch(path -> path.startsWith(dataDirectory) && path.endsWith("current"));
  }

  private LogPosition readLastEntry() {
    return log.readStatus().lastEntry();
  }

  /** Sends the entries from {@code firstIndex} of a log whose entries have {@code entryTerms}. */
  private CompletableFuture<byte[]> sendEntries(int leaderTerm, int firstIndex, int... entryTerms) {
    var request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(createHeader(leaderTerm))
            .setLeaderTerm(leaderTerm)
            .setLeaderCommit(-1);
    LogHistory history = emptyHistory;
    for (int index = 0; index < entryTerms.length; index++) {
      LogEntryProto entry = createEntry(entryTerms[index], index);
      history = history.appendCommand(HistoryGuard.identifyCommand(entry));
      if (index < firstIndex) {
        request.setPreviousLog(TermIndex.valueOf(entry).toProto());
      } else {
        request.addEntries(entry);
      }
    }
    return sendCall(Op.APPEND_ENTRIES, request.build(), history);
  }

  private CompletableFuture<byte[]> sendCall(
      Op operation, MessageLite request, LogHistory history) {
    var sender = new HistoryGuard.Sender(0, history, false, null);
    Transport transport = transports.getFirst();
    return transport
        .sendRequest(
            transport.getLocalAddress(),
            new TransportRpc.RaftCall(operation, request.toByteArray(), sender),
            Duration.ofSeconds(30))
        .thenApply(TransportRpc.RaftReply::protobuf);
  }

  private static long getMatchIndex(CompletableFuture<byte[]> reply) throws IOException {
    return AppendEntriesReplyProto.parseFrom(reply.join()).getMatchIndex();
  }

  private static RaftRpcRequestProto createHeader(int senderIndex) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(TransportRpc.getPeerId(senderIndex).toByteString())
        .setReplyId(TransportRpc.getPeerId(0).toByteString())
        .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(RatisLog.GROUP_ID.toByteString()))
        .build();
  }

  private static LogEntryProto createEntry(long term, long index) {
    LogEntryProto.Builder entry = LogEntryProto.newBuilder().setTerm(term).setIndex(index);
    entry
        .getStateMachineLogEntryBuilder()
        .setClientId(CLIENT_ID)
        .setCallId(term << 32 | index)
        .setLogData(ByteString.copyFrom(LogEntry.encodeCommand(new Command.ReserveTableId())));
    return entry.build();
  }
}
