package dev.cohash.common.query;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Awaits the parts of a query that run on other threads. */
public final class QueryFutures {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private QueryFutures() {}

  /** As {@link #awaitResult}, but passes {@link Checkpoints} while it waits. */
  public static <T> T awaitWithCheckpoints(CompletableFuture<T> future) {
    CountDownLatch completion = new CountDownLatch(1);
    var _ = future.whenComplete((_, _) -> completion.countDown());
    while (!Uninterruptibles.awaitUninterruptibly(completion, POLL_INTERVAL)) {
      Checkpoints.passCheckpoint();
    }
    return awaitResult(future);
  }

  /** Blocks until {@code future} completes, and throws its failure unwrapped. */
  public static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new SqlException(
          SqlState.QUERY_CANCELED, "canceling statement due to user request", null, interruption);
    } catch (ExecutionException failure) {
      Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
      throw new IllegalStateException(failure);
    }
  }
}
