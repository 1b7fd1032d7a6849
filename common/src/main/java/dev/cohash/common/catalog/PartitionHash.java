package dev.cohash.common.catalog;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import java.util.List;

/**
 * Maps keys to partitions and buckets. The function is part of the stored format and must never
 * change. It is well mixed, so that any set of partitions is a random sample of the keys.
 */
public final class PartitionHash {
  private static final long PARTITION_SEED = 0;

  private PartitionHash() {}

  /** Returns the partition of each row of {@code keys}, whose columns have the table's types. */
  public static int[] computePartitions(Batch keys, int partitionCount) {
    long[] hashes = hashKeys(keys);
    int[] partitions = new int[hashes.length];
    for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
      partitions[rowIndex] = getPartition(hashes[rowIndex], partitionCount);
    }
    return partitions;
  }

  /**
   * Returns the hash from which the partition and the bucket of each row of {@code keys} follow.
   */
  public static long[] hashKeys(Batch keys) {
    return RowHash.hashRows(keys, PARTITION_SEED);
  }

  public static int getPartition(long keyHash, int partitionCount) {
    return (int) Long.remainderUnsigned(keyHash, partitionCount);
  }

  /** Uses the leading bits, which are independent of the remainder that selects the partition. */
  public static int getBucket(long keyHash) {
    return (int) Math.unsignedMultiplyHigh(keyHash, Buckets.COUNT);
  }

  /** Returns the partition of one key, given as boxed values of the distribution columns. */
  public static int computePartition(List<DataType> types, List<?> key, int partitionCount) {
    return computePartitions(Batch.fromRows(types, List.of(key)), partitionCount)[0];
  }

  /** Returns one type for all column types whose equal values have equal hashes. */
  public static DataType getHashType(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER -> DataType.BIGINT;
      case VARCHAR -> DataType.TEXT;
      case NUMERIC -> DataType.createNumeric(DataType.UNSPECIFIED, type.scale());
      default -> type;
    };
  }
}
