package dev.cohash.storage.key;

import com.google.common.primitives.Longs;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.segment.RunWriter.ColumnSource;
import dev.cohash.storage.segment.TableLayout;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;

/**
 * The keys of some rows as 128-bit values. A key of one or two integer or temporal columns is its
 * own value. Any other key is the first half of its SHA-256, so equal values mean equal keys unless
 * someone spends 2^64 hash computations on a collision.
 */
public final class KeyBlock {
  private final List<DataType> types;
  private long[] highs = {};
  private long[] lows = {};
  private long[] leadingValues = {};
  private boolean[] nulls = {};
  private Vector[] vectors = {};
  private int offset;

  public KeyBlock(List<DataType> types) {
    this.types = types;
  }

  /** Encodes rows {@code [start, start + count)} of {@code columns} at indexes from 0. */
  public void encodeKeys(List<ColumnSource> columns, int start, int count) {
    if (highs.length < count) {
      highs = new long[count];
      lows = new long[count];
      leadingValues = new long[count];
      nulls = new boolean[count];
    }
    Arrays.fill(nulls, 0, count, false);
    vectors = new Vector[columns.size()];
    offset = columns.getFirst().getOffset(start);
    boolean isExact = vectors.length <= 2;
    for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
      vectors[columnIndex] = columns.get(columnIndex).readRows(start, count);
      isExact &= TableLayout.isPlainLong(types.get(columnIndex));
      boolean[] columnNulls = vectors[columnIndex].nulls();
      for (int index = 0; columnNulls != null && index < count; index++) {
        nulls[index] |= columnNulls[offset + index];
      }
    }
    if (TableLayout.isPlainLong(types.getFirst())) {
      System.arraycopy(((LongVector) vectors[0]).values(), offset, leadingValues, 0, count);
    }
    if (!isExact) {
      digestKeys(count);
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

  /** Returns the first column of a key if its type {@link TableLayout#isPlainLong}, otherwise 0. */
  long getLeadingValue(int index) {
    return leadingValues[index];
  }

  /** Returns the {@link KeyHasher#hashValue} of one column of a key that has no NULL. */
  long hashValue(int columnIndex, int index) {
    return KeyHasher.hashValue(types.get(columnIndex), vectors[columnIndex], offset + index);
  }

  private void digestKeys(int count) {
    MessageDigest digest = createDigest();
    for (int index = 0; index < count; index++) {
      if (!nulls[index]) {
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
          digestValue(digest, columnIndex, index);
        }
        ByteBuffer bytes = ByteBuffer.wrap(digest.digest());
        highs[index] = bytes.getLong();
        lows[index] = bytes.getLong();
      }
    }
  }

  private void digestValue(MessageDigest digest, int columnIndex, int index) {
    DataType type = types.get(columnIndex);
    if (vectors[columnIndex] instanceof TextVector text) {
      TextDictionary dictionary = text.dictionary();
      int start = dictionary.getStart(text.codes()[offset + index]);
      int length = dictionary.getEnd(text.codes()[offset + index]) - start;
      digest.update(Longs.toByteArray(length));
      digest.update(dictionary.getBytes(), start, length);
    } else if (type.kind() == TypeKind.NUMERIC) {
      byte[] digits = KeyHasher.formatDecimal(type, vectors[columnIndex], offset + index);
      digest.update(Longs.toByteArray(digits.length));
      digest.update(digits);
    } else {
      // The hash of any other value is the value itself.
      digest.update(Longs.toByteArray(hashValue(columnIndex, index)));
    }
  }

  /** Guava's hashers clone a digest for each key, which costs more than computing it. */
  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JVM has SHA-256", e);
    }
  }
}
