package dev.cohash.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous task that runs once at a time. Requests that arrive during a run share the next
 * run. Confined to the event loop.
 */
public final class CoalescedTask<T> {
  private final Supplier<CompletableFuture<T>> task;
  private boolean isRunning;
  private @Nullable CompletableFuture<T> nextRun;

  public CoalescedTask(Supplier<CompletableFuture<T>> task) {
    this.task = task;
  }

  /** Completes with the outcome of a run that started after this call. */
  public CompletableFuture<T> requestRun() {
    if (nextRun == null) {
      nextRun = new CompletableFuture<>();
    }
    CompletableFuture<T> requestedRun = nextRun;
    startNextRun();
    return requestedRun;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void startNextRun() {
    CompletableFuture<T> run = nextRun;
    if (isRunning || run == null) {
      return;
    }
    isRunning = true;
    nextRun = null;
    CompletableFuture.completedFuture(null)
        .thenCompose(_ -> task.get())
        .whenComplete(
            (result, failure) -> {
              isRunning = false;
              if (failure == null) {
                run.complete(result);
              } else {
                run.completeExceptionally(failure);
              }
              startNextRun();
            });
  }
}
