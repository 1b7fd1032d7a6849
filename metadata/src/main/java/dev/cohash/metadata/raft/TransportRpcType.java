package dev.cohash.metadata.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.Function;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/**
 * Plugs {@link TransportRpc} and {@link RewindingLeaderState} into Ratis, which instantiates this
 * class by name.
 */
public final class TransportRpcType implements RpcType {
  private static final String FACTORY_KEY = "cohash.rpc.factory";
  private static final Duration ADDITION_CHECK_INTERVAL = Duration.ofSeconds(1);

  private record Factory(Function<RaftServer, RaftServerRpc> constructor) implements ServerFactory {
    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      return constructor.apply(server);
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division division, LeaderState leaderState, FollowerInfo follower) {
      LogAppender appender =
          LogAppender.newLogAppenderDefault(
              division, new RewindingLeaderState(leaderState), follower);
      if (leaderState.isFollowerBootstrapping(follower)) {
        Thread.startVirtualThread(() -> monitorAddition(appender, leaderState));
      }
      return appender;
    }

    /**
     * Makes the leader check a new member's progress, so that it abandons the addition of one that
     * has failed. By itself, Ratis checks only after that member's replies, or while it is idle.
     */
    private static void monitorAddition(LogAppender appender, LeaderState leaderState) {
      do {
        Uninterruptibles.sleepUninterruptibly(ADDITION_CHECK_INTERVAL);
        leaderState.onFollowerSuccessAppendEntries(appender.getFollower());
      } while (appender.isRunning() && leaderState.isFollowerBootstrapping(appender.getFollower()));
    }

    @Override
    public RpcType getRpcType() {
      return new TransportRpcType();
    }
  }

  /** Selects this type in {@code properties}, and returns the server's parameters. */
  static Parameters configureRpc(
      RaftProperties properties, Function<RaftServer, RaftServerRpc> constructor) {
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    Parameters parameters = new Parameters();
    parameters.put(FACTORY_KEY, new Factory(constructor), Factory.class);
    return parameters;
  }

  @Override
  public String name() {
    return TransportRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return parameters.getNonNull(FACTORY_KEY, Factory.class);
  }
}
