package dev.cohash.system.estimation;

import com.google.common.math.Quantiles;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The second design for enormous rows: the loader sends them to one further partition, which every
 * node holds and every sample includes. The estimator counts that partition without scaling it,
 * since it is an outlier. Only for tables without children, whose rows need no parent beside them.
 */
final class KeptRows {
  private final double factor;
  private int keptCount;

  /** A row is kept if a value is {@code factor} times the largest of a typical partition. */
  KeptRows(double factor) {
    this.factor = factor;
  }

  int getKeptCount() {
    return keptCount;
  }

  /** Replaces the elements of {@code partitions} for the enormous ones among {@code rows}. */
  void redirectRows(
      Table table, List<List<@Nullable Object>> rows, int[] partitions, Manifest manifest) {
    int keptPartition = manifest.partitions().size() - 1;
    int[] homePartitions = partitions.clone();
    for (int column = 0; column < table.columns().size(); column++) {
      double[] maxima = new double[keptPartition];
      for (int partition = 0; partition < keptPartition; partition++) {
        ColumnStatistics stored =
            manifest.getEntry(partition).statistics().getTable(table.id()).getColumn(column);
        maxima[partition] = Math.max(0, Math.max(-stored.min(), stored.max()));
      }
      for (int index = 0; index < rows.size(); index++) {
        maxima[homePartitions[index]] =
            Math.max(maxima[homePartitions[index]], getMagnitude(rows.get(index).get(column)));
      }
      double[] positive = Arrays.stream(maxima).filter(value -> value > 0).toArray();
      double threshold =
          positive.length == 0
              ? Double.POSITIVE_INFINITY
              : factor * Quantiles.median().compute(positive);
      for (int index = 0; index < rows.size(); index++) {
        if (getMagnitude(rows.get(index).get(column)) > threshold
            && partitions[index] != keptPartition) {
          partitions[index] = keptPartition;
          keptCount++;
        }
      }
    }
  }

  private static double getMagnitude(@Nullable Object value) {
    return value instanceof Number number ? Math.abs(number.doubleValue()) : 0;
  }
}
