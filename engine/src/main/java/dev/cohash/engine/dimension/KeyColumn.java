package dev.cohash.engine.dimension;

import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import java.util.Arrays;

/** The values of one key column by ordinal, with which an index confirms its candidates. */
sealed interface KeyColumn {
  static KeyColumn createColumn(DataType type, int rowCount, ArrayAllocator allocator) {
    return type.kind().isText()
        ? new Texts(allocator.growArray(new int[0], rowCount + 1L))
        : new Longs(type, allocator.growArray(new long[0], rowCount));
  }

  /** Stores the rows from ordinal {@code start} on, which follow those that are stored. */
  void appendRows(Vector keys, int start, int rowCount, ArrayAllocator allocator);

  long countBytes();

  /** Returns {@code keys} in the form that the other methods require. */
  Vector convertKeys(Vector keys, int rowCount);

  /** Combines each of {@code hashes} with its row. The hash of a NULL is arbitrary. */
  void hashRows(Vector keys, int rowCount, long[] hashes);

  /** Sets to {@code NO_ROW} those {@code ordinals} whose value differs from the key. */
  void rejectMismatches(Vector keys, int rowCount, int[] ordinals);

  /** Is invertible, so distinct keys of one long column have distinct hashes. */
  private static long mixBits(long value) {
    long product = (value ^ value >>> 32) * 0x9E3779B97F4A7C15L;
    return (product ^ product >>> 32) * 0x9E3779B97F4A7C15L;
  }

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Longs(DataType type, long[] values) implements KeyColumn {
    @Override
    public void appendRows(Vector keys, int start, int rowCount, ArrayAllocator allocator) {
      System.arraycopy(((LongVector) keys).values(), 0, values, start, rowCount);
    }

    @Override
    public long countBytes() {
      return (long) values.length * Long.BYTES;
    }

    /** A boxed value without a long encoding equals no stored key, and so becomes NULL. */
    @Override
    public Vector convertKeys(Vector keys, int rowCount) {
      if (keys instanceof LongVector) {
        return keys;
      }
      long[] encoded = new long[rowCount];
      boolean[] nulls = new boolean[rowCount];
      for (int row = 0; row < rowCount; row++) {
        Object value = keys.getValue(type, row);
        nulls[row] = value == null || !LongEncoding.canEncode(type, value);
        encoded[row] = value == null || nulls[row] ? 0 : LongEncoding.encodeValue(type, value);
      }
      return new LongVector(encoded, nulls);
    }

    @Override
    public void hashRows(Vector keys, int rowCount, long[] hashes) {
      long[] input = ((LongVector) keys).values();
      for (int row = 0; row < rowCount; row++) {
        hashes[row] = mixBits(hashes[row] ^ input[row]);
      }
    }

    @Override
    public void rejectMismatches(Vector keys, int rowCount, int[] ordinals) {
      long[] input = ((LongVector) keys).values();
      for (int row = 0; row < rowCount; row++) {
        int ordinal = ordinals[row];
        long difference = values[ordinal & ~(ordinal >> 31)] ^ input[row];
        ordinals[row] = ordinal | (int) ((difference | -difference) >> 63);
      }
    }
  }

  final class Texts implements KeyColumn {
    private final int[] offsets;
    private byte[] bytes = {};

    private Texts(int[] offsets) {
      this.offsets = offsets;
    }

    @Override
    public void appendRows(Vector keys, int start, int rowCount, ArrayAllocator allocator) {
      TextVector text = (TextVector) keys;
      TextDictionary source = text.dictionary();
      for (int row = 0; row < rowCount; row++) {
        int sourceStart = text.isNull(row) ? 0 : source.getStart(text.codes()[row]);
        int length = text.isNull(row) ? 0 : source.getEnd(text.codes()[row]) - sourceStart;
        int offset = offsets[start + row];
        bytes = allocator.growArray(bytes, (long) offset + length);
        System.arraycopy(source.getBytes(), sourceStart, bytes, offset, length);
        offsets[start + row + 1] = offset + length;
      }
    }

    @Override
    public long countBytes() {
      return bytes.length + (long) offsets.length * Integer.BYTES;
    }

    @Override
    public Vector convertKeys(Vector keys, int rowCount) {
      return keys;
    }

    @Override
    public void hashRows(Vector keys, int rowCount, long[] hashes) {
      TextVector text = (TextVector) keys;
      for (int row = 0; row < rowCount; row++) {
        long hash = text.isNull(row) ? 0 : text.dictionary().hashEntry(text.codes()[row]);
        hashes[row] = mixBits(hashes[row] ^ hash);
      }
    }

    /** The first two loops have no branch on what they load, so their cache misses overlap. */
    @Override
    public void rejectMismatches(Vector keys, int rowCount, int[] ordinals) {
      TextVector text = (TextVector) keys;
      TextDictionary source = text.dictionary();
      int[] starts = new int[rowCount];
      for (int row = 0; row < rowCount; row++) {
        starts[row] = offsets[ordinals[row] & ~(ordinals[row] >> 31)];
      }
      byte[] firstBytes = new byte[rowCount];
      for (int row = 0; row < rowCount; row++) {
        firstBytes[row] = starts[row] < bytes.length ? bytes[starts[row]] : 0;
      }
      for (int row = 0; row < rowCount; row++) {
        if (ordinals[row] != NO_ROW && !text.isNull(row)) {
          int start = source.getStart(text.codes()[row]);
          int end = source.getEnd(text.codes()[row]);
          if ((start < end && source.getBytes()[start] != firstBytes[row])
              || !Arrays.equals(
                  bytes, starts[row], offsets[ordinals[row] + 1], source.getBytes(), start, end)) {
            ordinals[row] = NO_ROW;
          }
        }
      }
    }
  }
}
