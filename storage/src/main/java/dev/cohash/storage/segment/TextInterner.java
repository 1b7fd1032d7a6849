package dev.cohash.storage.segment;

import com.google.common.hash.Hashing;
import dev.cohash.common.vector.TextDictionary;
import java.util.Arrays;

/** Numbers distinct byte strings from 0, in order of first appearance. Not thread-safe. */
final class TextInterner {
  private byte[] bytes = new byte[64];
  private int[] offsets = new int[9];

  /** An open-addressing table of each code plus one, at most half full. */
  private int[] slots = new int[16];

  private int entryCount;

  int getEntryCount() {
    return entryCount;
  }

  int getByteCount() {
    return offsets[entryCount];
  }

  /** Returns the code of {@code text[start, end)}, or -1 if it is absent. */
  int findCode(byte[] text, int start, int end) {
    return slots[findSlot(text, start, end)] - 1;
  }

  /** Adds {@code text[start, end)}, which is absent, and returns its code. */
  int addEntry(byte[] text, int start, int end) {
    if (entryCount == offsets.length - 1) {
      growTable();
    }
    int offset = getByteCount();
    if (offset + end - start > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(offset + end - start, bytes.length * 2));
    }
    System.arraycopy(text, start, bytes, offset, end - start);
    offsets[entryCount + 1] = offset + end - start;
    slots[findSlot(text, start, end)] = entryCount + 1;
    return entryCount++;
  }

  /** Returns the current entries. Later additions write only past their ends. */
  TextDictionary createDictionary() {
    return new TextDictionary(bytes, offsets, entryCount);
  }

  private int findSlot(byte[] text, int start, int end) {
    int mask = slots.length - 1;
    int slot = Hashing.farmHashFingerprint64().hashBytes(text, start, end - start).asInt() & mask;
    while (slots[slot] != 0
        && !Arrays.equals(
            bytes, offsets[slots[slot] - 1], offsets[slots[slot]], text, start, end)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growTable() {
    offsets = Arrays.copyOf(offsets, entryCount * 2 + 1);
    slots = new int[entryCount * 4];
    for (int code = 0; code < entryCount; code++) {
      slots[findSlot(bytes, offsets[code], offsets[code + 1])] = code + 1;
    }
  }
}
