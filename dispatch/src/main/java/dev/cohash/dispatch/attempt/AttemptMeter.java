package dev.cohash.dispatch.attempt;

import dev.cohash.dispatch.protocol.AttemptTiming;
import dev.cohash.dispatch.protocol.AttemptTiming.Purpose;
import dev.cohash.dispatch.protocol.AttemptTiming.Status;
import dev.cohash.dispatch.protocol.Report;
import dev.cohash.dispatch.protocol.Timings;
import dev.cohash.rpc.Address;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Relates the {@link Timings} that the peer of one attempt reports to the requester's clock. */
final class AttemptMeter {
  private final long attemptId;
  private final Address peer;
  private final Purpose purpose;
  private final int partitionCount;
  private final long requestNanos;

  /** What an aggregator has reported, on its own clock, by attempt id. */
  private final Map<Long, AttemptTiming> nodeAttempts = new LinkedHashMap<>();

  private @Nullable Timings latestTimings;
  private long arrivalNanos;
  private long endNanos;
  private long resultBytes;
  private boolean hasResult;
  private boolean isOpen = true;

  /** Whether an aggregator has sent the final timing to its own requester. */
  boolean isReported;

  AttemptMeter(long attemptId, Address peer, Purpose purpose, int partitionCount, long nowNanos) {
    this.attemptId = attemptId;
    this.peer = peer;
    this.purpose = purpose;
    this.partitionCount = partitionCount;
    requestNanos = nowNanos;
  }

  void recordReport(Report report, long nowNanos) {
    if (report.result() != null) {
      hasResult = true;
      resultBytes += report.result().rows().length;
      endNanos = nowNanos;
    }
    Timings timings = report.timings();
    if (timings == null) {
      return;
    }
    // The report with the least transit time gives the best estimate of the peer's start.
    long peerStartNanos = nowNanos - timings.elapsedNanos();
    if (latestTimings == null || peerStartNanos - arrivalNanos < 0) {
      arrivalNanos = peerStartNanos;
    }
    if (latestTimings == null || timings.elapsedNanos() >= latestTimings.elapsedNanos()) {
      latestTimings = timings;
    }
    for (AttemptTiming attempt : timings.attempts()) {
      nodeAttempts.merge(
          attempt.attemptId(), attempt, (old, next) -> old.status() == Status.OPEN ? next : old);
    }
  }

  void recordEnd(long nowNanos) {
    isOpen = false;
    if (!hasResult) {
      endNanos = nowNanos;
    }
  }

  boolean isOpen() {
    return isOpen;
  }

  boolean isCanceled() {
    return !isOpen && !hasResult;
  }

  @Nullable Timings getLatestTimings() {
    return latestTimings;
  }

  /**
   * Adds the attempts that the peer has aggregated, or else this one, to {@code timings}.
   *
   * @param startNanos the time from which their times count
   */
  void collectTimings(long startNanos, long nowNanos, List<AttemptTiming> timings) {
    for (AttemptTiming attempt : nodeAttempts.values()) {
      boolean isAbandoned = !isOpen && attempt.status() == Status.OPEN;
      timings.add(
          attempt.shiftTimes(
              arrivalNanos - startNanos, isAbandoned ? Status.CANCELED : attempt.status()));
    }
    if (nodeAttempts.isEmpty()) {
      long timingEndNanos = (isOpen ? nowNanos : endNanos) - startNanos;
      Timings latest = latestTimings;
      timings.add(
          new AttemptTiming(
              attemptId,
              peer,
              purpose,
              isOpen ? Status.OPEN : hasResult ? Status.DELIVERED : Status.CANCELED,
              partitionCount,
              requestNanos - startNanos,
              latest == null ? timingEndNanos : arrivalNanos - startNanos,
              timingEndNanos,
              latest == null ? 0 : latest.blockedNanos(),
              resultBytes,
              latest == null ? null : latest.usage()));
    }
  }
}
