package dev.cohash.engine;

import com.google.common.base.Throwables;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.operator.Sink;
import dev.cohash.engine.scan.MorselQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Runs an aggregation or a sort on several workers. Each has its own operators and state and takes
 * morsels from one queue; the calling thread merges the states at the end.
 */
final class ParallelSink<S extends Sink<S>> {
  /** {@code sharedTableBuilder} builds the join tables that all workers read. */
  record Worker<S>(S sink, Runnable sharedTableBuilder) {}

  private final Supplier<Worker<S>> workerFactory;
  private final MorselQueue morsels;
  private final ExecutionContext context;
  private final List<Worker<S>> workers = new ArrayList<>();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();

  ParallelSink(Supplier<Worker<S>> workerFactory, MorselQueue morsels, ExecutionContext context) {
    this.workerFactory = workerFactory;
    this.morsels = morsels;
    this.context = context;
    workers.add(workerFactory.get());
  }

  /** Consumes all morsels, and returns the result, valid until the next run. */
  Batch computeRows() {
    morsels.resetQueue();
    S primary = workers.getFirst().sink();
    int workerCount = Math.min(context.parallelism(), morsels.getUsefulWorkerCount());
    if (workerCount == 1) {
      return primary.computeRows();
    }
    workers.getFirst().sharedTableBuilder().run();
    List<Task> tasks = new ArrayList<>();
    for (int workerIndex = 1; workerIndex < workerCount; workerIndex++) {
      if (workerIndex == workers.size()) {
        workers.add(workerFactory.get());
      }
      tasks.add(new Task(workers.get(workerIndex).sink()));
    }
    runWorker(
        () -> {
          tasks.forEach(context.executor()::execute);
          primary.consumeInput();
        });
    List<Task> startedTasks = tasks.stream().filter(Task::awaitIfStarted).toList();
    Throwable error = failure.getAndSet(null);
    if (error != null) {
      Throwables.throwIfUnchecked(error);
      throw new IllegalStateException(error);
    }
    startedTasks.forEach(task -> primary.mergeState(task.sink));
    return primary.computeResult();
  }

  private void runWorker(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException | Error e) {
      failure.compareAndSet(null, e);
      morsels.discardMorsels();
    }
  }

  private final class Task implements Runnable {
    private final S sink;
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    Task(S sink) {
      this.sink = sink;
    }

    @Override
    public void run() {
      if (isClaimed.compareAndSet(false, true)) {
        runWorker(sink::consumeInput);
        completion.complete(true);
      }
    }

    /** Waits for this task and returns true, or prevents it from starting and returns false. */
    boolean awaitIfStarted() {
      return !isClaimed.compareAndSet(false, true) && completion.join();
    }
  }
}
