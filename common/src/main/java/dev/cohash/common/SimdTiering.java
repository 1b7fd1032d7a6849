package dev.cohash.common;

import com.google.common.annotations.VisibleForTesting;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Decides between the scalar and the SIMD forms of a family of kernels. Until the JIT has compiled
 * it, Vector API code is hundreds of times slower than scalar code, and compiling it costs seconds
 * of CPU that a small node never recovers. So a process starts with the scalar kernels; once they
 * have been called often, a background thread exercises the SIMD kernels, and enables them when
 * they are the faster ones. On hardware that lacks their instructions they never are.
 */
public final class SimdTiering {
  /** Runs every kernel of the family through all its branches, for about a millisecond. */
  public interface Workload {
    void runKernels(boolean usesSimd);
  }

  /** Roughly 50 million scanned rows. */
  private static final int WARM_UP_CALL_COUNT = 500_000;

  /** Budgets are CPU time, so that a busy machine delays the warm-up but does not exhaust it. */
  private static final Duration MAX_CPU_TIME = Duration.ofSeconds(30);

  /** After this the compiler is evidently backlogged, and the warm-up takes a quarter of a core. */
  private static final Duration UNTHROTTLED_CPU_TIME = Duration.ofSeconds(8);

  private static final Duration ROUND_INTERVAL = Duration.ofMillis(2);

  private final Supplier<Workload> workloadFactory;
  private final AtomicBoolean hasStartedWarmUp = new AtomicBoolean();
  private volatile boolean usesSimd;

  /** Not synchronized: a lost update only delays the warm-up. */
  private int callCount;

  /** {@code workloadFactory} is called at most once, and only if the Vector API is available. */
  public SimdTiering(Supplier<Workload> workloadFactory) {
    this.workloadFactory = workloadFactory;
  }

  /** Counts one kernel call, and returns whether it should use the SIMD form. */
  public boolean chooseSimd() {
    if (Simd.IS_AVAILABLE
        && callCount < WARM_UP_CALL_COUNT
        && ++callCount >= WARM_UP_CALL_COUNT
        && hasStartedWarmUp.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("kernel-warm-up").start(this::warmUpKernels);
    }
    return Simd.IS_AVAILABLE && usesSimd;
  }

  /** Uses the SIMD forms from now on, if they are available, compiled or not. */
  @VisibleForTesting
  public void skipWarmUp() {
    hasStartedWarmUp.set(true);
    usesSimd = true;
  }

  private void warmUpKernels() {
    Workload workload = workloadFactory.get();
    long bestScalarNanos = Long.MAX_VALUE;
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    for (long cpuNanos = 0; cpuNanos < MAX_CPU_TIME.toNanos(); ) {
      bestScalarNanos = Math.min(bestScalarNanos, measureRound(workload, false));
      if (measureRound(workload, true) < bestScalarNanos) {
        usesSimd = true;
        return;
      }
      long roundCpuNanos = threads.getCurrentThreadCpuTime() - cpuNanos;
      cpuNanos += roundCpuNanos;
      LockSupport.parkNanos(
          cpuNanos < UNTHROTTLED_CPU_TIME.toNanos() ? ROUND_INTERVAL.toNanos() : 3 * roundCpuNanos);
    }
  }

  private static long measureRound(Workload workload, boolean usesSimd) {
    long startNanos = System.nanoTime();
    workload.runKernels(usesSimd);
    return System.nanoTime() - startNanos;
  }
}
