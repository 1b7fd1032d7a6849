package dev.cohash.common.query;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.memory.QueryComputation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs library calls that pass no {@link Checkpoints} and take up to a few seconds. */
public final class UninterruptibleCalls {
  /** An abandoned call runs to its end, so the thread count bounds the cores that they take. */
  private static final ExecutorService THREADS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().name("uninterruptible-call-", 0).daemon().factory());

  private static final ScopedValue<Boolean> IS_IN_CALL = ScopedValue.newInstance();

  private UninterruptibleCalls() {}

  /**
   * Runs {@code call}, which has no effect but its result, on another thread. This thread passes
   * checkpoints meanwhile, and abandons the call if one fails.
   */
  public static <T extends @Nullable Object> T runCall(Supplier<T> call) {
    if (IS_IN_CALL.isBound()) {
      return call.get(); // Waiting for a second thread of the pool could deadlock.
    }
    Supplier<T> scopedCall = () -> ScopedValue.where(IS_IN_CALL, true).call(call::get);
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(QueryComputation.inheritQuery(scopedCall), THREADS);
    try {
      return QueryFutures.awaitWithCheckpoints(result);
    } finally {
      result.cancel(false);
    }
  }
}
