package dev.cohash.engine.slice;

import dev.cohash.common.memory.ArrayAllocator;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growing byte array, with the integer encodings of a slice. */
final class SliceOutput {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final ArrayAllocator allocator;
  private byte[] bytes = {};
  private int byteCount;

  SliceOutput(ArrayAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns the number of bytes that hold the unsigned {@code span}. */
  static int computeWidth(long span) {
    return Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(span), Byte.SIZE);
  }

  int getByteCount() {
    return byteCount;
  }

  void clearBytes() {
    byteCount = 0;
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, byteCount);
  }

  void copyTo(SliceOutput target) {
    target.writeBytes(bytes, 0, byteCount);
  }

  void writeByte(int value) {
    bytes = allocator.growArray(bytes, byteCount + 1L);
    bytes[byteCount++] = (byte) value;
  }

  void writeBytes(byte[] source, int start, int end) {
    bytes = allocator.growArray(bytes, (long) byteCount + end - start);
    System.arraycopy(source, start, bytes, byteCount, end - start);
    byteCount += end - start;
  }

  void writeVarint(long value) {
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      writeByte((int) remaining | 0x80);
    }
    writeByte((int) remaining);
  }

  void writeLongs(long[] values, int count) {
    if (count == 0) {
      return;
    }
    long min = values[0];
    long max = min;
    for (int index = 1; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    writeVarint((min << 1) ^ (min >> 63));
    if (count > 1) {
      writeVarint(max - min);
      writeOffsets(values, count, min, computeWidth(max - min));
    }
  }

  /** Each store writes eight bytes, of which the next one overwrites the excess. */
  private void writeOffsets(long[] values, int count, long min, int width) {
    bytes = allocator.growArray(bytes, byteCount + (long) count * width + Long.BYTES);
    byte[] target = bytes;
    int position = byteCount;
    for (int index = 0; width > 0 && index < count; index++, position += width) {
      LONGS.set(target, position, values[index] - min);
    }
    byteCount = position;
  }
}
