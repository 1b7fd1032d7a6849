package dev.cohash.common.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/**
 * An immutable sequence of UTF-8 strings, not necessarily distinct or sorted. Consumers may cache a
 * result per entry under the dictionary's identity.
 */
public final class TextDictionary {
  private final byte[] bytes;
  private final int[] offsets;
  private final int entryCount;

  /** Takes ownership of the arrays. Entry i is {@code bytes[offsets[i], offsets[i + 1])}. */
  public TextDictionary(byte[] bytes, int[] offsets, int entryCount) {
    this.bytes = bytes;
    this.offsets = offsets;
    this.entryCount = entryCount;
  }

  public int getEntryCount() {
    return entryCount;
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
}
