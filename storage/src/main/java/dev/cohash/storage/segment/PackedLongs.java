package dev.cohash.storage.segment;

import static dev.cohash.storage.file.Bytes.BYTE;
import static dev.cohash.storage.file.Bytes.LONG;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/** Reads a verified sequence that {@link PackedLongsWriter} wrote. */
public final class PackedLongs {
  public static final int BLOCK_ROW_COUNT = 1024;

  private static final int BLOCK_SHIFT = 10;
  private static final int HEADER_SIZE = 3 * Long.BYTES;
  private static final int MAX_OFFSET = Long.BYTES;
  private static final int DESCRIPTOR_OFFSET = 2 * Long.BYTES;
  private static final int NULLS_FLAG = 1 << 8;

  private final MemorySegment run;
  private final long headersOffset;
  private final boolean hasNulls;

  /** The headers of the {@code count} values end at {@code endOffset} of {@code run}. */
  PackedLongs(MemorySegment run, long endOffset, int count, boolean hasNulls) {
    this.run = run;
    this.headersOffset = endOffset - (long) Math.ceilDiv(count, BLOCK_ROW_COUNT) * HEADER_SIZE;
    this.hasNulls = hasNulls;
  }

  long getHeadersOffset() {
    return headersOffset;
  }

  public boolean hasNulls() {
    return hasNulls;
  }

  /** Returns a value; for a NULL row, the minimum of its block. */
  public long readValue(int index) {
    long header = getHeaderOffset(index);
    long descriptor = run.get(LONG, header + DESCRIPTOR_OFFSET);
    int width = (int) descriptor & 0xff;
    int bitOffset = (index & (BLOCK_ROW_COUNT - 1)) * width;
    long word = run.get(LONG, (descriptor >>> 16) + (bitOffset >>> 3));
    return run.get(LONG, header) + (word >>> (bitOffset & 7) & BitUnpacker.createMask(width));
  }

  public boolean isNull(int index) {
    if (!hasNulls) {
      return false;
    }
    long descriptor = run.get(LONG, getHeaderOffset(index) + DESCRIPTOR_OFFSET);
    return (descriptor & NULLS_FLAG) != 0 && readNullBit(descriptor, index & (BLOCK_ROW_COUNT - 1));
  }

  /** Decodes {@code [start, start + count)} to {@code values[offset]} onward. */
  public void decodeValues(int start, int count, long[] values, int offset) {
    for (int index = start; index < start + count; ) {
      int first = index & (BLOCK_ROW_COUNT - 1);
      int length = Math.min(BLOCK_ROW_COUNT - first, start + count - index);
      long header = getHeaderOffset(index);
      long descriptor = run.get(LONG, header + DESCRIPTOR_OFFSET);
      BitUnpacker.unpackValues(
          run,
          descriptor >>> 16,
          (int) descriptor & 0xff,
          run.get(LONG, header),
          first,
          length,
          values,
          offset + index - start);
      index += length;
    }
  }

  /** Decodes the NULL flags of {@code [start, start + count)} to {@code nulls[offset]} onward. */
  public void decodeNulls(int start, int count, boolean[] nulls, int offset) {
    for (int index = start; index < start + count; ) {
      int first = index & (BLOCK_ROW_COUNT - 1);
      int length = Math.min(BLOCK_ROW_COUNT - first, start + count - index);
      int target = offset + index - start;
      long descriptor = run.get(LONG, getHeaderOffset(index) + DESCRIPTOR_OFFSET);
      Arrays.fill(nulls, target, target + length, false);
      if ((descriptor & NULLS_FLAG) != 0) {
        markNulls(descriptor, first, first + length, nulls, target - first);
      }
      index += length;
    }
  }

  /** Widens {@code bounds} by every block that overlaps {@code [start, start + count)}. */
  public void addBounds(int start, int count, BoundsBuilder bounds) {
    long lastHeader = getHeaderOffset(start + count - 1);
    for (long header = getHeaderOffset(start); header <= lastHeader; header += HEADER_SIZE) {
      bounds.addRange(run.get(LONG, header), run.get(LONG, header + MAX_OFFSET));
      if (hasNulls && (run.get(LONG, header + DESCRIPTOR_OFFSET) & NULLS_FLAG) != 0) {
        bounds.addNull();
      }
    }
  }

  /** Visits only the set bits, since NULLs are usually few. */
  private void markNulls(long descriptor, int start, int end, boolean[] nulls, int offset) {
    for (int first = start & -Byte.SIZE; first < end; first += Byte.SIZE) {
      for (int bits = readNullByte(descriptor, first); bits != 0; bits &= bits - 1) {
        int index = first + Integer.numberOfTrailingZeros(bits);
        if (index >= start && index < end) {
          nulls[offset + index] = true;
        }
      }
    }
  }

  private boolean readNullBit(long descriptor, int indexInBlock) {
    return (readNullByte(descriptor, indexInBlock) >>> (indexInBlock & 7) & 1) != 0;
  }

  private int readNullByte(long descriptor, int indexInBlock) {
    return run.get(BYTE, (descriptor >>> 16) - 1 - (indexInBlock >>> 3)) & 0xff;
  }

  private long getHeaderOffset(int index) {
    return headersOffset + (long) (index >>> BLOCK_SHIFT) * HEADER_SIZE;
  }
}
