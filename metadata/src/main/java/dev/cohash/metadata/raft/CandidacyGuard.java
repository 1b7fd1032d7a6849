package dev.cohash.metadata.raft;

import java.io.IOException;
import java.lang.reflect.Method;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedSupplier;

/**
 * Keeps a coordinator from starting elections while its log does not list it as a member. Ratis
 * closes the server of such a candidate, although it may be catching up to be added. Its callers
 * hold the lock of {@link TransportRpc}.
 */
final class CandidacyGuard {
  private final ClientId clientId = ClientId.randomId();
  private boolean isPaused;

  /** Runs the handler of a Raft message, which may start the election timer. */
  <T> T runCall(RaftServer server, boolean mayChangeMembers, CheckedSupplier<T, IOException> call)
      throws IOException {
    startIfExcluded(server);
    setPaused(server, mayChangeMembers || !isMember(server));
    try {
      return call.get();
    } finally {
      setPaused(server, !isMember(server));
    }
  }

  /**
   * Ratis leaves a server in the state STARTING unless both the current and the previous members
   * include it. It then refuses to pause, and also to vote, although an interrupted change of the
   * members may need that vote. No public method ends this state without a leader.
   */
  private void startIfExcluded(RaftServer server) throws IOException {
    RaftServer.Division division = server.getDivision(RatisLog.GROUP_ID);
    if (division.getInfo().getLifeCycleState() != LifeCycle.State.STARTING) {
      return;
    }
    // The election timer takes this lock, so it cannot expire before the pause.
    synchronized (division) {
      try {
        Method start = division.getClass().getDeclaredMethod("startAsPeer", RaftPeerRole.class);
        start.setAccessible(true);
        start.invoke(division, RaftPeerRole.FOLLOWER);
      } catch (ReflectiveOperationException exception) {
        throw new IOException("cannot start the Raft server as a follower", exception);
      }
      setPaused(server, true);
    }
  }

  private static boolean isMember(RaftServer server) throws IOException {
    return server.getDivision(RatisLog.GROUP_ID).getRaftConf().getCurrentPeers().stream()
        .anyMatch(peer -> peer.getId().equals(server.getId()));
  }

  private void setPaused(RaftServer server, boolean shouldPause) throws IOException {
    if (isPaused == shouldPause) {
      return;
    }
    long callId = CallId.getAndIncrement();
    RaftClientReply reply =
        server.leaderElectionManagement(
            shouldPause
                ? LeaderElectionManagementRequest.newPause(
                    clientId, server.getId(), RatisLog.GROUP_ID, callId)
                : LeaderElectionManagementRequest.newResume(
                    clientId, server.getId(), RatisLog.GROUP_ID, callId));
    if (!reply.isSuccess()) {
      throw new IOException(reply.getException());
    }
    isPaused = shouldPause;
  }
}
