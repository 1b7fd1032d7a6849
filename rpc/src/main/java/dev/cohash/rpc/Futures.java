package dev.cohash.rpc;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Combines and awaits the futures of a {@link Transport}. */
public final class Futures {
  /**
   * Long enough that a node reassigns a waiting worker's core, and too short to count as a stall.
   */
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(200);

  private Futures() {}

  /** Blocks until {@code future} completes, and throws its failure as a {@link SqlException}. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof SqlException cause) {
        throw cause;
      }
      throw new SqlException(SqlState.INTERNAL_ERROR, exception.toString(), null, exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "the wait was interrupted", null, exception);
    }
  }

  /** As {@link #awaitResult}. {@code check} runs repeatedly while waiting, and throws to stop. */
  public static <T> T awaitResult(CompletableFuture<T> future, Runnable check) {
    CountDownLatch completion = new CountDownLatch(1);
    var _ = future.whenComplete((_, _) -> completion.countDown());
    while (!Uninterruptibles.awaitUninterruptibly(completion, CHECK_INTERVAL)) {
      check.run();
    }
    return awaitResult(future);
  }

  /**
   * Like {@link #awaitResult}, for a change that has been submitted to the log. An interruption or
   * an internal error, as at a shutdown, does not withdraw it, and so becomes 08007.
   */
  public static <T> T awaitCommit(CompletableFuture<T> future) {
    try {
      return awaitResult(future);
    } catch (SqlException e) {
      if (e.getSqlState() != SqlState.INTERNAL_ERROR
          && e.getSqlState() != SqlState.QUERY_CANCELED) {
        throw e;
      }
      throw new SqlException(
          SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
          "the change may have committed, but waiting for its outcome failed: " + e.getMessage(),
          "A batch with a cohash.batch_id is safe to resend.",
          e);
    }
  }

  /** Starts an operation per key. Completes when all have ended, with those that succeeded. */
  public static <K, V> CompletableFuture<Map<K, V>> collectSuccesses(
      Collection<K> keys, Function<K, CompletableFuture<V>> operation) {
    Map<K, V> results = Collections.synchronizedMap(new LinkedHashMap<>());
    CompletableFuture<?>[] futures =
        keys.stream()
            .map(key -> operation.apply(key).thenAccept(value -> results.put(key, value)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(futures).handle((_, _) -> results);
  }

  /** Returns a future that completes on {@code eventLoop} after {@code delay}. */
  public static CompletableFuture<Void> createDelay(EventLoop eventLoop, Duration delay) {
    CompletableFuture<Void> future = new CompletableFuture<>();
    eventLoop.scheduleTask(delay, () -> future.complete(null));
    return future;
  }

  /** Starts {@code operation}, which is confined to {@code eventLoop}, from any thread. */
  public static <T> CompletableFuture<T> composeOn(
      EventLoop eventLoop, Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(_ -> operation.get(), eventLoop);
  }
}
