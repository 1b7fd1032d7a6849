package dev.cohash.engine.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class KernelsTest {
  @Test
  void simdKernelsMatchScalarKernels() {
    for (int seed = 0; seed < 3000; seed++) {
      KernelWorkload workload = new KernelWorkload(seed);
      assertThat(collectResults(workload, new SimdKernels()))
          .as("seed %d", seed)
          .isEqualTo(collectResults(workload, new ScalarKernels()));
    }
  }

  @Test
  void selectsRangesWiderThanHalfOfAllLongs() {
    long[] values = new long[40];
    Arrays.setAll(values, row -> new long[] {Long.MIN_VALUE, -1, 0, Long.MAX_VALUE}[row % 4]);
    for (Kernels kernels : List.of(new ScalarKernels(), new SimdKernels())) {
      int[] selection = new int[values.length];
      assertThat(kernels.selectRange(values, -1, Long.MAX_VALUE, 40, selection)).isEqualTo(30);
      assertThat(selection).startsWith(1, 2, 3, 5);
    }
  }

  @Test
  void compactsInPlace() {
    int[] indexes = new int[100];
    Arrays.setAll(indexes, row -> row + row / 3);
    int[] values = new int[200];
    Arrays.setAll(values, row -> row);
    new SimdKernels().gatherInts(values, indexes, indexes.length, values);
    assertThat(values).startsWith(indexes);
  }

  private static List<String> collectResults(KernelWorkload workload, Kernels kernels) {
    List<String> results = new ArrayList<>();
    workload.runKernels(
        kernels,
        new int[256],
        new long[256],
        (returnValue, ints, intCount, longs, longCount) ->
            results.add(
                returnValue
                    + Arrays.toString(Arrays.copyOf(ints, intCount))
                    + Arrays.toString(Arrays.copyOf(longs, longCount))));
    return results;
  }
}
