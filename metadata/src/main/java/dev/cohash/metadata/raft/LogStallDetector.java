package dev.cohash.metadata.raft;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import org.apache.ratis.server.raftlog.RaftLog;
import org.slf4j.LoggerFactory;

/** Detects that a log has unsynced entries, and has synced none for a timeout. Thread-safe. */
final class LogStallDetector {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private final Stopwatch stallTime = Stopwatch.createUnstarted();
  private long lastFlushIndex = RaftLog.INVALID_LOG_INDEX;
  private boolean wasStalled;

  /** A stall is timed from the first call that sees it. */
  synchronized boolean detectStall(RaftLog log) {
    long lastIndex = log.getNextIndex() - 1;
    long flushIndex = log.getFlushIndex();
    if (flushIndex >= lastIndex) {
      stallTime.reset();
    } else if (flushIndex != lastFlushIndex || !stallTime.isRunning()) {
      stallTime.reset().start();
    }
    lastFlushIndex = flushIndex;
    boolean isStalled = stallTime.elapsed().compareTo(STALL_TIMEOUT) > 0;
    if (isStalled && !wasStalled) {
      LoggerFactory.getLogger(LogStallDetector.class)
          .warn(
              "The metadata log has not synced entry {} within {} ms. This coordinator stops leading; check its disk",
              flushIndex + 1,
              STALL_TIMEOUT.toMillis());
    }
    wasStalled = isStalled;
    return isStalled;
  }
}
