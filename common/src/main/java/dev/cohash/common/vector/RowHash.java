package dev.cohash.common.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import java.math.BigDecimal;
import java.util.Objects;

/** Hashes rows. The function is part of the stored format and must never change. */
public final class RowHash {
  private static final long NULL_HASH = 0x6A09E667F3BCC909L;
  private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;

  private RowHash() {}

  /** Returns a 64-bit hash per row. Equal rows hash alike in any vector encoding. */
  public static long[] hashRows(Batch rows, long seed) {
    long[] hashes = new long[rows.rowCount()];
    for (int columnIndex = 0; columnIndex < rows.columns().size(); columnIndex++) {
      DataType type = rows.types().get(columnIndex);
      Vector vector = rows.columns().get(columnIndex);
      if (vector instanceof LongVector longs && longs.nulls() == null) {
        appendValues(longs.values(), seed, hashes);
      } else {
        appendValues(reduceValues(type, vector, hashes.length, seed), seed, hashes);
      }
    }
    return hashes;
  }

  private static void appendValues(long[] values, long seed, long[] hashes) {
    for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
      hashes[rowIndex] = mixBits((hashes[rowIndex] ^ seed) + GOLDEN_GAMMA * (values[rowIndex] + 1));
    }
  }

  /** Hashes each used entry once, if a dictionary has fewer entries than {@code rowCount}. */
  private static long[] reduceValues(DataType type, Vector vector, int rowCount, long seed) {
    long[] values = new long[rowCount];
    boolean[] nulls = vector.nulls();
    if (vector instanceof LongVector longs && nulls != null) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        long valueMask = (nulls[rowIndex] ? 1 : 0) - 1L;
        values[rowIndex] = NULL_HASH ^ ((longs.values()[rowIndex] ^ NULL_HASH) & valueMask);
      }
      return values;
    }
    if (vector instanceof TextVector text && text.dictionary().getEntryCount() < rowCount) {
      long[] entryHashes = new long[text.dictionary().getEntryCount()];
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        if (nulls != null && nulls[rowIndex]) {
          values[rowIndex] = NULL_HASH;
          continue;
        }
        int code = text.codes()[rowIndex];
        if (entryHashes[code] == 0) {
          entryHashes[code] = reduceValue(type, text, rowIndex, seed);
        }
        values[rowIndex] = entryHashes[code];
      }
      return values;
    }
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] =
          vector.isNull(rowIndex) ? NULL_HASH : reduceValue(type, vector, rowIndex, seed);
    }
    return values;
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
