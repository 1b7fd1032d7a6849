package dev.cohash.dispatch.node;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.query.RoundBudget;
import dev.cohash.dispatch.attempt.ResultSource;
import dev.cohash.dispatch.protocol.PartialResult;
import dev.cohash.dispatch.protocol.Poll;
import dev.cohash.dispatch.protocol.Progress;
import dev.cohash.dispatch.protocol.Report;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers the polls of one attempt from a {@link ResultSource}. A report never waits past its
 * poll's timeout for a merge, so a large result is not mistaken for silence. Confined to the event
 * loop.
 */
final class PollResponder {
  /** Work stops if the requester does not poll for this long, because it has failed or moved on. */
  private static final Duration LEASE = Duration.ofMillis(1_500);

  /** A write may have worked for minutes, which a pause of its requester must not discard. */
  private static final Duration WRITE_LEASE = LEASE.multipliedBy(20);

  /** The first report of a stalled partition comes this early, so that its hedge starts early. */
  private static final int STALL_REPORT_MILLIS = 10;

  /** Bounds the new input of one merge, and the merged result to which more is added. */
  private static final long MERGE_INPUT_BYTES =
      Math.min(Transport.MAX_MESSAGE_BYTES / 4, Runtime.getRuntime().maxMemory() / 32);

  /** Each report of a large result repeats most groups, so it waits for the other partitions. */
  private static final int LARGE_RESULT_BYTES = 256 << 10;

  private static final int MAX_ROW_BYTES = Transport.MAX_MESSAGE_BYTES / 8 * 7;

  private final Transport transport;
  private final Address requester;
  private final ResultCombiner combiner;
  private final Task task;
  private final Runnable closeListener;
  private final ResultSource source;

  /** From this time on, a large result no longer waits, so that it arrives by the deadline. */
  private final long holdDeadlineNanos;

  private Poll poll;
  private boolean isAnswered = true;
  private boolean isMerging;
  private volatile boolean isClosed;
  private @Nullable PartialResult merged;
  private @Nullable RemoteError mergeError;
  private EventLoop.Timer timer = () -> {};

  /**
   * Creates a responder, which starts when {@code firstPoll} is passed to {@link #handlePoll}.
   *
   * @param sourceFactory creates the source, given its listener
   */
  PollResponder(
      Transport transport,
      Address requester,
      Poll firstPoll,
      Function<Runnable, ResultSource> sourceFactory,
      ResultCombiner combiner,
      Runnable closeListener) {
    this.transport = transport;
    this.requester = requester;
    this.combiner = combiner;
    task = requireNonNull(firstPoll.assignment()).task();
    this.closeListener = closeListener;
    poll = firstPoll;
    long timeoutNanos = requireNonNull(firstPoll.assignment()).timeoutNanos();
    long nowNanos = transport.getEventLoop().getTimeNanos();
    holdDeadlineNanos = new RoundBudget(nowNanos, nowNanos + timeoutNanos).getHalfTimeNanos();
    source = sourceFactory.apply(this::reportIfReady);
  }

  void handlePoll(Poll next) {
    if (next.sequenceNumber() < poll.sequenceNumber()) {
      return;
    }
    // A retransmission may overtake its original, which then names more partitions.
    PartitionSet required = next.partitions().intersectWith(poll.partitions());
    if (required.isEmpty()) {
      closeResponder();
      return;
    }
    poll =
        new Poll(
            next.attemptId(),
            next.sequenceNumber(),
            next.waitMillis(),
            0,
            required,
            null,
            next.isFinal());
    isAnswered = false;
    if (merged != null && !required.containsAll(merged.partitions())) {
      merged = null;
    }
    source.limitDeadline(transport.getEventLoop().getTimeNanos() + next.timeoutNanos());
    if (next.isFinal()) {
      source.requestFinalReports(Duration.ofMillis(next.waitMillis()));
    } else {
      source.resumePolling();
    }
    source.setRequired(required);
    reportIfReady();
    if (!isAnswered) {
      boolean reportsStall = next.assignment() != null && !source.getProgress().stalled().isEmpty();
      int waitMillis = Math.min(next.waitMillis(), reportsStall ? STALL_REPORT_MILLIS : 1_000);
      setTimer(Duration.ofMillis(waitMillis), this::handleTimeout);
    }
  }

  /** Reports {@code error}, after which the requester cancels the attempt. */
  void failAttempt(RemoteError error) {
    mergeError = error;
    reportIfReady();
  }

  private void reportIfReady() {
    if (isAnswered || isClosed) {
      return;
    }
    if (mergeError != null || source.getError() != null) {
      sendReport(null);
    } else if (!isMerging) {
      PartialResult result = prepareResult(merged != null || isReportDue());
      if (result != null || (!isMerging && isReportDue())) {
        sendReport(result);
      }
    }
  }

  private boolean isReportDue() {
    return poll.isFinal() ? !source.awaitsFinalReports() : source.isReportDue();
  }

  private void handleTimeout() {
    sendReport(isMerging ? null : prepareResult(true));
  }

  /**
   * Returns the result to report now, if {@code isRequested}. Returns null if there is none, if it
   * waits for more partitions, or if this call has started its merge.
   */
  private @Nullable PartialResult prepareResult(boolean isRequested) {
    List<PartialResult> results = source.getResults();
    List<PartialResult> inputs = new ArrayList<>();
    long byteCount = 0;
    boolean isFull = false;
    for (PartialResult result : results) {
      if (merged == null || !merged.partitions().intersects(result.partitions())) {
        if (byteCount + result.getByteCount() > MERGE_INPUT_BYTES && !inputs.isEmpty()) {
          isFull = true;
          break;
        }
        inputs.add(result);
        byteCount += result.getByteCount();
      }
    }
    if (merged != null) {
      byteCount += merged.getByteCount();
      // A small result is not merged again, since further arrivals could delay it without end.
      if (merged.getByteCount() > MERGE_INPUT_BYTES
          || byteCount > 2 * MERGE_INPUT_BYTES
          || byteCount < LARGE_RESULT_BYTES) {
        return merged;
      }
      inputs.addFirst(merged);
    }
    if (!isFull && (!isRequested || (byteCount >= LARGE_RESULT_BYTES && awaitsResults(results)))) {
      return null;
    }
    if (inputs.size() < 2 || (merged != null && isPastHoldDeadline() && !isReportDue())) {
      return inputs.isEmpty() ? null : inputs.getFirst();
    }
    startMerge(inputs);
    return null;
  }

  /** Returns whether a partition that is not among {@code results} is expected soon. */
  private boolean awaitsResults(List<PartialResult> results) {
    if (isReportDue() || isPastHoldDeadline()) {
      return false;
    }
    Progress progress = source.getProgress();
    return !PartitionSet.collectUnion(results, PartialResult::partitions)
        .plus(progress.stalled())
        .plus(progress.unavailable())
        .containsAll(poll.partitions());
  }

  private boolean isPastHoldDeadline() {
    // The receipts of a write repeat nothing, and their loss would repeat all their work.
    return task.isWrite() || transport.getEventLoop().getTimeNanos() - holdDeadlineNanos > 0;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startMerge(List<PartialResult> inputs) {
    isMerging = true;
    PartitionSet partitions = PartitionSet.collectUnion(inputs, PartialResult::partitions);
    combiner
        .combineResults(task, inputs, () -> isClosed)
        .whenCompleteAsync(
            (result, failure) -> {
              isMerging = false;
              if (failure != null) {
                mergeError = RemoteError.fromThrowable(failure);
              } else if (poll.partitions().containsAll(partitions)) {
                merged = result;
              }
              reportIfReady();
            },
            transport.getEventLoop());
  }

  /** Returns an error if {@code rows} do not fit into a message. */
  static @Nullable RemoteError checkRowBytes(byte[] rows) {
    return rows.length <= MAX_ROW_BYTES
        ? null
        : RemoteError.fromThrowable(
            MemoryPool.createLimitError(
                "a partial result of %d bytes exceeds the limit of %d bytes"
                    .formatted(rows.length, MAX_ROW_BYTES)));
  }

  private void sendReport(@Nullable PartialResult result) {
    RemoteError error = mergeError != null ? mergeError : source.getError();
    if (error == null && result != null) {
      error = checkRowBytes(result.rows());
    }
    Progress progress = source.getProgress();
    isAnswered = true;
    transport.sendMessage(
        requester,
        new Report(
            poll.attemptId(),
            poll.sequenceNumber(),
            progress,
            error == null ? result : null,
            error,
            source.drainTimings(poll.isFinal())));
    PartitionSet settled =
        progress.unavailable().plus(result == null ? PartitionSet.EMPTY : result.partitions());
    if (error != null || settled.containsAll(poll.partitions())) {
      // If this report is lost, the requester repeats its assignment and the kept results answer.
      closeResponder();
    } else {
      setTimer(task.isWrite() ? WRITE_LEASE : LEASE, this::closeResponder);
    }
  }

  private void setTimer(Duration delay, Runnable task) {
    timer.cancelTimer();
    timer = transport.getEventLoop().scheduleTask(delay, task);
  }

  private void closeResponder() {
    isClosed = true;
    timer.cancelTimer();
    source.closeSource();
    closeListener.run();
  }
}
