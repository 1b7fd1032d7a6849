package dev.cohash.common;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.OutOfMemoryHandler;
import dev.cohash.common.memory.QueryComputation;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a computation from inside code that has no reference to its query, such as a scalar
 * function or a tree traversal. Any loop whose time is not linear in a bounded input must call
 * {@link #passCheckpoint}, which costs a few nanoseconds.
 */
public final class Checkpoints {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(5);

  private static final ScopedValue<Scope> CURRENT_SCOPE = ScopedValue.newInstance();

  private static final ScheduledExecutorService TIMER =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("checkpoint-timer").daemon().factory());

  /** Advances only while some computation runs. It is much cheaper to read than a clock. */
  private static final AtomicInteger TICK_COUNT = new AtomicInteger();

  private static final AtomicBoolean IS_TICK_SCHEDULED = new AtomicBoolean();

  private static volatile @Nullable CoreThrottle coreThrottle;

  /** Confined to one thread. */
  private static final class Scope {
    final Runnable check;
    int checkedTickCount = TICK_COUNT.get();

    /** Nested scopes are one computation. Null if this process has no throttle. */
    final CoreThrottle.@Nullable Computation computation;

    Scope(CoreThrottle.Owner owner, Runnable check) {
      this.check = check;
      CoreThrottle throttle = coreThrottle;
      if (CURRENT_SCOPE.isBound()) {
        computation = CURRENT_SCOPE.get().computation;
      } else {
        computation = throttle == null ? null : throttle.startComputation(owner);
      }
    }
  }

  /** Passes the handlers that treat a {@link SqlException} as the error of a single value. */
  private static final class AbortException extends RuntimeException {
    final SqlException reason;

    AbortException(SqlException reason) {
      super(reason.getMessage(), reason, false, false);
      this.reason = reason;
    }
  }

  private Checkpoints() {}

  /** Makes the long computations of this process wait for {@code throttle} at their checkpoints. */
  public static void setThrottle(CoreThrottle throttle) {
    coreThrottle = throttle;
  }

  /**
   * Runs {@code computation}, whose checkpoints on this thread run {@code check} every few
   * milliseconds. A {@link SqlException} of {@code check} ends it, and is thrown from this method.
   * An enclosing check is suspended meanwhile.
   */
  public static <T extends @Nullable Object> T runWithCheck(
      Runnable check, Supplier<T> computation) {
    return runWithCheck(CoreThrottle.Owner.UNKNOWN, check, computation);
  }

  /** As {@link #runWithCheck}. Unless it is nested in one, it takes the turns of {@code owner}. */
  public static <T extends @Nullable Object> T runWithCheck(
      CoreThrottle.Owner owner, Runnable check, Supplier<T> computation) {
    Scope scope = new Scope(owner, check);
    scheduleTick();
    try {
      return ScopedValue.where(CURRENT_SCOPE, scope).call(computation::get);
    } catch (AbortException abort) {
      throw abort.reason;
    } finally {
      if (scope.computation != null && !CURRENT_SCOPE.isBound()) {
        scope.computation.close();
      }
    }
  }

  /** Returns {@code computation} with the check of this thread, for running on another one. */
  public static <T> Supplier<T> inheritCheck(Supplier<T> computation) {
    if (!CURRENT_SCOPE.isBound()) {
      return computation;
    }
    Runnable check = CURRENT_SCOPE.get().check;
    CoreThrottle.Computation turns = CURRENT_SCOPE.get().computation;
    CoreThrottle.Owner owner = turns == null ? CoreThrottle.Owner.UNKNOWN : turns.getOwner();
    return () -> runWithCheck(owner, check, computation);
  }

  /**
   * Runs the check of the enclosing {@link #runWithCheck}, if there is one and it is due. It may
   * wait for a core, so the caller must hold no lock that other queries need.
   */
  public static void passCheckpoint() {
    if (CURRENT_SCOPE.isBound()) {
      Scope scope = CURRENT_SCOPE.get();
      if (scope.checkedTickCount != TICK_COUNT.get() || QueryComputation.isHeapUnderPressure()) {
        runCheck(scope);
      }
    }
  }

  private static void runCheck(Scope scope) {
    scope.checkedTickCount = TICK_COUNT.get();
    scheduleTick();
    try {
      QueryComputation.checkHeap();
      scope.check.run();
      if (scope.computation != null) {
        scope.computation.awaitSlice(scope.check);
      }
    } catch (SqlException reason) {
      // A class whose initializer fails stays unusable until the process ends.
      if (!isInClassInitializer()) {
        throw new AbortException(reason);
      }
    }
  }

  private static boolean isInClassInitializer() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")));
  }

  private static void scheduleTick() {
    if (!IS_TICK_SCHEDULED.get() && IS_TICK_SCHEDULED.compareAndSet(false, true)) {
      var _ =
          OutOfMemoryHandler.runSharedUpdate(
              () ->
                  TIMER.schedule(
                      Checkpoints::advanceTick, TICK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS));
    }
  }

  /** In this order, a scope that found a tick scheduled always sees the count change. */
  private static void advanceTick() {
    IS_TICK_SCHEDULED.set(false);
    TICK_COUNT.incrementAndGet();
  }
}
