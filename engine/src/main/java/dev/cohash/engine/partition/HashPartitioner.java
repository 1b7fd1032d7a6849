package dev.cohash.engine.partition;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.LongValues;
import java.math.BigDecimal;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Divides keys of any type into equal ranges of a 64-bit hash. */
public final class HashPartitioner implements Partitioner {
  private static final long NULL_HASH = 0x6A09E667F3BCC909L;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int rangeCount;
  private final long seed;

  /**
   * Creates a partitioner. The inputs of a join need the same {@code seed}, and a partitioner that
   * subdivides a range needs another.
   */
  public HashPartitioner(int rangeCount, long seed) {
    checkArgument(rangeCount > 0, "rangeCount is %s", rangeCount);
    this.rangeCount = rangeCount;
    // With a state of 0, the hash would equal that of HashIndex, and a range would fill only a part
    // of its buckets.
    this.seed = combineHash(NULL_HASH, seed);
  }

  @Override
  public int getRangeCount() {
    return rangeCount;
  }

  @Override
  public int[] findRanges(Batch keys) {
    long[] hashes = new long[keys.rowCount()];
    for (int index = 0; index < keys.columns().size(); index++) {
      Vector column = keys.columns().get(index);
      long[] values = reduceColumn(keys.types().get(index), column, hashes.length);
      combineColumn(values, column.nulls(), seed, hashes);
    }
    int[] ranges = new int[hashes.length];
    for (int row = 0; row < ranges.length; row++) {
      ranges[row] = (int) (((hashes[row] >>> Integer.SIZE) * rangeCount) >>> Integer.SIZE);
    }
    return ranges;
  }

  private static void combineColumn(
      long[] values, boolean @Nullable [] nulls, long seed, long[] hashes) {
    if (nulls == null) {
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = combineHash(hashes[row] ^ seed, values[row]);
      }
    } else {
      for (int row = 0; row < hashes.length; row++) {
        hashes[row] = combineHash(hashes[row] ^ seed, nulls[row] ? NULL_HASH : values[row]);
      }
    }
  }

  private static long combineHash(long hash, long value) {
    long sum = hash + value;
    long mixed = (sum ^ (sum >>> 32)) * MULTIPLIER;
    return (mixed ^ (mixed >>> 32)) * MULTIPLIER;
  }

  /** Returns a long per row that is equal for equal values, and arbitrary for NULL. */
  private static long[] reduceColumn(DataType type, Vector column, int rowCount) {
    return switch (column) {
      case LongVector longs -> longs.values();
      case DoubleVector doubles ->
          LongValues.encodeDoubles(doubles, rowCount, new long[rowCount]).values();
      case TextVector text -> TextReduction.reduceText(text, rowCount, HashPartitioner::hashBytes);
      case ObjectVector objects -> {
        long[] values = new long[rowCount];
        for (int row = 0; row < rowCount; row++) {
          values[row] = reduceValue(type, objects.getValue(type, row));
        }
        yield values;
      }
    };
  }

  private static long reduceValue(DataType type, @Nullable Object value) {
    if (value != null && LongEncoding.canEncode(type, value)) {
      return LongEncoding.encodeValue(type, value);
    }
    return switch (value) {
      case null -> NULL_HASH;
      case Double number -> Double.doubleToLongBits(number + 0.0); // -0.0 becomes 0.0.
      case BigDecimal decimal -> hashDecimal(decimal);
      case Interval interval -> interval.getComparisonMicros().longValue();
      case String text -> {
        byte[] bytes = text.getBytes(UTF_8);
        yield hashBytes(bytes, 0, bytes.length);
      }
      case List<?> elements -> {
        long hash = MULTIPLIER;
        for (Object element : elements) {
          hash = combineHash(hash, reduceValue(requireNonNull(type.elementType()), element));
        }
        yield hash;
      }
      default ->
          throw new IllegalArgumentException(value.getClass() + " is not a value of " + type);
    };
  }

  private static long hashDecimal(BigDecimal decimal) {
    BigDecimal normalized = decimal.stripTrailingZeros();
    byte[] bytes = normalized.unscaledValue().toByteArray();
    return ((long) normalized.scale() << Integer.SIZE) | hashBytes(bytes, 0, bytes.length);
  }

  private static long hashBytes(byte[] bytes, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start, end - start);
    return checksum.getValue();
  }
}
