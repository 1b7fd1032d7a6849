package dev.cohash.rpc;

import dev.cohash.common.memory.OutOfMemoryHandler;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Runs state machines on the thread that performs their I/O, which saves a context switch. */
record NettyEventLoop(EventExecutor executor) implements EventLoop {
  @Override
  public long getTimeNanos() {
    return System.nanoTime();
  }

  /** Discards {@code task} if the transport is closed. */
  @Override
  public void execute(Runnable task) {
    if (!executor.isShuttingDown()) {
      try {
        // The caller may be a query, and the queue outlives it.
        OutOfMemoryHandler.runSharedAction(() -> executor.execute(task));
      } catch (RejectedExecutionException exception) {
        // The shutdown may have begun after the check.
        if (!executor.isShuttingDown()) {
          throw exception;
        }
      }
    }
  }

  @Override
  public Timer scheduleTask(Duration delay, Runnable task) {
    if (executor.isShuttingDown()) {
      return () -> {};
    }
    Future<?> future =
        executor.schedule(() -> runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    return () -> future.cancel(false);
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException exception) {
      LoggerFactory.getLogger(NettyEventLoop.class).error("Scheduled task failed", exception);
    }
  }
}
