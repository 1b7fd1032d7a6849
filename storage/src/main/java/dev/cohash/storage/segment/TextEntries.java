package dev.cohash.storage.segment;

import static dev.cohash.storage.segment.PackedLongs.BLOCK_ROW_COUNT;

import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.kernel.BitUnpacker;
import java.lang.foreign.MemorySegment;

/** The verified entries that {@link TextWriter} wrote for one column of one segment. */
public final class TextEntries {
  private final MemorySegment run;
  private final PageChecksums pages;
  private final PackedLongs offsets;
  private final int entryCount;

  /** Negative until it is measured. Threads that race to measure it store the same value. */
  private int maxLength = -1;

  TextEntries(MemorySegment run, PageChecksums pages, PackedLongs offsets, int entryCount) {
    this.run = run;
    this.pages = pages;
    this.offsets = offsets;
    this.entryCount = entryCount;
  }

  public PackedLongs offsets() {
    return offsets;
  }

  public int entryCount() {
    return entryCount;
  }

  /** Returns the byte count of the longest entry. */
  public int getMaxLength() {
    int length = maxLength;
    if (length < 0) {
      length = measureMaxLength();
      maxLength = length;
    }
    return length;
  }

  private int measureMaxLength() {
    long[] positions = new long[Math.min(entryCount, BLOCK_ROW_COUNT) + BitUnpacker.ARRAY_PADDING];
    int length = 0;
    for (int start = 0; start < entryCount; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, entryCount - start);
      offsets.decodeLongs(start, count, positions, 0, new BoundsBuilder());
      for (int index = 0; index < count; index++) {
        // An entry ends before the next one starts, so most need not be read.
        if (index + 1 == count || positions[index + 1] - positions[index] > length + 1L) {
          length = Math.max(length, readLength(positions[index]));
        }
      }
    }
    return length;
  }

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
    // Block headers follow the entries, so the stream does not end within this range.
    pages.verifyRange(position, position + 1 + Integer.BYTES);
    int length = run.get(Bytes.BYTE, position) & 0xff;
    return length == TextWriter.LONG_ENTRY_MARKER ? run.get(Bytes.INT, position + 1) : length;
  }

  public void copyEntry(long position, int length, byte[] target, int targetOffset) {
    int headerSize = length < TextWriter.LONG_ENTRY_MARKER ? 1 : 1 + Integer.BYTES;
    pages.verifyRange(position + headerSize, position + headerSize + length);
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
