package dev.cohash.common.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads what a {@link WireWriter} wrote. Malformed input is an IllegalArgumentException. */
public final class WireReader {
  /** The {@link Interned} values read so far. */
  final List<Object> internedValues = new ArrayList<>();

  private final byte[] bytes;
  private int position;

  WireReader(byte[] bytes) {
    this.bytes = bytes;
  }

  public long readLong() {
    long bits = 0;
    for (int shift = 0; shift < Long.SIZE && position < bytes.length; shift += 7) {
      byte next = bytes[position++];
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
    throw new IllegalArgumentException("the varint before offset " + position + " has no end");
  }

  public int readInt() {
    long value = readLong();
    checkArgument(value == (int) value, "%s is not a 32-bit integer", value);
    return (int) value;
  }

  int readFixedInt() {
    checkArgument(
        getRemainingCount() >= Integer.BYTES, "the integer at offset %s is truncated", position);
    int start = position;
    position += Integer.BYTES;
    return Ints.fromBytes(bytes[start], bytes[start + 1], bytes[start + 2], bytes[start + 3]);
  }

  /** Reads the size of a sequence whose elements take at least one byte each. */
  int readCount() {
    return readIndex(bytes.length - position);
  }

  public byte[] readBytes() {
    int length = readCount();
    checkArgument(length <= getRemainingCount(), "%s bytes exceed the input", length);
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  public int[] readInts() {
    int[] values = new int[readCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readInt();
    }
    return values;
  }

  /** Reads an integer from 0 to {@code limit}, exclusive. */
  int readIndex(int limit) {
    long value = readLong();
    if (value < 0 || value >= limit) {
      throw new IllegalArgumentException(
          "%d before offset %d is not 0 to %d".formatted(value, position, limit - 1));
    }
    return (int) value;
  }

  int getRemainingCount() {
    return bytes.length - position;
  }
}
