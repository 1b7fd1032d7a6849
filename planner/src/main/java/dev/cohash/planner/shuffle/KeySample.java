package dev.cohash.planner.shuffle;

import com.google.common.primitives.ImmutableDoubleArray;
import dev.cohash.common.vector.Batch;
import java.util.stream.IntStream;

/**
 * A weighted sample of the keys of a relation. It affects the balance of ranges, never a result.
 *
 * @param keys distinct and sorted
 * @param weights for each key, the estimated number of rows that it represents
 */
public record KeySample(Batch keys, ImmutableDoubleArray weights) {
  double estimateRowCount() {
    return weights.stream().sum();
  }

  /** Returns the keys that alone have more rows than the mean of {@code rangeCount} ranges. */
  Batch findHeavyKeys(int rangeCount) {
    double rangeWeight = estimateRowCount() / rangeCount;
    return keys.selectRows(
        IntStream.range(0, weights.length())
            .filter(row -> weights.get(row) > rangeWeight)
            .toArray());
  }

  /** Returns the last key of each but the last of at most {@code rangeCount} similar ranges. */
  Batch selectBoundaries(int rangeCount) {
    double rangeWeight = estimateRowCount() / rangeCount;
    IntStream.Builder boundaries = IntStream.builder();
    double weight = 0;
    for (int row = 0; row < weights.length() - 1; row++) {
      weight += weights.get(row);
      if (weight >= rangeWeight) {
        boundaries.add(row);
        weight = 0;
      }
    }
    return keys.selectRows(boundaries.build().toArray());
  }
}
