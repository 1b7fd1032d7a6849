package dev.cohash.common.codec;

import dev.cohash.common.memory.ArrayAllocator;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The output of one {@link WireCodec} value. */
public final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;

  /** The index of each {@link Interned} value, in the order in which their encodings end. */
  final Map<Object, Integer> internedIndexes = new HashMap<>();

  private byte[] bytes = new byte[128];
  private int size;

  WireWriter() {}

  /** Writes a zigzag varint: 1 byte from -64 to 63, and 10 at most. */
  public void writeLong(long value) {
    reserveBytes(MAX_VARINT_BYTES);
    long bits = (value << 1) ^ (value >> 63);
    for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
      bytes[size++] = (byte) (bits | 0x80);
    }
    bytes[size++] = (byte) bits;
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  /** Writes 4 bytes, big-endian. */
  void writeFixedInt(int value) {
    reserveBytes(Integer.BYTES);
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      bytes[size++] = (byte) (value >> shift);
    }
  }

  /** Writes the length of {@code value}, then its bytes. */
  public void writeBytes(byte[] value) {
    writeInt(value.length);
    reserveBytes(value.length);
    System.arraycopy(value, 0, bytes, size, value.length);
    size += value.length;
  }

  public void writeInts(int[] values) {
    writeInt(values.length);
    for (int value : values) {
      writeLong(value);
    }
  }

  byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  private void reserveBytes(int byteCount) {
    if (bytes.length - size < byteCount) {
      bytes =
          Arrays.copyOf(bytes, ArrayAllocator.checkLength((long) size + byteCount + bytes.length));
    }
  }
}
