package dev.cohash.dispatch.attempt;

import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.AttemptTiming.Purpose;
import dev.cohash.dispatch.protocol.Poll;
import dev.cohash.dispatch.protocol.Progress;
import dev.cohash.dispatch.protocol.Report;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** A request for some partitions from one peer. It has one outstanding {@link Poll}. */
public final class Attempt {
  private static final long MAX_WAIT_MILLIS = 100;
  private static final long MIN_WAIT_MILLIS = 5;
  private static final long MIN_RETRANSMIT_NANOS = Duration.ofMillis(200).toNanos();

  /** A retransmission omits a larger fragment, whose copies would delay pings and cancellations. */
  private static final int MAX_RETRANSMITTED_FRAGMENT_BYTES = 8 << 10;

  private final Requester requester;
  private final long id;
  private final Address peer;
  private final boolean isDirect;
  private final LongSupplier remainingNanos;
  private final Function<PartitionSet, Assignment> assignmentFactory;
  private final int fragmentBytes;
  private final AttemptMeter meter;
  private PartitionSet partitions;
  private Progress progress;

  /** The partitions that had started when their replica restarted, or their last one failed. */
  private PartitionSet interrupted = PartitionSet.EMPTY;

  private boolean isKnownToPeer;
  private boolean hasReport;
  private boolean isAnswered;
  private boolean awaitsFinalReport;
  private int sequenceNumber;
  private long dueNanos;
  private long retransmitDelayNanos;

  Attempt(
      Requester requester,
      Address peer,
      boolean isDirect,
      Purpose purpose,
      PartitionSet partitions,
      LongSupplier remainingNanos,
      int fragmentBytes,
      Function<PartitionSet, Assignment> assignmentFactory) {
    this.fragmentBytes = fragmentBytes;
    this.requester = requester;
    this.peer = peer;
    this.isDirect = isDirect;
    this.partitions = partitions;
    this.remainingNanos = remainingNanos;
    this.assignmentFactory = assignmentFactory;
    id = requester.getRandom().nextLong();
    meter =
        new AttemptMeter(
            id,
            peer,
            purpose,
            partitions.getCount(),
            requester.getTransport().getEventLoop().getTimeNanos());
    progress = Progress.createIdle(PartitionSet.EMPTY, new Usage(partitions.getCount(), 0));
  }

  long getId() {
    return id;
  }

  AttemptMeter getMeter() {
    return meter;
  }

  public Address getPeer() {
    return peer;
  }

  /** Returns whether the peer executes the partitions itself, rather than aggregating them. */
  public boolean isDirect() {
    return isDirect;
  }

  /** Returns the partitions that this attempt still requests. */
  public PartitionSet getPartitions() {
    return partitions;
  }

  /** Returns the last reported progress. */
  public Progress getProgress() {
    return progress;
  }

  /** Returns the partitions that may have started, although no result of them has arrived. */
  PartitionSet getOverrunning() {
    return awaitsFinalReport ? partitions : getStarted();
  }

  private PartitionSet getStarted() {
    return progress.overrunning().plus(progress.finished());
  }

  /** Returns the started partitions that later reports of the peer omit. */
  PartitionSet getInterrupted() {
    return interrupted;
  }

  /** Returns whether the peer has answered a poll of this attempt. */
  boolean hasReport() {
    return hasReport;
  }

  /** Returns whether the last poll is answered, so that no further report will arrive. */
  boolean isAnswered() {
    return isAnswered;
  }

  boolean awaitsFinalReport() {
    return awaitsFinalReport;
  }

  /** Records {@code report}; returns false if it does not answer the outstanding poll. */
  boolean recordReport(Report report) {
    if (report.sequenceNumber() != sequenceNumber) {
      return false;
    }
    isKnownToPeer = report.progress() != null;
    hasReport = true;
    isAnswered = true;
    awaitsFinalReport = false;
    if (report.progress() == null) {
      interrupted = interrupted.plus(getStarted());
    } else {
      progress = report.progress();
      partitions = partitions.minus(progress.unavailable());
      // A replica refuses a partition for its version or checksum, whatever its rows cost.
      if (!isDirect) {
        interrupted =
            interrupted.plus(progress.overrunning().intersectWith(progress.unavailable()));
      }
    }
    return true;
  }

  void retainPartitions(PartitionSet required) {
    partitions = partitions.intersectWith(required);
  }

  void sendNextPoll(long nowNanos) {
    awaitsFinalReport = false;
    // Shorter polls near the deadline bring the last finished partitions in time.
    long remainingMillis = Duration.ofNanos(remainingNanos.getAsLong()).toMillis();
    replacePoll(
        nowNanos, Math.clamp(Math.abs(remainingMillis) / 4, MIN_WAIT_MILLIS, MAX_WAIT_MILLIS));
  }

  void sendFinalPoll(long nowNanos, Duration maxWait) {
    awaitsFinalReport = true;
    replacePoll(nowNanos, maxWait.toMillis());
  }

  private void replacePoll(long nowNanos, long waitMillis) {
    sequenceNumber++;
    isAnswered = false;
    dueNanos = nowNanos + Duration.ofMillis(waitMillis).toNanos();
    retransmitDelayNanos =
        MIN_RETRANSMIT_NANOS
            + (isKnownToPeer ? 0 : 2 * Task.estimateDeliveryTime(fragmentBytes).toNanos());
    sendPoll((int) waitMillis, !isKnownToPeer);
  }

  /** Probes the peer if its report is overdue, and retransmits with exponential backoff. */
  void checkTimeout(long nowNanos) {
    long overdueNanos = nowNanos - dueNanos;
    if (overdueNanos > 0) {
      requester.getDetector().probePeer(peer);
    }
    if (overdueNanos > retransmitDelayNanos) {
      retransmitDelayNanos = 2 * overdueNanos;
      // A peer that lacks the assignment reports no progress, and gets it with the next poll.
      sendPoll(0, !isKnownToPeer && fragmentBytes <= MAX_RETRANSMITTED_FRAGMENT_BYTES);
    }
  }

  void sendCancellation() {
    Poll poll = new Poll(id, sequenceNumber + 1, 0, 0, PartitionSet.EMPTY, null, false);
    requester.getTransport().sendMessage(peer, poll);
  }

  private void sendPoll(int waitMillis, boolean hasAssignment) {
    Assignment assignment =
        hasAssignment && !awaitsFinalReport ? assignmentFactory.apply(partitions) : null;
    Poll poll =
        new Poll(
            id,
            sequenceNumber,
            waitMillis,
            remainingNanos.getAsLong(),
            partitions,
            assignment,
            awaitsFinalReport);
    requester.getTransport().sendMessage(peer, poll);
  }
}
