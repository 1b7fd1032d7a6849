package dev.cohash.node.replication;

import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.VerificationStatus;
import dev.cohash.rpc.replication.VerifyProcess;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Remembers a {@link VerifyProcess} until it expires or the process is paused. Only memory has it,
 * so no copy of the disk does. Confined to the event loop.
 */
final class ProcessVerification {
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(2);

  /** Less than ACCEPT METADATA waits for a witness before it continues without that one. */
  private static final Duration MAX_TICK_GAP = Duration.ofSeconds(4);

  private record Verification(MetadataVersion version, long startNanos) {}

  private final EventLoop eventLoop;
  private @Nullable Verification pendingVerification;
  private @Nullable Verification verification;
  private boolean isRestoreExcluded;
  private long lastReportNanos;
  private long lastTickNanos;

  ProcessVerification(EventLoop eventLoop, MetadataVersion storedVersion) {
    // An empty node gets its first version from a majority of verified coordinators.
    isRestoreExcluded = !storedVersion.hasPlacement();
    this.eventLoop = eventLoop;
    lastTickNanos = eventLoop.getTimeNanos();
    lastReportNanos = lastTickNanos;
    eventLoop.scheduleRepeatedly(TICK_INTERVAL, this::detectPause);
  }

  void recordVersion(MetadataVersion version, MetadataVersion currentVersion) {
    detectPause();
    isRestoreExcluded |= currentVersion.includesVersion(version);
    pendingVerification = new Verification(version, lastReportNanos);
  }

  /** Call it for each report. {@code version} is the newest on which the node has acted. */
  VerificationStatus updateStatus(MetadataVersion version) {
    detectPause();
    lastReportNanos = eventLoop.getTimeNanos();
    if (pendingVerification != null && version.includesVersion(pendingVerification.version())) {
      verification = pendingVerification;
      pendingVerification = null;
      isRestoreExcluded = true;
    }
    if (verification != null
        && lastReportNanos - verification.startNanos() < VerifyProcess.VALIDITY.toNanos()) {
      return VerificationStatus.VERIFIED;
    }
    return isRestoreExcluded && version.hasPlacement()
        ? VerificationStatus.EXPIRED
        : VerificationStatus.UNVERIFIED;
  }

  private void detectPause() {
    long nowNanos = eventLoop.getTimeNanos();
    if (nowNanos - lastTickNanos > MAX_TICK_GAP.toNanos()) {
      verification = null;
      pendingVerification = null;
    }
    lastTickNanos = nowNanos;
  }
}
