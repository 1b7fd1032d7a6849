package dev.cohash.storage.segment;

import dev.cohash.storage.file.ByteOutput;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes nullable longs in blocks of 1,024, each as bit-packed differences from its minimum.
 *
 * <pre>
 * sequence   = block* header*
 * block      = [a NULL bit per row, in 64-bit words, the last word first] width bits per row
 * header     = min:i64 max:i64 descriptor:i64
 * descriptor = offset of the packed values in the run (48 bits), {@link DoubleCoding} (7),
 *              hasNulls (1), width (8)
 * </pre>
 *
 * <p>The width is at most 56, or 64, so one unaligned 64-bit load reads any value. A NULL row holds
 * 0, and a block of only NULLs has min 0 and max -1. Other bytes may lie between the blocks.
 */
final class PackedLongsWriter {
  private static final int MAX_PACKED_WIDTH = 56;

  private final ByteOutput output;
  private final long runStart;
  private long[] headers = new long[3];
  private int headerWordCount;
  private boolean hasNulls;

  PackedLongsWriter(ByteOutput output, long runStart) {
    this.output = output;
    this.runStart = runStart;
  }

  /** Writes one block; only the last may have fewer than 1,024 rows. */
  void writeBlock(long[] values, boolean @Nullable [] nulls, int start, int count) {
    encodeBlock(values, nulls, start, count, true);
  }

  /** Writes one block of the longs that {@link DoubleCoding} gave with {@code coding}. */
  void writeDoubles(long[] values, boolean @Nullable [] nulls, int count, int coding) {
    writeBlock(values, nulls, 0, count);
    headers[headerWordCount - 1] |= (long) coding << PackedLongs.CODING_SHIFT;
  }

  /** Writes the header of a block, for a column whose values are stored elsewhere. */
  void writeBounds(long[] values, boolean @Nullable [] nulls, int start, int count) {
    encodeBlock(values, nulls, start, count, false);
  }

  boolean hasNulls() {
    return hasNulls;
  }

  void writeHeaders() {
    for (int wordIndex = 0; wordIndex < headerWordCount; wordIndex++) {
      output.writeLong(headers[wordIndex]);
    }
  }

  private void encodeBlock(
      long[] values, boolean @Nullable [] nulls, int start, int count, boolean storesValues) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    int nullCount = 0;
    for (int rowIndex = start; rowIndex < start + count; rowIndex++) {
      if (nulls != null && nulls[rowIndex]) {
        nullCount++;
      } else {
        min = Math.min(min, values[rowIndex]);
        max = Math.max(max, values[rowIndex]);
      }
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    if (nullCount == count) {
      min = 0;
      max = -1;
    }
    width = nullCount == count || !storesValues ? 0 : width > MAX_PACKED_WIDTH ? Long.SIZE : width;
    if (nulls != null && nullCount > 0 && storesValues) {
      writeNulls(nulls, start, count);
    }
    hasNulls |= nullCount > 0;
    addHeader(
        min,
        max,
        (output.getPosition() - runStart) << 16
            | (nullCount > 0 ? PackedLongs.NULLS_FLAG : 0)
            | width);
    if (width > 0) {
      packValues(values, nullCount > 0 ? nulls : null, start, count, min, width);
    }
  }

  /** The words run backward from the packed values, so a reader needs no row count to find them. */
  private void writeNulls(boolean[] nulls, int start, int count) {
    for (int first = (count - 1) & -Long.SIZE; first >= 0; first -= Long.SIZE) {
      long bits = 0;
      for (int bit = 0; bit < Math.min(Long.SIZE, count - first); bit++) {
        bits |= (nulls[start + first + bit] ? 1L : 0) << bit;
      }
      output.writeLong(bits);
    }
  }

  private void packValues(
      long[] values, boolean @Nullable [] nulls, int start, int count, long min, int width) {
    ByteBuffer buffer = output.reserveBytes((count + 1) * Long.BYTES);
    int end = buffer.position() + Math.ceilDiv(count * width, Byte.SIZE);
    long word = 0;
    int bitCount = 0;
    for (int rowIndex = start; rowIndex < start + count; rowIndex++) {
      long difference = nulls != null && nulls[rowIndex] ? 0 : values[rowIndex] - min;
      word |= difference << bitCount;
      bitCount += width;
      if (bitCount >= Long.SIZE) {
        buffer.putLong(word);
        bitCount -= Long.SIZE;
        word = bitCount == 0 ? 0 : difference >>> (width - bitCount);
      }
    }
    buffer.putLong(word).position(end);
  }

  private void addHeader(long min, long max, long descriptor) {
    if (headerWordCount == headers.length) {
      headers = Arrays.copyOf(headers, headers.length * 2);
    }
    headers[headerWordCount++] = min;
    headers[headerWordCount++] = max;
    headers[headerWordCount++] = descriptor;
  }
}
