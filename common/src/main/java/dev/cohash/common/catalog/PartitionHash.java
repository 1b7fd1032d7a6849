package dev.cohash.common.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;

/**
 * Maps keys to partitions and buckets. The function is part of the stored format and must never
 * change. It is well mixed, so that any set of partitions is a random sample of the keys.
 */
public final class PartitionHash {
  private static final long PARTITION_SEED = 0;
  private static final long NULL_HASH = 0x6A09E667F3BCC909L;
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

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
    return hashRows(keys, PARTITION_SEED);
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

  /** Returns a 64-bit hash per row. Equal rows hash alike in any vector encoding. */
  public static long[] hashRows(Batch rows, long seed) {
    long[] hashes = new long[rows.rowCount()];
    for (int columnIndex = 0; columnIndex < rows.columns().size(); columnIndex++) {
      DataType type = rows.types().get(columnIndex);
      Vector vector = rows.columns().get(columnIndex);
      for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
        long value =
            vector.isNull(rowIndex) ? NULL_HASH : reduceValue(type, vector, rowIndex, seed);
        hashes[rowIndex] = mixBits((hashes[rowIndex] ^ seed) + GOLDEN_GAMMA * (value + 1));
      }
    }
    return hashes;
  }

  private static long reduceValue(DataType type, Vector vector, int rowIndex, long seed) {
    return switch (vector) {
      case LongVector longs -> longs.values()[rowIndex];
      case DoubleVector doubles ->
          Double.doubleToLongBits(doubles.values()[rowIndex] + 0.0); // -0.0 becomes 0.0.
      case TextVector text -> {
        int start = text.dictionary().getStart(text.codes()[rowIndex]);
        int end = text.dictionary().getEnd(text.codes()[rowIndex]);
        yield hashBytes(text.dictionary().getBytes(), start, end, seed);
      }
      case ObjectVector objects -> {
        BigDecimal decimal = (BigDecimal) Objects.requireNonNull(objects.values()[rowIndex]);
        if (LongEncoding.canEncode(type, decimal)) {
          yield LongEncoding.encodeValue(type, decimal);
        }
        byte[] digits = decimal.stripTrailingZeros().toString().getBytes(UTF_8);
        yield hashBytes(digits, 0, digits.length, seed);
      }
    };
  }

  private static long hashBytes(byte[] bytes, int start, int end, long seed) {
    return Hashing.sipHash24(seed, GOLDEN_GAMMA).hashBytes(bytes, start, end - start).asLong();
  }

  /** Stafford's variant 13 of the MurmurHash3 finalizer, a bijection. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
