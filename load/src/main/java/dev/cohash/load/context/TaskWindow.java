package dev.cohash.load.context;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a bounded number of tasks at once, and consumes their results on the caller's thread in
 * submission order. The failure that is reported is therefore the first in the input.
 */
public final class TaskWindow<T> implements AutoCloseable {
  private final Executor executor;
  private final int maxTaskCount;
  private final Consumer<T> resultConsumer;
  private final Queue<CompletableFuture<T>> tasks = new ArrayDeque<>();

  public TaskWindow(Executor executor, int maxTaskCount, Consumer<T> resultConsumer) {
    this.executor = executor;
    this.maxTaskCount = maxTaskCount;
    this.resultConsumer = resultConsumer;
  }

  public void submitTask(Supplier<T> task) {
    if (tasks.size() == maxTaskCount) {
      consumeResult();
    }
    tasks.add(CompletableFuture.supplyAsync(task, executor));
  }

  public void finishTasks() {
    while (!tasks.isEmpty()) {
      consumeResult();
    }
  }

  /** Waits for the tasks that outlive a failure, since they use resources of the caller. */
  @Override
  public void close() {
    tasks.forEach(task -> task.exceptionally(_ -> null).join());
  }

  private void consumeResult() {
    try {
      resultConsumer.accept(Uninterruptibles.getUninterruptibly(tasks.remove()));
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    }
  }
}
