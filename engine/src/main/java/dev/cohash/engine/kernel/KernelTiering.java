package dev.cohash.engine.kernel;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;

/**
 * Decides between the scalar and the SIMD kernels. Until the JIT has compiled it, Vector API code
 * is hundreds of times slower than scalar code, and compiling it costs seconds of CPU that a small
 * node never recovers. So a process starts with the scalar kernels; once they have been called
 * often, a background thread exercises the SIMD kernels, and installs them when they are the faster
 * ones. On hardware that lacks their instructions they never are. See journal/engine.md.
 */
final class KernelTiering {
  /** Roughly 50 million scanned rows. */
  private static final int WARM_UP_CALL_COUNT = 500_000;

  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(2);
  private static final int WORKLOAD_COUNT = 128;
  private static final int OUTPUT_LENGTH = 256;

  private static final Kernels SCALAR = new ScalarKernels();
  private static final AtomicBoolean HAS_STARTED_WARM_UP = new AtomicBoolean();
  private static volatile Kernels kernels = SCALAR;

  /** Not synchronized: a lost update only delays the warm-up. */
  private static int callCount;

  private KernelTiering() {}

  static Kernels getKernels() {
    if (callCount < WARM_UP_CALL_COUNT
        && ++callCount >= WARM_UP_CALL_COUNT
        && HAS_STARTED_WARM_UP.compareAndSet(false, true)) {
      Thread.ofPlatform().daemon().name("kernel-warm-up").start(KernelTiering::warmUpKernels);
    }
    return kernels;
  }

  private static void warmUpKernels() {
    Kernels simd = new SimdKernels();
    List<KernelWorkload> workloads =
        LongStream.range(0, WORKLOAD_COUNT).mapToObj(KernelWorkload::new).toList();
    long bestScalarNanos = Long.MAX_VALUE;
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < WARM_UP_TIMEOUT.toNanos()) {
      bestScalarNanos = Math.min(bestScalarNanos, measureRound(SCALAR, workloads));
      if (measureRound(simd, workloads) < bestScalarNanos) {
        kernels = simd;
        return;
      }
      LockSupport.parkNanos(ROUND_INTERVAL.toNanos());
    }
  }

  private static long measureRound(Kernels candidate, List<KernelWorkload> workloads) {
    int[] ints = new int[OUTPUT_LENGTH];
    long[] longs = new long[OUTPUT_LENGTH];
    long startNanos = System.nanoTime();
    workloads.forEach(
        workload -> workload.runKernels(candidate, ints, longs, (_, _, _, _, _) -> {}));
    return System.nanoTime() - startNanos;
  }
}
