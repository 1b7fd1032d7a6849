package dev.cohash.engine;

import com.google.common.base.Throwables;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.operator.Sink;
import dev.cohash.engine.scan.MorselCursor;
import dev.cohash.engine.scan.MorselQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs an aggregation or a sort on several workers. Each has its own operators and state and takes
 * morsels from one queue; the calling thread merges the states at the end. A worker whose state
 * outgrows its share of the memory merges it into a common one, so the total does not multiply with
 * the worker count.
 */
final class ParallelSink<S extends Sink<S>> {
  /** A generous estimate of the state of a group, since workers share the memory limit. */
  private static final int BYTES_PER_GROUP = 512;

  private static final int MIN_LIMITED_WORKER_COUNT = 4;
  private static final int SAMPLED_CHUNK_COUNT = 48;

  /**
   * @param sink reads the morsel at {@code cursor}
   * @param sharedTableBuilder builds the join tables that all workers read
   */
  record Worker<S>(S sink, MorselCursor cursor, Runnable sharedTableBuilder) {}

  private final Supplier<Worker<S>> workerFactory;
  private final MorselQueue morsels;
  private final ExecutionContext context;
  private final List<Worker<S>> workers = new ArrayList<>();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();
  private @Nullable S commonSink;
  private boolean usesCommonSink;

  ParallelSink(Supplier<Worker<S>> workerFactory, MorselQueue morsels, ExecutionContext context) {
    this.workerFactory = workerFactory;
    this.morsels = morsels;
    this.context = context;
    workers.add(workerFactory.get());
  }

  /** Consumes all morsels, and returns the result, valid until the next run. */
  Batch computeRows() {
    morsels.resetQueue();
    Worker<S> primary = workers.getFirst();
    int workerCount =
        Math.min(context.parallelism(), morsels.getUsefulWorkerCount(context.minRowsPerWorker()));
    primary.sink().clearState();
    if (workerCount == 1) {
      consumeMorsels(primary, Long.MAX_VALUE);
      return primary.sink().computeResult();
    }
    primary.sharedTableBuilder().run();
    usesCommonSink = false;
    List<S> sinks = runWorkers(limitWorkerCount(primary, workerCount));
    S target = usesCommonSink ? getCommonSink() : sinks.removeFirst();
    sinks.forEach(target::mergeState);
    return target.computeResult();
  }

  /**
   * Each worker holds most groups once more, so many groups get fewer workers. The primary worker
   * runs alone for a moment to count them.
   */
  private int limitWorkerCount(Worker<S> primary, int workerCount) {
    if (workerCount <= MIN_LIMITED_WORKER_COUNT) {
      return workerCount;
    }
    S sink = primary.sink();
    long endChunkCount = primary.cursor().getScannedChunkCount() + SAMPLED_CHUNK_COUNT;
    while (primary.cursor().getScannedChunkCount() < endChunkCount
        && morsels.takeMorsel(primary.cursor())) {
      sink.consumeInput();
    }
    long workerBytes = 2L * BYTES_PER_GROUP * Math.max(1, sink.getMergeableRowCount());
    return Math.clamp(
        context.memoryLimitBytes() / workerBytes, MIN_LIMITED_WORKER_COUNT, workerCount);
  }

  /** Returns the sinks of the workers that took part. */
  private List<S> runWorkers(int workerCount) {
    long maxRowCount = context.memoryLimitBytes() / BYTES_PER_GROUP / workerCount;
    while (workers.size() < workerCount) {
      workers.add(workerFactory.get());
    }
    workers.subList(1, workerCount).forEach(worker -> worker.sink().clearState());
    List<Task> tasks =
        workers.stream().limit(workerCount).map(worker -> new Task(worker, maxRowCount)).toList();
    recordFailure(() -> tasks.stream().skip(1).forEach(context.executor()::execute));
    tasks.getFirst().run();
    List<S> sinks = new ArrayList<>();
    tasks.stream().filter(Task::awaitIfStarted).forEach(task -> sinks.add(task.worker.sink()));
    Throwable error = failure.getAndSet(null);
    if (error != null) {
      Throwables.throwIfUnchecked(error);
      throw new IllegalStateException(error);
    }
    return sinks;
  }

  private void consumeMorsels(Worker<S> worker, long maxRowCount) {
    S sink = worker.sink();
    while (morsels.takeMorsel(worker.cursor())) {
      sink.consumeInput();
      if (sink.getMergeableRowCount() > maxRowCount) {
        mergeIntoCommonSink(sink);
        sink.clearState();
      }
    }
  }

  private synchronized void mergeIntoCommonSink(S sink) {
    if (!usesCommonSink) {
      getCommonSink().clearState();
      usesCommonSink = true;
    }
    getCommonSink().mergeState(sink);
  }

  private S getCommonSink() {
    if (commonSink == null) {
      commonSink = workerFactory.get().sink();
    }
    return commonSink;
  }

  private void recordFailure(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
      morsels.discardMorsels();
    }
  }

  private final class Task implements Runnable {
    private final Worker<S> worker;
    private final long maxRowCount;
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    Task(Worker<S> worker, long maxRowCount) {
      this.worker = worker;
      this.maxRowCount = maxRowCount;
    }

    @Override
    public void run() {
      if (isClaimed.compareAndSet(false, true)) {
        recordFailure(() -> consumeMorsels(worker, maxRowCount));
        completion.complete(true);
      }
    }

    /** Waits for this task and returns true, or prevents it from starting and returns false. */
    boolean awaitIfStarted() {
      return !isClaimed.compareAndSet(false, true) && completion.join();
    }
  }
}
