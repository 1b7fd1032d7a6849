package dev.cohash.engine.aggregate;

import com.google.common.base.Throwables;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.scan.MorselQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/**
 * Aggregates a large scan on several workers. Each has its own operators and groups and takes
 * morsels from one queue; the calling thread merges the groups at the end.
 */
public final class ParallelAggregation {
  private final Supplier<HashAggregation> workerFactory;
  private final MorselQueue morsels;
  private final Executor executor;
  private final int parallelism;
  private final List<HashAggregation> workers = new ArrayList<>();
  private final AtomicReference<Throwable> failure = new AtomicReference<>();

  /** Every aggregation from {@code workerFactory} scans the rows that {@code morsels} hands out. */
  public ParallelAggregation(
      Supplier<HashAggregation> workerFactory,
      MorselQueue morsels,
      Executor executor,
      int parallelism) {
    this.workerFactory = workerFactory;
    this.morsels = morsels;
    this.executor = executor;
    this.parallelism = parallelism;
    workers.add(workerFactory.get());
  }

  /** Aggregates the whole input, and returns the result, valid until the next run. */
  public Batch computeRows() {
    morsels.resetQueue();
    HashAggregation primary = workers.getFirst();
    // Opening builds the join tables that the other workers then share.
    primary.openInput();
    int workerCount = Math.min(parallelism, morsels.getUsefulWorkerCount());
    List<Task> tasks = new ArrayList<>();
    for (int workerIndex = 1; workerIndex < workerCount; workerIndex++) {
      if (workerIndex == workers.size()) {
        workers.add(workerFactory.get());
      }
      tasks.add(new Task(workers.get(workerIndex)));
    }
    runWorker(
        () -> {
          tasks.forEach(executor::execute);
          primary.consumeInput();
        });
    tasks.removeIf(task -> !task.awaitIfStarted());
    Throwable error = failure.getAndSet(null);
    if (error != null) {
      Throwables.throwIfUnchecked(error);
      throw new IllegalStateException(error);
    }
    tasks.forEach(task -> primary.mergeGroups(task.worker));
    return primary.getResult();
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
    private final HashAggregation worker;
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    Task(HashAggregation worker) {
      this.worker = worker;
    }

    @Override
    public void run() {
      if (isClaimed.compareAndSet(false, true)) {
        runWorker(
            () -> {
              worker.openInput();
              worker.consumeInput();
            });
        completion.complete(true);
      }
    }

    /** Waits for this task and returns true, or prevents it from starting and returns false. */
    boolean awaitIfStarted() {
      return !isClaimed.compareAndSet(false, true) && completion.join();
    }
  }
}
