package dev.cohash.node.replication;

import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.VerifyProcess;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a {@link VerifyProcess} for as long as the process runs without a pause. Only memory
 * has it, so no copy of the disk does. Confined to the event loop.
 */
final class ProcessVerification {
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(2);

  /** Less than ACCEPT METADATA waits for a witness before it continues without that one. */
  private static final Duration MAX_TICK_GAP = Duration.ofSeconds(4);

  private final EventLoop eventLoop;
  private @Nullable MetadataVersion verifiedVersion;
  private long lastTickNanos;

  ProcessVerification(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    lastTickNanos = eventLoop.getTimeNanos();
    eventLoop.scheduleRepeatedly(TICK_INTERVAL, this::detectPause);
  }

  void recordVersion(MetadataVersion version) {
    detectPause();
    if (verifiedVersion == null) {
      verifiedVersion = version;
    }
  }

  /** {@code version} is the newest on which the node has acted. */
  boolean isVerified(MetadataVersion version) {
    detectPause();
    return verifiedVersion != null && version.includesVersion(verifiedVersion);
  }

  private void detectPause() {
    long nowNanos = eventLoop.getTimeNanos();
    if (nowNanos - lastTickNanos > MAX_TICK_GAP.toNanos()) {
      verifiedVersion = null;
    }
    lastTickNanos = nowNanos;
  }
}
