package dev.cohash.node.query;

import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.RemoteError;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.query.PartialResult;
import dev.cohash.rpc.query.PartitionSet;
import dev.cohash.rpc.query.Poll;
import dev.cohash.rpc.query.Progress;
import dev.cohash.rpc.query.Report;
import dev.cohash.rpc.query.ResultSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

  /** The first report of a stalled partition comes this early, so that its hedge starts early. */
  private static final int STALL_REPORT_MILLIS = 10;

  private static final int MERGE_INPUT_BYTES = Transport.MAX_MESSAGE_BYTES / 8;
  private static final int MAX_ROW_BYTES = Transport.MAX_MESSAGE_BYTES / 8 * 7;

  private final Transport transport;
  private final Address requester;
  private final Function<List<byte[]>, CompletableFuture<byte[]>> merger;
  private final Runnable closeListener;
  private final ResultSource source;
  private Poll poll;
  private boolean isAnswered = true;
  private boolean isMerging;
  private boolean isClosed;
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
      Function<List<byte[]>, CompletableFuture<byte[]>> merger,
      Runnable closeListener) {
    this.transport = transport;
    this.requester = requester;
    this.merger = merger;
    this.closeListener = closeListener;
    poll = firstPoll;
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
    poll = new Poll(next.attemptId(), next.sequenceNumber(), next.waitMillis(), required, null);
    isAnswered = false;
    if (merged != null && !required.containsAll(merged.partitions())) {
      merged = null;
    }
    source.setRequired(required);
    reportIfReady();
    if (!isAnswered) {
      boolean reportsStall = next.assignment() != null && !source.getProgress().stalled().isEmpty();
      int waitMillis = Math.min(next.waitMillis(), reportsStall ? STALL_REPORT_MILLIS : 1_000);
      setTimer(Duration.ofMillis(waitMillis), this::handleTimeout);
    }
  }

  private void reportIfReady() {
    if (isAnswered || isClosed) {
      return;
    }
    if (merged != null || mergeError != null || source.getError() != null) {
      sendReport(merged);
    } else if (!isMerging && source.isReportDue()) {
      PartialResult result = prepareResult();
      if (!isMerging) {
        sendReport(result);
      }
    }
  }

  private void handleTimeout() {
    sendReport(isMerging ? null : prepareResult());
  }

  /** Returns the next result if it needs no merge; otherwise starts that merge, if there is one. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private @Nullable PartialResult prepareResult() {
    List<PartialResult> inputs = new ArrayList<>();
    long byteCount = 0;
    for (PartialResult result : source.getResults()) {
      byteCount += result.rows().length;
      if (byteCount > MERGE_INPUT_BYTES && !inputs.isEmpty()) {
        break;
      }
      inputs.add(result);
    }
    if (inputs.size() < 2) {
      return inputs.isEmpty() ? null : inputs.getFirst();
    }
    isMerging = true;
    PartitionSet partitions = PartitionSet.collectUnion(inputs, PartialResult::partitions);
    merger
        .apply(inputs.stream().map(PartialResult::rows).toList())
        .whenCompleteAsync(
            (rows, failure) -> {
              isMerging = false;
              if (failure != null) {
                mergeError = RemoteError.fromThrowable(failure);
              } else if (poll.partitions().containsAll(partitions)) {
                merged = new PartialResult(partitions, rows);
              }
              reportIfReady();
            },
            transport.getEventLoop());
    return null;
  }

  private void sendReport(@Nullable PartialResult result) {
    RemoteError error = mergeError != null ? mergeError : source.getError();
    if (result != null && result.rows().length > MAX_ROW_BYTES) {
      String message =
          "a partial result of %d bytes exceeds the limit of %d bytes"
              .formatted(result.rows().length, MAX_ROW_BYTES);
      error = new RemoteError(SqlState.PROGRAM_LIMIT_EXCEEDED, message, null);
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
            error));
    PartitionSet settled =
        progress.unavailable().plus(result == null ? PartitionSet.EMPTY : result.partitions());
    if (error != null || settled.containsAll(poll.partitions())) {
      // If this report is lost, the requester repeats its assignment and the kept results answer.
      closeResponder();
    } else {
      setTimer(LEASE, this::closeResponder);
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
