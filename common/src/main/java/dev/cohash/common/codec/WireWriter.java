package dev.cohash.common.codec;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.memory.TransientCharge;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The output of one {@link WireCodec} value. A large one is kept in pieces, and copied only once.
 */
public final class WireWriter {
  private static final int MIN_BUFFER_BYTES = 128;
  private static final int MAX_VARINT_BYTES = 10;

  /** A buffer stops growing at this size, and a value of this size is a piece by itself. */
  private static final int PIECE_BYTES = 128 << 10;

  /** The index of each {@link Interned} value, in the order in which their encodings end. */
  final Map<Object, Integer> internedIndexes = new HashMap<>();

  private byte[] bytes = new byte[MIN_BUFFER_BYTES];
  private int size;

  private final TransientCharge charge;

  /** The bytes that precede those of the buffer. */
  private final List<ByteBuffer> pieces = new ArrayList<>();

  WireWriter(TransientCharge charge) {
    this.charge = charge;
  }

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

  /** Writes the length of {@code value}, then its bytes, which must not change afterward. */
  public void writeBytes(byte[] value) {
    writeInt(value.length);
    if (value.length >= PIECE_BYTES) {
      endPiece(MIN_BUFFER_BYTES);
      pieces.add(ByteBuffer.wrap(charge.addArray(value)));
      return;
    }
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
    if (pieces.isEmpty()) {
      return Arrays.copyOf(bytes, size);
    }
    int length =
        ArrayAllocator.checkLength(size + pieces.stream().mapToLong(ByteBuffer::remaining).sum());
    charge.addBytes(length);
    ByteBuffer result = ByteBuffer.allocate(length);
    pieces.forEach(result::put);
    return result.put(bytes, 0, size).array();
  }

  /** {@code byteCount} is less than {@link #PIECE_BYTES}. */
  private void reserveBytes(int byteCount) {
    if (bytes.length - size >= byteCount) {
      return;
    }
    if (bytes.length >= PIECE_BYTES) {
      endPiece(PIECE_BYTES);
    } else {
      bytes = Arrays.copyOf(bytes, size + byteCount + bytes.length);
    }
  }

  private void endPiece(int nextBufferBytes) {
    pieces.add(ByteBuffer.wrap(charge.addArray(bytes), 0, size));
    bytes = new byte[nextBufferBytes];
    size = 0;
  }
}
