package dev.cohash.node.replication;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * An asynchronous task that runs once at a time. Requests that arrive during a run share the next
 * run. Confined to the event loop.
 */
final class CoalescedTask {
  private final Supplier<CompletableFuture<Void>> task;
  private boolean isRunning;
  private @Nullable CompletableFuture<Void> nextRun;

  CoalescedTask(Supplier<CompletableFuture<Void>> task) {
    this.task = task;
  }

  /** Completes normally when a run that started after this call has ended. */
  CompletableFuture<Void> requestRun() {
    if (nextRun == null) {
      nextRun = new CompletableFuture<>();
    }
    CompletableFuture<Void> requestedRun = nextRun;
    startNextRun();
    return requestedRun;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startNextRun() {
    CompletableFuture<Void> run = nextRun;
    if (isRunning || run == null) {
      return;
    }
    isRunning = true;
    nextRun = null;
    CompletableFuture.completedFuture(null)
        .thenCompose(_ -> task.get())
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LoggerFactory.getLogger(CoalescedTask.class).error("The task failed", failure);
              }
              isRunning = false;
              run.complete(null);
              startNextRun();
            });
  }
}
