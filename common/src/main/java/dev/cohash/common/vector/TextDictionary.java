package dev.cohash.common.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * An immutable sequence of UTF-8 strings, not necessarily distinct or sorted. Consumers may cache a
 * result per entry under the dictionary's identity.
 */
public final class TextDictionary {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int[] offsets;
  private final int entryCount;
  private final boolean isCanonical;

  /** Takes ownership of the arrays. Entry i is {@code bytes[offsets[i], offsets[i + 1])}. */
  public TextDictionary(byte[] bytes, int[] offsets, int entryCount) {
    this(bytes, offsets, entryCount, false);
  }

  TextDictionary(byte[] bytes, int[] offsets, int entryCount, boolean isCanonical) {
    this.isCanonical = isCanonical;
    this.bytes = bytes;
    this.offsets = offsets;
    this.entryCount = entryCount;
  }

  public int getEntryCount() {
    return entryCount;
  }

  /**
   * Returns whether the entries are distinct, and their arrays are never reused. A consumer may
   * then compare and keep codes instead of strings.
   */
  public boolean isCanonical() {
    return isCanonical;
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public int getStart(int code) {
    return offsets[code];
  }

  public int getEnd(int code) {
    return offsets[code + 1];
  }

  public String getString(int code) {
    return new String(bytes, getStart(code), getEnd(code) - getStart(code), UTF_8);
  }

  /** Compares two entries in byte order, which is the only collation. */
  public int compareEntries(int code, TextDictionary other, int otherCode) {
    return Arrays.compareUnsigned(
        bytes,
        getStart(code),
        getEnd(code),
        other.bytes,
        other.getStart(otherCode),
        other.getEnd(otherCode));
  }

  /** Returns a fast hash for tables in memory. It is not stable across releases. */
  public long hashEntry(int code) {
    return hashBytes(bytes, getStart(code), getEnd(code));
  }

  static long hashBytes(byte[] bytes, int start, int end) {
    long hash = ((long) end - start) * HASH_MULTIPLIER;
    int offset = start;
    for (; offset + Long.BYTES <= end; offset += Long.BYTES) {
      hash =
          Long.rotateLeft((hash ^ (long) LONGS.get(bytes, offset)) * HASH_MULTIPLIER, 29)
              * HASH_MULTIPLIER;
    }
    long tail = 0;
    if (offset <= bytes.length - Long.BYTES) {
      // One load avoids a loop whose length is mispredicted.
      tail = (long) LONGS.get(bytes, offset) & ~(-1L << (Byte.SIZE * (end - offset)));
    } else {
      for (int index = end - 1; index >= offset; index--) {
        tail = (tail << Byte.SIZE) | (bytes[index] & 0xFF);
      }
    }
    hash = (hash ^ tail) * HASH_MULTIPLIER;
    return (hash ^ (hash >>> 32)) * HASH_MULTIPLIER;
  }
}
