package dev.cohash.storage.segment;

import dev.cohash.storage.file.Bytes;
import java.lang.foreign.MemorySegment;

/** The verified entries that {@link TextWriter} wrote for one column of one segment. */
public record TextEntries(MemorySegment run, PackedLongs offsets, int entryCount) {
  /** Replaces the content of {@code buffer} with an entry. */
  public void readEntry(int code, EntryBuffer buffer) {
    long position = findEntry(code);
    buffer.length = readLength(position);
    if (buffer.bytes.length < buffer.length) {
      buffer.bytes = new byte[Math.max(buffer.length, buffer.bytes.length * 2)];
    }
    copyEntry(position, buffer.length, buffer.bytes, 0);
  }

  /** Returns the position of an entry in the run. */
  public long findEntry(int code) {
    return offsets.readValue(code);
  }

  public int readLength(long position) {
    int length = run.get(Bytes.BYTE, position) & 0xff;
    return length == TextWriter.LONG_ENTRY_MARKER ? run.get(Bytes.INT, position + 1) : length;
  }

  public void copyEntry(long position, int length, byte[] target, int targetOffset) {
    int headerSize = length < TextWriter.LONG_ENTRY_MARKER ? 1 : 1 + Integer.BYTES;
    MemorySegment.copy(run, Bytes.BYTE, position + headerSize, target, targetOffset, length);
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
