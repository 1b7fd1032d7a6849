package dev.cohash.load.request;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.load.context.LoadContext;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.load.CancelWriteJob;
import dev.cohash.rpc.load.RunWriteJob;
import dev.cohash.rpc.load.WriteTask;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Starts one job on one node, and polls it on a virtual thread until it ends. */
final class WriteJobClient {
  /** A node responds to a poll within a quarter second, plus the time to send its pages. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(10);

  /** The first request may carry broadcast inputs. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration WAIT_INTERVAL = Duration.ofMillis(250);

  /** A request is given up if its node is down, and has not responded for this long. */
  private static final Duration DOWN_NODE_TIMEOUT = Duration.ofSeconds(2);

  private final LoadContext context;
  private final WriteJobs.Assignment assignment;
  private final long jobId = ThreadLocalRandom.current().nextLong();
  private final CompletableFuture<RunWriteJob.Result> result;
  private final long startNanos = System.nanoTime();
  private volatile long rowCount;
  private volatile long progressNanos = startNanos;
  private volatile boolean isCanceled;

  /**
   * The client holds one of {@code pagePermits} while it receives pages and {@code pageConsumer}
   * runs.
   */
  WriteJobClient(
      LoadContext context,
      WriteJobs.Assignment assignment,
      RunWriteJob.Definition definition,
      Semaphore pagePermits,
      Consumer<List<RunWriteJob.ReturnedPage>> pageConsumer) {
    this.context = context;
    this.assignment = assignment;
    result =
        CompletableFuture.supplyAsync(
            () -> runJob(definition, pagePermits, pageConsumer), Thread::startVirtualThread);
  }

  WriteJobs.Assignment getAssignment() {
    return assignment;
  }

  CompletableFuture<RunWriteJob.Result> getResult() {
    return result;
  }

  long getRowCount() {
    return rowCount;
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** Returns the time since the job last produced rows, or had pages for the coordinator. */
  Duration getTimeWithoutProgress() {
    return Duration.ofNanos(System.nanoTime() - progressNanos);
  }

  /** Stops the job, and frees what the node and its peers keep for it. */
  void cancelJob() {
    isCanceled = true;
    for (int nodeId : Iterables.concat(List.of(assignment.nodeId()), assignment.peerNodeIds())) {
      if (context.metadata().getLastKnownState().nodes().containsKey(nodeId)) {
        var _ = context.sendRequest(nodeId, new CancelWriteJob(jobId));
      }
    }
  }

  private RunWriteJob.Result runJob(
      RunWriteJob.Definition definition,
      Semaphore pagePermits,
      Consumer<List<RunWriteJob.ReturnedPage>> pageConsumer) {
    RunWriteJob.Progress progress = startJob(definition);
    long pageCount = 0;
    while (progress.result() == null) {
      boolean acceptsPages =
          progress.hasMorePages()
              && Uninterruptibles.tryAcquireUninterruptibly(pagePermits, WAIT_INTERVAL);
      try {
        progress =
            sendRequest(
                new RunWriteJob(assignment.nodeId(), jobId, null, pageCount, acceptsPages, null),
                POLL_TIMEOUT);
        if (!progress.pages().isEmpty()) {
          pageCount += progress.pages().size();
          pageConsumer.accept(progress.pages());
          progress =
              new RunWriteJob.Progress(progress.rowCount(), List.of(), false, progress.result());
        }
      } finally {
        pagePermits.release(acceptsPages ? 1 : 0);
      }
    }
    return requireNonNull(progress.result());
  }

  private RunWriteJob.Progress startJob(RunWriteJob.Definition definition) {
    int kibibytes =
        definition.task() instanceof WriteTask.WriteRows task
            ? Math.min(task.fragment().length >> 10, LoadContext.MAX_TRANSFER_KIBIBYTES)
            : 0;
    context.transferKibibytes().acquireUninterruptibly(kibibytes);
    try {
      return sendRequest(
          new RunWriteJob(assignment.nodeId(), jobId, definition, 0, false, context.roleName()),
          START_TIMEOUT);
    } finally {
      context.transferKibibytes().release(kibibytes);
    }
  }

  private RunWriteJob.Progress sendRequest(RunWriteJob request, Duration timeout) {
    checkNotCanceled();
    Stopwatch stopwatch = Stopwatch.createStarted();
    CompletableFuture<RunWriteJob.Progress> response =
        context.sendRequest(assignment.nodeId(), request);
    while (!response
        .handle((_, _) -> true)
        .completeOnTimeout(false, WAIT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      checkNotCanceled();
      if (stopwatch
              .elapsed()
              .compareTo(context.nodes().isUp(assignment.nodeId()) ? timeout : DOWN_NODE_TIMEOUT)
          > 0) {
        throw new SqlException(SqlState.CONNECTION_FAILURE, "no response for " + stopwatch);
      }
    }
    RunWriteJob.Progress progress = Futures.awaitResult(response);
    if (progress.rowCount() != rowCount || progress.hasMorePages()) {
      progressNanos = System.nanoTime();
    }
    rowCount = progress.rowCount();
    return progress;
  }

  private void checkNotCanceled() {
    if (isCanceled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "write job %d was canceled".formatted(jobId));
    }
  }
}
