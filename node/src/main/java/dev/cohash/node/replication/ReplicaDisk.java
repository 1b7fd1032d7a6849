package dev.cohash.node.replication;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs the blocking calls to a {@link ReplicaStorage} on another thread, completes them on the
 * event loop, and remembers whether writes fail. Confined to the event loop.
 */
public final class ReplicaDisk {
  /** How long a node with a full or failing disk asks to receive no further replica. */
  private static final Duration FAILURE_MEMORY = Duration.ofMinutes(1);

  private final Executor executor;
  private final EventLoop eventLoop;
  private long failureExpiryNanos;

  public ReplicaDisk(Executor executor, EventLoop eventLoop) {
    this.executor = executor;
    this.eventLoop = eventLoop;
    failureExpiryNanos = eventLoop.getTimeNanos();
  }

  boolean hasRecentWriteFailure() {
    return failureExpiryNanos - eventLoop.getTimeNanos() > 0;
  }

  <T> CompletableFuture<T> runRead(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, executor).whenCompleteAsync((_, _) -> {}, eventLoop);
  }

  CompletableFuture<Void> runWrite(Runnable task) {
    return recordFailure(CompletableFuture.runAsync(task, executor));
  }

  /** Opens a writer, fills it asynchronously, finishes it if that succeeds, and closes it. */
  <T> CompletableFuture<Void> writeParts(
      Supplier<ReplicaStorage.Writer<T>> opener,
      Function<ReplicaStorage.Writer<T>, CompletableFuture<Void>> filler) {
    return recordFailure(CompletableFuture.supplyAsync(opener, executor))
        .thenCompose(
            writer -> {
              CompletableFuture<Void> finished =
                  filler.apply(writer).thenCompose(_ -> runWrite(writer::finishWrite));
              return finished
                  .exceptionally(_ -> null)
                  .thenCompose(_ -> runWrite(writer::close))
                  .thenCompose(_ -> finished);
            });
  }

  private <T> CompletableFuture<T> recordFailure(CompletableFuture<T> write) {
    return write.whenCompleteAsync(
        (_, failure) -> {
          if (failure != null
              && failure.getCause() instanceof SqlException error
              && error.getSqlState() != SqlState.DATA_CORRUPTED) {
            failureExpiryNanos = eventLoop.getTimeNanos() + FAILURE_MEMORY.toNanos();
          }
        },
        eventLoop);
  }
}
