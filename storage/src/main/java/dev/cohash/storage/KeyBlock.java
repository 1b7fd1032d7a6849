package dev.cohash.storage;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * The keys of some rows as 128-bit values. A key of one or two integer or temporal columns is its
 * own value. Any other key is the first half of its SHA-256, so equal values mean equal keys unless
 * someone spends 2^64 hash computations on a collision.
 */
final class KeyBlock {
  private final List<DataType> types;
  private long[] highs = {};
  private long[] lows = {};
  private long[] leadingValues = {};
  private boolean[] nulls = {};

  KeyBlock(List<DataType> types) {
    this.types = types;
  }

  /** Returns whether equal values of any two such types have equal long encodings. */
  static boolean isPlainLong(DataType type) {
    return type.hasLongEncoding() && type.kind() != TypeKind.NUMERIC;
  }

  /** Encodes rows {@code [start, start + count)} of {@code columns} at indexes from 0. */
  void encodeKeys(List<ColumnSource> columns, int start, int count) {
    if (highs.length < count) {
      highs = new long[count];
      lows = new long[count];
      leadingValues = new long[count];
      nulls = new boolean[count];
    }
    Arrays.fill(nulls, 0, count, false);
    Vector[] vectors = new Vector[columns.size()];
    int offset = columns.getFirst().getOffset(start);
    boolean isExact = vectors.length <= 2;
    for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
      vectors[columnIndex] = columns.get(columnIndex).readRows(start, count);
      isExact &= isPlainLong(types.get(columnIndex));
      boolean[] columnNulls = vectors[columnIndex].nulls();
      for (int index = 0; columnNulls != null && index < count; index++) {
        nulls[index] |= columnNulls[offset + index];
      }
    }
    if (isPlainLong(types.getFirst())) {
      System.arraycopy(((LongVector) vectors[0]).values(), offset, leadingValues, 0, count);
    }
    if (!isExact) {
      hashKeys(vectors, offset, count);
      return;
    }
    System.arraycopy(leadingValues, 0, highs, 0, count);
    if (vectors.length == 2) {
      System.arraycopy(((LongVector) vectors[1]).values(), offset, lows, 0, count);
    }
  }

  /** Returns whether any column of a key is NULL; its value is then meaningless. */
  boolean isNull(int index) {
    return nulls[index];
  }

  long getHigh(int index) {
    return highs[index];
  }

  long getLow(int index) {
    return lows[index];
  }

  /** Returns the first column of a key if its type {@link #isPlainLong}, otherwise 0. */
  long getLeadingValue(int index) {
    return leadingValues[index];
  }

  private void hashKeys(Vector[] vectors, int offset, int count) {
    for (int index = 0; index < count; index++) {
      if (!nulls[index]) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
          hashValue(hasher, types.get(columnIndex), vectors[columnIndex], offset + index);
        }
        ByteBuffer digest = ByteBuffer.wrap(hasher.hash().asBytes());
        highs[index] = digest.getLong();
        lows[index] = digest.getLong();
      }
    }
  }

  private static void hashValue(Hasher hasher, DataType type, Vector vector, int rowIndex) {
    if (vector instanceof TextVector text) {
      TextDictionary dictionary = text.dictionary();
      int start = dictionary.getStart(text.codes()[rowIndex]);
      int length = dictionary.getEnd(text.codes()[rowIndex]) - start;
      hasher.putInt(length).putBytes(dictionary.getBytes(), start, length);
    } else if (vector instanceof DoubleVector doubles) {
      // Adding 0 turns -0 into 0, and doubleToLongBits makes every NaN equal.
      hasher.putLong(Double.doubleToLongBits(doubles.values()[rowIndex] + 0.0));
    } else if (isPlainLong(type)) {
      hasher.putLong(((LongVector) vector).values()[rowIndex]);
    } else {
      BigDecimal decimal = (BigDecimal) Objects.requireNonNull(vector.getValue(type, rowIndex));
      String digits = decimal.stripTrailingZeros().toString();
      hasher.putInt(digits.length()).putString(digits, StandardCharsets.US_ASCII);
    }
  }
}
