package dev.cohash.common.query;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.memory.QueryComputation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Runs library calls that pass no {@link Checkpoints} and take up to a few seconds. */
public final class UninterruptibleCalls {
  /** An abandoned call runs to its end, so the thread count bounds the cores that they take. */
  private static final ExecutorService THREADS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("uninterruptible-call-", 0).daemon().factory());

  private UninterruptibleCalls() {}

  /**
   * Runs {@code call}, which has no effect but its result, on another thread. This thread passes
   * checkpoints meanwhile, and abandons the call if one fails.
   */
  public static <T> T runCall(Supplier<T> call) {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(QueryComputation.inheritQuery(call), THREADS);
    try {
      return QueryFutures.awaitWithCheckpoints(result);
    } finally {
      result.cancel(false);
    }
  }
}
