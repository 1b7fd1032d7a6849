package dev.cohash.engine.slice;

import dev.cohash.common.vector.LongVector;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/** Iterates over the slices of a block. */
public final class SliceCursor {
  private final byte[] bytes;
  private int position;
  private int start;
  private int end;
  private int rangeIndex;
  private long writerTag;
  private int rowCount;

  public SliceCursor(byte[] block) {
    bytes = block;
  }

  /** Moves to the first column of the next slice; returns false at the end of the block. */
  public boolean nextSlice() {
    if (end == bytes.length) {
      return false;
    }
    start = end;
    position = end;
    rangeIndex = (int) readVarint();
    writerTag = readVarint();
    rowCount = (int) readVarint();
    int byteCount = (int) readVarint();
    end = Objects.checkFromIndexSize(position, byteCount, bytes.length) + byteCount;
    return true;
  }

  public int getRangeIndex() {
    return rangeIndex;
  }

  public long getWriterTag() {
    return writerTag;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns a view of the slice, with its header. */
  public ByteBuffer getSlice() {
    return ByteBuffer.wrap(bytes, start, end - start);
  }

  int getByteCount() {
    return end - start;
  }

  int readByte() {
    return bytes[position++];
  }

  void readBytes(byte[] target, int offset, int byteCount) {
    System.arraycopy(bytes, position, target, offset, byteCount);
    position += byteCount;
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      int next = readByte();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  /** Reads {@code count} values into {@code values}, and returns them with their bounds. */
  LongVector readLongs(long[] values, int count) {
    long zigzag = count == 0 ? 0 : readVarint();
    long min = (zigzag >>> 1) ^ -(zigzag & 1);
    long span = count > 1 ? readVarint() : 0;
    if (span == 0) {
      Arrays.fill(values, 0, count, min);
    } else {
      readOffsets(values, count, min, SliceOutput.computeWidth(span));
    }
    return new LongVector(values, null, min, min + span);
  }

  private void readOffsets(long[] values, int count, long min, int width) {
    long mask = -1L >>> (Long.SIZE - width * Byte.SIZE);
    // An eight-byte load of one of the last offsets would cross the end of the block.
    int loadCount = Math.clamp((bytes.length - position - Long.BYTES) / width, 0, count);
    int offset = position;
    for (int index = 0; index < loadCount; index++, offset += width) {
      values[index] = min + ((long) SliceOutput.LONGS.get(bytes, offset) & mask);
    }
    position = offset;
    for (int index = loadCount; index < count; index++) {
      values[index] = min;
      for (int byteIndex = 0; byteIndex < width; byteIndex++) {
        values[index] += (readByte() & 0xFFL) << (byteIndex * Byte.SIZE);
      }
    }
  }
}
