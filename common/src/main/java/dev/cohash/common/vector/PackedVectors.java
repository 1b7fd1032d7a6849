package dev.cohash.common.vector;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.memory.ArrayAllocator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A lossless encoding of vectors that maps each non-NULL value to a small integer. Every array is
 * in the format of {@link PackedLongs}.
 *
 * <pre>
 * vector  = encoding:u8 mapping hasNulls:u8 [nullFlags] nonNullValues
 * LONG    : mapping = min:i64 max:i64
 * DOUBLE  : mapping = divisor:f64; a value is its integer over the divisor, or its bits if that is 0
 * TEXT    : mapping = entryCount:i32 offset:i32 per entry and one more, then the UTF-8 bytes
 * </pre>
 */
final class PackedVectors {
  private static final byte LONG = 0;
  private static final byte DOUBLE = 1;
  private static final byte TEXT = 2;
  private static final int MAX_ENTRY_COUNT = 1024;
  private static final int MAX_DICTIONARY_BYTES = 32 << 10;

  /** Counts and amounts of money, once they are converted to double precision. */
  private static final double[] DIVISORS = {1, 100, 10_000};

  private PackedVectors() {}

  /** Returns false, and writes nothing, for objects and for text with many distinct values. */
  static boolean writeVector(Vector vector, int rowCount, GrowingBuffer output) {
    long[] values =
        switch (vector) {
          case LongVector longs -> {
            output.reserveBytes(17).put(LONG).putLong(longs.min()).putLong(longs.max());
            // The removal of NULL rows overwrites the values.
            yield longs.nulls() == null ? longs.values() : Arrays.copyOf(longs.values(), rowCount);
          }
          case DoubleVector doubles -> mapDoubles(doubles, rowCount, output);
          case TextVector text -> mapText(text, rowCount, output);
          case ObjectVector _ -> null;
        };
    if (values == null) {
      return false;
    }
    boolean[] nulls = vector.nulls();
    output.reserveBytes(1).put((byte) (nulls == null ? 0 : 1));
    int valueCount = rowCount;
    if (nulls != null) {
      long[] nullFlags = new long[rowCount];
      valueCount = 0;
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        nullFlags[rowIndex] = nulls[rowIndex] ? 1 : 0;
        values[valueCount] = values[rowIndex];
        valueCount += nulls[rowIndex] ? 0 : 1;
      }
      PackedLongs.writeValues(nullFlags, rowCount, output);
    }
    PackedLongs.writeValues(values, valueCount, output);
    return true;
  }

  static Vector readVector(ByteBuffer input, int rowCount) {
    byte encoding = input.get();
    long[] values = new long[rowCount];
    return switch (encoding) {
      case LONG -> {
        long min = input.getLong();
        long max = input.getLong();
        yield new LongVector(values, readValues(input, values), min, max);
      }
      case DOUBLE -> {
        double divisor = input.getDouble();
        boolean[] nulls = readValues(input, values);
        double[] doubles = new double[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          long value = values[rowIndex];
          doubles[rowIndex] = divisor == 0 ? Double.longBitsToDouble(value) : value / divisor;
        }
        yield new DoubleVector(doubles, nulls);
      }
      case TEXT -> {
        TextDictionary dictionary = readDictionary(input);
        boolean[] nulls = readValues(input, values);
        int[] codes = new int[rowCount];
        Arrays.setAll(codes, rowIndex -> (int) values[rowIndex]);
        yield new TextVector(codes, nulls, dictionary);
      }
      default -> throw new IllegalArgumentException("unknown packed encoding " + encoding);
    };
  }

  private static long[] mapDoubles(DoubleVector vector, int rowCount, GrowingBuffer output) {
    double[] doubles = vector.values();
    long[] values = new long[rowCount];
    for (double divisor : DIVISORS) {
      int rowIndex = 0;
      for (; rowIndex < rowCount; rowIndex++) {
        values[rowIndex] = (long) Math.rint(doubles[rowIndex] * divisor);
        if (Double.compare(values[rowIndex] / divisor, doubles[rowIndex]) != 0
            && !vector.isNull(rowIndex)) {
          break;
        }
      }
      if (rowIndex == rowCount) {
        output.reserveBytes(9).put(DOUBLE).putDouble(divisor);
        return values;
      }
    }
    output.reserveBytes(9).put(DOUBLE).putDouble(0);
    Arrays.setAll(values, rowIndex -> Double.doubleToRawLongBits(doubles[rowIndex]));
    return values;
  }

  private static long @Nullable [] mapText(TextVector text, int rowCount, GrowingBuffer output) {
    TextDictionary dictionary = text.dictionary();
    TextInterner interner = new TextInterner(ArrayAllocator.UNACCOUNTED);
    long[] values = new long[rowCount];
    // By dictionary code, 1 + its packed code. A dictionary may be far larger than the vector.
    int[] knownCodes = new int[Math.min(dictionary.getEntryCount(), rowCount)];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (text.isNull(rowIndex)) {
        continue;
      }
      int code = text.codes()[rowIndex];
      int packedCode = code < knownCodes.length ? knownCodes[code] - 1 : -1;
      if (packedCode < 0) {
        packedCode = interner.resolveId(dictionary, code, true);
        if (interner.getEntryCount() > MAX_ENTRY_COUNT
            || interner.getByteCount() > MAX_DICTIONARY_BYTES) {
          return null;
        }
        if (code < knownCodes.length) {
          knownCodes[code] = packedCode + 1;
        }
      }
      values[rowIndex] = packedCode;
    }
    TextDictionary entries = interner.getDictionary();
    if (entries.getEntryCount() == 0) {
      return null;
    }
    ByteBuffer buffer =
        output.reserveBytes(
            9L + (long) Integer.BYTES * entries.getEntryCount() + interner.getByteCount());
    buffer.put(TEXT).putInt(entries.getEntryCount()).putInt(0);
    for (int code = 0; code < entries.getEntryCount(); code++) {
      buffer.putInt(entries.getEnd(code));
    }
    buffer.put(entries.getBytes(), 0, interner.getByteCount());
    return values;
  }

  private static TextDictionary readDictionary(ByteBuffer input) {
    int entryCount = input.getInt();
    checkArgument(entryCount > 0 && entryCount <= MAX_ENTRY_COUNT, "%s entries", entryCount);
    int[] offsets = new int[entryCount + 1];
    Arrays.setAll(offsets, _ -> input.getInt());
    int byteCount = offsets[entryCount];
    checkArgument(byteCount >= 0 && byteCount <= MAX_DICTIONARY_BYTES, "%s bytes", byteCount);
    byte[] bytes = new byte[byteCount];
    input.get(bytes);
    return new TextDictionary(bytes, offsets, entryCount);
  }

  /** Fills {@code values}, with 0 in the NULL rows, and returns the NULL flags. */
  private static boolean @Nullable [] readValues(ByteBuffer input, long[] values) {
    if (input.get() == 0) {
      PackedLongs.readValues(input, values, values.length);
      return null;
    }
    PackedLongs.readValues(input, values, values.length);
    boolean[] nulls = new boolean[values.length];
    int valueCount = 0;
    for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
      nulls[rowIndex] = values[rowIndex] != 0;
      valueCount += nulls[rowIndex] ? 0 : 1;
    }
    PackedLongs.readValues(input, values, valueCount);
    for (int rowIndex = values.length - 1; rowIndex >= 0; rowIndex--) {
      values[rowIndex] = nulls[rowIndex] ? 0 : values[--valueCount];
    }
    return nulls;
  }
}
