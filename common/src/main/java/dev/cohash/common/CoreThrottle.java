package dev.cohash.common;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Makes long computations take turns, so that about one for each core is runnable. The kernel
 * shares the cores by thread, so hundreds of slow statements would leave little to short ones, Raft
 * and loads. A turn is a span of time, not a lock, and so a computation may block in it.
 * Thread-safe.
 */
public final class CoreThrottle {
  /** The default deadline, within which no query waits. */
  private static final long MIN_AGE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A computation that has passed fewer checks has mostly waited. */
  private static final int MIN_CHECK_COUNT = 10;

  private static final long SLICE_NANOS = Duration.ofMillis(25).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(40).toNanos();

  private final int coreCount;
  private final Ticker clock;
  private final Consumer<Duration> sleeper;
  private long nextSliceNanos;

  public CoreThrottle(int coreCount) {
    this(coreCount, Ticker.systemTicker(), Uninterruptibles::sleepUninterruptibly);
  }

  CoreThrottle(int coreCount, Ticker clock, Consumer<Duration> sleeper) {
    this.coreCount = coreCount;
    this.clock = clock;
    this.sleeper = sleeper;
    nextSliceNanos = clock.read();
  }

  /** The turns of one computation. Confined to its thread. */
  final class Computation {
    private long sliceEndNanos = clock.read() + MIN_AGE_NANOS;
    private long checkCount;

    /** Waits for a new slice if the last has ended; {@code check} runs meanwhile, and may throw. */
    void awaitSlice(Runnable check) {
      if (++checkCount < MIN_CHECK_COUNT || clock.read() - sliceEndNanos < 0) {
        return;
      }
      long startNanos = reserveSlice();
      for (long waitNanos = startNanos - clock.read();
          waitNanos > 0;
          waitNanos = startNanos - clock.read()) {
        sleeper.accept(Duration.ofNanos(Math.min(waitNanos, POLL_NANOS)));
        check.run();
      }
      sliceEndNanos = clock.read() + SLICE_NANOS;
    }
  }

  Computation startComputation() {
    return new Computation();
  }

  /** Returns when the slice starts. After an idle time, one for each core starts at once. */
  private synchronized long reserveSlice() {
    long earliestNanos = clock.read() - SLICE_NANOS;
    if (nextSliceNanos - earliestNanos < 0) {
      nextSliceNanos = earliestNanos;
    }
    nextSliceNanos += SLICE_NANOS / coreCount;
    return nextSliceNanos;
  }
}
