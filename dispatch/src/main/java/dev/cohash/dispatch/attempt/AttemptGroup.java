package dev.cohash.dispatch.attempt;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.protocol.Assignment;
import dev.cohash.dispatch.protocol.AttemptTiming.Purpose;
import dev.cohash.dispatch.protocol.CellLayout;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Report;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.dispatch.protocol.Usage;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.membership.FailureDetector.PeerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the attempts for one task and collects their results, each partition at most once. Its owner
 * decides which attempts to start. Confined to the event loop.
 */
public final class AttemptGroup {
  /** The owner of a group. */
  public interface Listener {
    /** Runs after each report and at least every {@link #TICK_INTERVAL}, until the group closes. */
    void handleChange();
  }

  static final Duration TICK_INTERVAL = Duration.ofMillis(15);

  private final Requester requester;
  private final EventLoop eventLoop;
  private final Task task;
  private long deadlineNanos;
  private final Duration downTimeout;
  private final IntToLongFunction contentIds;
  private final Listener listener;
  private final DisjointResults results = new DisjointResults();
  private final ResultMemory resultMemory;
  private final List<Attempt> activeAttempts = new ArrayList<>();
  private final List<Attempt> allAttempts = new ArrayList<>();
  private final GroupMeter meter;
  private PartitionSet required = PartitionSet.EMPTY;

  /** The partitions of a write that a peer has had no memory for. They are left to a retry. */
  private PartitionSet deferred = PartitionSet.EMPTY;

  private @Nullable RemoteError deferralError;
  private boolean isEnding;
  private @Nullable RemoteError error;
  private EventLoop.Timer tickTimer = () -> {};

  public AttemptGroup(
      Requester requester,
      Task task,
      long deadlineNanos,
      IntToLongFunction contentIds,
      Listener listener) {
    this.requester = requester;
    this.task = task;
    this.deadlineNanos = deadlineNanos;
    this.contentIds = contentIds;
    resultMemory =
        new ResultMemory(
            MemoryPool.getProcessPool(),
            task,
            "partial results",
            requester.getTransport().getEventLoop(),
            this::failGroup);
    this.listener = listener;
    eventLoop = requester.getTransport().getEventLoop();
    downTimeout = new RoundBudget(eventLoop.getTimeNanos(), deadlineNanos).getDownTimeout();
    meter = new GroupMeter(allAttempts, eventLoop.getTimeNanos());
    scheduleTick();
  }

  public GroupMeter getMeter() {
    return meter;
  }

  /** Returns the silence after which this task stops waiting for a peer. */
  public Duration getDownTimeout() {
    return downTimeout;
  }

  /**
   * Returns the status of {@code peer}, by timeouts that fit this task's deadline. A write counts
   * on a peer until it is down.
   */
  public PeerStatus getPeerStatus(Address peer) {
    if (task.isWrite()) {
      return requester.getDetector().isDown(peer, downTimeout)
          ? PeerStatus.SUSPECTED
          : PeerStatus.RESPONSIVE;
    }
    return requester.getDetector().getStatus(peer, downTimeout, task.estimateDeliveryTime());
  }

  /** Moves the deadline to {@code timeNanos} if that is earlier. */
  void limitDeadline(long timeNanos) {
    deadlineNanos += Math.min(0, timeNanos - deadlineNanos);
  }

  private long getRemainingNanos() {
    return deadlineNanos - eventLoop.getTimeNanos();
  }

  /** Sets the partitions to collect, and discards the results and attempts for all others. */
  public void setRequired(PartitionSet partitions) {
    required = partitions;
    results.retainResults(partitions);
    trimAttempts();
  }

  /** Adds results of an earlier task with the same fragment, before any attempt starts. */
  public void addResults(List<PartialResult> earlierResults) {
    earlierResults.forEach(results::addResult);
  }

  /** Returns the required partitions that have no result, and are not deferred. */
  public PartitionSet getPending() {
    PartitionSet missing = required.minus(results.getIncluded());
    return deferred.isEmpty() ? missing : missing.minus(deferred);
  }

  public PartitionSet getIncluded() {
    return results.getIncluded();
  }

  public List<PartialResult> getResults() {
    return results.getResults();
  }

  /** Returns the memory that the results need once they are decoded. */
  public long getResultBytes() {
    return results.getByteCount();
  }

  public @Nullable RemoteError getError() {
    return error;
  }

  /** Returns why partitions are deferred. The owner reports it once all others have ended. */
  public @Nullable RemoteError getDeferralError() {
    return deferralError;
  }

  /** Returns the attempts that still request a partition. */
  public List<Attempt> getActiveAttempts() {
    return Collections.unmodifiableList(activeAttempts);
  }

  public List<Attempt> getAllAttempts() {
    return Collections.unmodifiableList(allAttempts);
  }

  public Usage getUsage() {
    Usage usage = Usage.NONE;
    for (Attempt attempt : allAttempts) {
      usage = usage.plus(attempt.getProgress().usage());
    }
    return usage;
  }

  /** Returns the pending partitions that an attempt last reported as running. */
  public PartitionSet getRunning() {
    return PartitionSet.collectUnion(activeAttempts, attempt -> attempt.getProgress().running())
        .intersectWith(getPending());
  }

  /**
   * Returns the pending partitions whose absence may depend on their rows: those that an attempt
   * last reported as overrunning or as finished, those that a failure interrupted, and those whose
   * final report has not arrived.
   */
  public PartitionSet getOverrunning() {
    return PartitionSet.collectUnion(activeAttempts, Attempt::getOverrunning)
        .plus(PartitionSet.collectUnion(allAttempts, Attempt::getInterrupted))
        .intersectWith(getPending());
  }

  /**
   * Returns the partitions that were requested from a peer which has reported to this group, and is
   * silent now. A step that started after that report may be the cause.
   */
  PartitionSet findPartitionsOfSilencedPeers() {
    return PartitionSet.collectUnion(
        activeAttempts,
        attempt ->
            getPeerStatus(attempt.getPeer()) != PeerStatus.RESPONSIVE
                    && hasReportFrom(attempt.getPeer())
                ? attempt.getPartitions()
                : PartitionSet.EMPTY);
  }

  private boolean hasReportFrom(Address peer) {
    return allAttempts.stream()
        .anyMatch(attempt -> attempt.hasReport() && attempt.getPeer().equals(peer));
  }

  /** Returns whether {@link #requestFinalReports} would poll a peer. */
  public boolean needsFinalReports() {
    return activeAttempts.stream().anyMatch(this::needsFinalReport);
  }

  /**
   * A report is sent early if all steps are short, so a step that has started since the last one
   * may be missing because of its cost. The result of a silent peer is missing at any cost.
   */
  private boolean needsFinalReport(Attempt attempt) {
    return !attempt.getOverrunning().containsAll(attempt.getPartitions())
        && getPeerStatus(attempt.getPeer()) == PeerStatus.RESPONSIVE;
  }

  /**
   * Sends the last polls of this group. Until {@link #resumePolling}, its owner must start no
   * attempt, and further calls have no effect.
   *
   * @param timeout the time for which the owner waits for the reports
   */
  public void requestFinalReports(Duration timeout) {
    if (!isEnding) {
      isEnding = true;
      for (Attempt attempt : activeAttempts) {
        if (needsFinalReport(attempt)) {
          attempt.sendFinalPoll(eventLoop.getTimeNanos(), timeout.dividedBy(2));
        }
      }
    }
  }

  /** Undoes {@link #requestFinalReports}, if it has been called. */
  public void resumePolling() {
    if (isEnding) {
      isEnding = false;
      for (Attempt attempt : activeAttempts) {
        if (error == null && (attempt.isAnswered() || attempt.awaitsFinalReport())) {
          attempt.sendNextPoll(eventLoop.getTimeNanos());
        }
      }
    }
  }

  /** Returns whether {@link #requestFinalReports} is in effect. */
  public boolean isEnding() {
    return isEnding;
  }

  public boolean awaitsFinalReports() {
    return activeAttempts.stream().anyMatch(Attempt::awaitsFinalReport);
  }

  /**
   * Returns the required partitions that have been executed, whether or not a result has arrived.
   */
  public PartitionSet getFinished() {
    return PartitionSet.collectUnion(activeAttempts, attempt -> attempt.getProgress().finished())
        .intersectWith(required)
        .plus(getIncluded());
  }

  /** Returns the required partitions that are finished or partly read. */
  public PartitionSet getContributing() {
    return PartitionSet.collectUnion(activeAttempts, attempt -> attempt.getProgress().partlyRead())
        .intersectWith(required)
        .plus(getFinished());
  }

  /** Stops requesting {@code partitions} in {@code attempt}; they stay required. */
  void withdrawPartitions(Attempt attempt, PartitionSet partitions) {
    attempt.retainPartitions(attempt.getPartitions().minus(partitions));
    trimAttempts();
  }

  /** Starts an attempt that {@code replica} executes itself, because an earlier one has not. */
  public void startDirectAttempt(Address replica, PartitionSet partitions) {
    startAttempt(replica, partitions, Purpose.FAILOVER, null);
  }

  /** Starts an attempt that {@code aggregator} passes on to the nodes of its cell. */
  public void startAttempt(
      Address aggregator,
      PartitionSet partitions,
      Function<PartitionSet, CellLayout> layoutFactory) {
    startAttempt(aggregator, partitions, Purpose.FIRST, layoutFactory);
  }

  /** Starts an attempt, which {@code peer} aggregates unless {@code layoutFactory} is null. */
  void startAttempt(
      Address peer,
      PartitionSet partitions,
      Purpose purpose,
      @Nullable Function<PartitionSet, CellLayout> layoutFactory) {
    Attempt attempt =
        new Attempt(
            requester,
            peer,
            layoutFactory == null,
            purpose,
            partitions,
            this::getRemainingNanos,
            task.fragment().length,
            requested ->
                new Assignment(
                    task,
                    getRemainingNanos(),
                    Arrays.stream(requested.toIndexes()).mapToLong(contentIds).toArray(),
                    layoutFactory == null ? null : layoutFactory.apply(requested)));
    activeAttempts.add(attempt);
    allAttempts.add(attempt);
    requester.addReportHandler(attempt.getId(), report -> handleReport(attempt, report));
    attempt.sendNextPoll(eventLoop.getTimeNanos());
  }

  /** Cancels the active attempts. */
  public void closeGroup() {
    tickTimer.cancelTimer();
    for (Attempt attempt : activeAttempts) {
      attempt.sendCancellation();
      requester.removeReportHandler(attempt.getId());
    }
    activeAttempts.clear();
    resultMemory.setByteCount(0);
  }

  private void handleReport(Attempt attempt, Report report) {
    attempt.getMeter().recordReport(report, eventLoop.getTimeNanos());
    RemoteError reported = report.error();
    if (reported != null && task.isWrite() && MemoryPool.CONTENTION_HINT.equals(reported.hint())) {
      deferPartitions(attempt, reported);
      listener.handleChange();
      return;
    }
    if (reported != null) {
      error = reported;
    }
    PartialResult result = report.result();
    if (result != null && required.containsAll(result.partitions())) {
      results.addResult(result);
      reserveResults();
    }
    if (attempt.recordReport(report)) {
      attempt.retainPartitions(getPending());
      if (attempt.getPartitions().isEmpty()) {
        // The peer has usually finished too, and then needs no cancellation.
        removeAttempt(attempt, result == null);
      } else if (error == null && !isEnding) {
        attempt.sendNextPoll(eventLoop.getTimeNanos());
      }
    }
    if (result != null) {
      trimAttempts();
    }
    listener.handleChange();
  }

  /** Failing the task instead would discard minutes of work on every other node. */
  private void deferPartitions(Attempt attempt, RemoteError cause) {
    removeAttempt(attempt, false);
    PartitionSet unassigned =
        attempt
            .getPartitions()
            .minus(PartitionSet.collectUnion(activeAttempts, Attempt::getPartitions));
    if (!unassigned.isEmpty()) {
      deferred = deferred.plus(unassigned);
      deferralError = cause;
    }
  }

  private void failGroup(RemoteError cause) {
    error = cause;
    listener.handleChange();
  }

  private void reserveResults() {
    RemoteError memoryError =
        resultMemory.setByteCount(
            results.getResults().stream().mapToLong(result -> result.rows().length).sum());
    if (memoryError != null) {
      error = memoryError;
    }
  }

  private void trimAttempts() {
    PartitionSet pending = getPending();
    for (Attempt attempt : List.copyOf(activeAttempts)) {
      attempt.retainPartitions(pending);
      if (attempt.getPartitions().isEmpty()) {
        removeAttempt(attempt, true);
      }
    }
  }

  private void removeAttempt(Attempt attempt, boolean sendsCancellation) {
    activeAttempts.remove(attempt);
    attempt.getMeter().recordEnd(eventLoop.getTimeNanos());
    requester.removeReportHandler(attempt.getId());
    if (sendsCancellation) {
      attempt.sendCancellation();
    }
  }

  private void scheduleTick() {
    long dueNanos = eventLoop.getTimeNanos() + TICK_INTERVAL.toNanos();
    tickTimer =
        eventLoop.scheduleTask(
            TICK_INTERVAL,
            () -> {
              requester.getDetector().recordLocalDelay(dueNanos);
              scheduleTick();
              long nowNanos = eventLoop.getTimeNanos();
              activeAttempts.stream()
                  .filter(attempt -> !isEnding || attempt.awaitsFinalReport())
                  .forEach(attempt -> attempt.checkTimeout(nowNanos));
              listener.handleChange();
            });
  }
}
