package dev.cohash.metadata;

import dev.cohash.rpc.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Measures how outdated this coordinator's metadata may be. It polls, since an idle coordinator
 * makes no other reads. A majority suffices, verified or not: no other can have committed anything.
 * Thread-safe.
 */
final class QuorumMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

  private final EventLoop eventLoop;

  /** When the last successful read began, or else when this process started. */
  private volatile long confirmedNanos;

  /** {@code quorumRead} takes a timeout, and fails unless a majority confirms the local state. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed read confirms nothing.
  QuorumMonitor(EventLoop eventLoop, Function<Duration, CompletableFuture<?>> quorumRead) {
    this.eventLoop = eventLoop;
    confirmedNanos = eventLoop.getTimeNanos();
    eventLoop.scheduleRepeatedly(
        POLL_INTERVAL,
        () -> {
          long startNanos = eventLoop.getTimeNanos();
          quorumRead.apply(POLL_INTERVAL).thenRun(() -> confirmedNanos = startNanos);
        });
  }

  Duration getUnconfirmedTime() {
    return Duration.ofNanos(eventLoop.getTimeNanos() - confirmedNanos);
  }
}
