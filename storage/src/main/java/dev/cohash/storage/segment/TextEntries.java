package dev.cohash.storage.segment;

import dev.cohash.storage.file.Bytes;
import java.lang.foreign.MemorySegment;

/** The verified entries that {@link TextWriter} wrote for one column of one segment. */
public record TextEntries(MemorySegment run, PackedLongs offsets, int entryCount) {
  /** Replaces the content of {@code buffer} with an entry. */
  public void readEntry(int code, EntryBuffer buffer) {
    long offset = offsets.readValue(code);
    int length = run.get(Bytes.BYTE, offset++) & 0xff;
    if (length == TextWriter.LONG_ENTRY_MARKER) {
      length = run.get(Bytes.INT, offset);
      offset += Integer.BYTES;
    }
    if (buffer.bytes.length < length) {
      buffer.bytes = new byte[Math.max(length, buffer.bytes.length * 2)];
    }
    MemorySegment.copy(run, Bytes.BYTE, offset, buffer.bytes, 0, length);
    buffer.length = length;
  }

  /** Holds one entry at a time. */
  public static final class EntryBuffer {
    private byte[] bytes = {};
    private int length;

    public byte[] getBytes() {
      return bytes;
    }

    public int getLength() {
      return length;
    }
  }
}
