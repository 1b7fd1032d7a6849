package dev.cohash.engine.kernel;

import dev.cohash.common.SimdTiering;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Supplies the scalar or the SIMD kernels, as {@link SimdTiering} decides. See journal/engine.md.
 */
final class KernelTiering {
  private static final int WORKLOAD_COUNT = 128;
  private static final int OUTPUT_LENGTH = 256;

  private static final Kernels SCALAR = new ScalarKernels();
  private static final SimdTiering TIERING = new SimdTiering(KernelTiering::createWorkload);

  /** Defers loading the Vector API, which may be absent. */
  private static final class SimdHolder {
    static final Kernels KERNELS = new SimdKernels();
  }

  private KernelTiering() {}

  static Kernels getKernels() {
    return TIERING.chooseSimd() ? SimdHolder.KERNELS : SCALAR;
  }

  private static SimdTiering.Workload createWorkload() {
    List<KernelWorkload> workloads =
        LongStream.range(0, WORKLOAD_COUNT).mapToObj(KernelWorkload::new).toList();
    int[] ints = new int[OUTPUT_LENGTH];
    long[] longs = new long[OUTPUT_LENGTH];
    return usesSimd -> {
      Kernels kernels = usesSimd ? SimdHolder.KERNELS : SCALAR;
      workloads.forEach(
          workload -> workload.runKernels(kernels, ints, longs, (_, _, _, _, _) -> {}));
    };
  }
}
