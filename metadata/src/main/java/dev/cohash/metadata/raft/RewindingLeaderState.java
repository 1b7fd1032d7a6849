package dev.cohash.metadata.raft;

import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.LoggerFactory;

/**
 * Resets a follower's match index when the follower lacks entries that it has acknowledged, because
 * its disk was wiped or restored from a backup. Ratis never lowers a match index, and returns to it
 * after each rejection, so it would not find where the logs diverge until the next election. See
 * journal/metadata.md.
 */
record RewindingLeaderState(LeaderState delegate) implements LeaderState {
  /** Runs on the appender's thread, between two of its requests. */
  @Override
  public void onAppendEntriesReply(LogAppender appender, AppendEntriesReplyProto reply) {
    FollowerInfo follower = appender.getFollower();
    if (reply.getResult() == AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= follower.getMatchIndex()) {
      LoggerFactory.getLogger(RewindingLeaderState.class)
          .warn(
              "Coordinator {} acknowledged log index {}, but now requests index {}; resending",
              follower.getId(),
              follower.getMatchIndex(),
              reply.getNextIndex());
      // Only setSnapshotIndex can lower the match index. No entry is known to match, as after an
      // election: the entries before the reply's nextIndex may be uncommitted ones of an old term.
      follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
      follower.setNextIndex(reply.getNextIndex());
    }
    if (reply.getResult() == AppendResult.INCONSISTENCY
        && reply.getNextIndex() == RaftLog.LEAST_VALID_LOG_INDEX
        && appender.getServer().getStateMachine().getLatestSnapshot() != null) {
      // An index before the log's first makes Ratis send the snapshot. A replay of the entries that
      // it covers could have another outcome; see StateFingerprint.
      follower.computeNextIndex(_ -> RaftLog.INVALID_LOG_INDEX);
    }
    delegate.onAppendEntriesReply(appender, reply);
  }

  @Override
  public void restart(LogAppender appender) {
    delegate.restart(appender);
  }

  @Override
  public AppendEntriesRequestProto newAppendEntriesRequestProto(
      FollowerInfo follower, List<LogEntryProto> entries, TermIndex previous, long callId) {
    return delegate.newAppendEntriesRequestProto(follower, entries, previous, callId);
  }

  @Override
  public void checkHealth(FollowerInfo follower) {
    delegate.checkHealth(follower);
  }

  @Override
  public boolean onFollowerTerm(FollowerInfo follower, long followerTerm) {
    return delegate.onFollowerTerm(follower, followerTerm);
  }

  @Override
  public void onFollowerCommitIndex(FollowerInfo follower, long commitIndex) {
    delegate.onFollowerCommitIndex(follower, commitIndex);
  }

  @Override
  public void onFollowerSuccessAppendEntries(FollowerInfo follower) {
    delegate.onFollowerSuccessAppendEntries(follower);
  }

  @Override
  public boolean isFollowerBootstrapping(FollowerInfo follower) {
    return delegate.isFollowerBootstrapping(follower);
  }
}
