package dev.cohash.estimation.manifest;

import com.google.common.base.Suppliers;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One value for each partition. They are sorted once, for all subsets. Thread-safe. */
final class RankedValues {
  private final double[] values;
  private final Supplier<int[]> descendingOrder;

  RankedValues(double[] values) {
    this.values = values;
    descendingOrder =
        Suppliers.memoize(
            () ->
                IntStream.range(0, values.length)
                    .boxed()
                    .sorted(Comparator.<Integer>comparingDouble(index -> values[index]).reversed())
                    .mapToInt(Integer::intValue)
                    .toArray());
  }

  /** Returns the values by partition index. The caller must not change them. */
  double[] getValues() {
    return values;
  }

  /** Returns the partition with the largest value for {@code position} 0. NaN is the largest. */
  int getPartition(int position) {
    return descendingOrder.get()[position];
  }

  double[] sortDescending(BitSet partitions) {
    double[] sorted = new double[partitions.cardinality()];
    int count = 0;
    for (int partition : descendingOrder.get()) {
      if (partitions.get(partition)) {
        sorted[count++] = values[partition];
      }
    }
    return sorted;
  }
}
