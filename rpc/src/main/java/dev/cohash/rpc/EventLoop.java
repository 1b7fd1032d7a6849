package dev.cohash.rpc;

import java.time.Duration;
import java.util.concurrent.Executor;

/** The thread and clock of a process's state machines. Its tasks must not block. */
public interface EventLoop extends Executor {
  /** A scheduled task. */
  interface Timer {
    void cancelTimer();
  }

  /** Returns monotonic time, which in production is {@link System#nanoTime}. */
  long getTimeNanos();

  Timer scheduleTask(Duration delay, Runnable task);

  /** Runs {@code task} repeatedly, with {@code delay} before each run. */
  default void scheduleRepeatedly(Duration delay, Runnable task) {
    scheduleTask(
        delay,
        () -> {
          scheduleRepeatedly(delay, task);
          task.run();
        });
  }
}
