package dev.cohash.storage.replica;

import com.google.common.collect.Sets;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.storage.key.KeyHashReader;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.TableSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Hashes the live rows of a replica, whatever their order, runs and encodings. */
public final class ReplicaDigest {
  private ReplicaDigest() {}

  /** Returns a hash by table id. A table without live rows has none. */
  public static Map<Integer, Long> hashTables(PartitionSnapshot snapshot) {
    Map<Integer, Long> hashes = new TreeMap<>();
    snapshot.getTables().forEach((tableId, table) -> hashes.put(tableId, hashTable(table)));
    hashes.values().removeIf(hash -> hash == 0);
    return hashes;
  }

  /** Skips NULLs, since only some replicas may have stored a column that was added later. */
  private static long hashTable(TableSnapshot table) {
    List<DataType> types = table.readLayout().types();
    KeyHashReader reader =
        new KeyHashReader(table, types, IntStream.range(0, types.size()).boxed().toList());
    int[] ordinals = new int[TableSnapshot.BLOCK_ROW_COUNT];
    long tableHash = 0;
    for (int start = 0; start < table.getOrdinalCount(); start += ordinals.length) {
      int count =
          table.selectLiveRows(
              start, Math.min(ordinals.length, table.getOrdinalCount() - start), ordinals);
      long[] rowSums = reader.readHashesOfNonNullValues(ordinals, count);
      Batch rows =
          new Batch(List.of(DataType.BIGINT), List.of(new LongVector(rowSums, null)), count);
      for (long rowHash : PartitionHash.hashKeys(rows)) {
        tableHash += rowHash;
      }
    }
    return tableHash;
  }

  /**
   * Returns how far the rows are from the counts and sums that the loaders recorded, as a sum of
   * relative differences. Rounding errors do not count, so it is 0 for intact rows.
   */
  public static double computeDeviation(
      PartitionStatistics recorded, PartitionStatistics measured) {
    double deviation = 0;
    for (int tableId : Sets.union(recorded.tables().keySet(), measured.tables().keySet())) {
      TableStatistics expected = recorded.getTable(tableId);
      TableStatistics actual = measured.getTable(tableId);
      deviation += computeDifference(expected.rowCount(), actual.rowCount());
      for (int index = 0;
          index < Math.min(expected.columns().size(), actual.columns().size());
          index++) {
        deviation +=
            computeDifference(
                    expected.getColumn(index).nullCount(), actual.getColumn(index).nullCount())
                + computeDifference(
                    expected.getColumn(index).sum(),
                    actual.getColumn(index).sum(),
                    expected.getSumError(index));
      }
    }
    return deviation;
  }

  private static double computeDifference(long expected, long actual) {
    return computeDifference((double) expected, (double) actual, 0);
  }

  private static double computeDifference(double expected, double actual, double tolerance) {
    double difference =
        Math.max(0, Math.abs(expected - actual) - tolerance) / Math.max(1, Math.abs(expected));
    return Double.isFinite(difference) ? difference : 0;
  }
}
