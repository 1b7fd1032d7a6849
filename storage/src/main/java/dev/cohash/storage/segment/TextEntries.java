package dev.cohash.storage.segment;

import static dev.cohash.storage.segment.PackedLongs.BLOCK_ROW_COUNT;

import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.kernel.BitUnpacker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The verified entries that {@link TextWriter} wrote for one column of one segment. */
public final class TextEntries {
  public static final int TARGET_PADDING = 32;

  private static final int MAX_VERIFIED_BYTES_PER_ENTRY = 1024;
  private static final VarHandle TARGET_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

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
    long position = offsets.readValue(code);
    buffer.length = readLength(position);
    if (buffer.bytes.length < buffer.length) {
      buffer.bytes = new byte[Math.max(buffer.length, buffer.bytes.length * 2)];
    }
    copyEntry(position, buffer.length, buffer.bytes, 0);
  }

  /**
   * Replaces each of {@code codes[start, end)} by the position of its entry, verifies that entry,
   * and writes its length to the same index of {@code lengths}. The code -1 stays, with length 0.
   */
  public void locateEntries(long[] codes, int start, int end, int[] lengths) {
    offsets.translateIndexes(codes, start, end);
    ValueSpan span = ValueSpan.findSpan(codes, start, end);
    boolean isDense = span.isDense(MAX_VERIFIED_BYTES_PER_ENTRY);
    if (isDense) {
      verifyEntries(span.min(), span.max());
    }
    for (int row = start; row < end; row++) {
      long position = codes[row];
      if (!isDense && position >= 0) {
        verifyEntries(position, position);
      }
      lengths[row] = position < 0 ? 0 : readVerifiedLength(position);
    }
  }

  /**
   * Copies the entry at each of {@code positions[start, end)}, from {@link #locateEntries}, to
   * {@code target[targetOffsets[row], targetOffsets[row + 1])}. It overwrites up to {@link
   * #TARGET_PADDING} further bytes.
   */
  public void copyEntries(
      long[] positions, int start, int end, int[] targetOffsets, byte[] target) {
    for (int row = start; row < end; row++) {
      int offset = targetOffsets[row];
      int length = targetOffsets[row + 1] - offset;
      long source = positions[row] + getHeaderSize(length);
      if (length > TARGET_PADDING) {
        MemorySegment.copy(run, Bytes.BYTE, source, target, offset, length);
      } else {
        // A fixed length avoids a mispredicted branch. The directory of the run follows the
        // entries.
        for (int index = 0; index < TARGET_PADDING; index += Long.BYTES) {
          TARGET_LONGS.set(target, offset + index, run.get(Bytes.LONG, source + index));
        }
      }
    }
  }

  int readEntryLength(int code) {
    return readLength(offsets.readValue(code));
  }

  /** Returns the bytes of an entry with its header and its offset. */
  long measureEntry(int code) {
    int length = readEntryLength(code);
    return (long) length
        + getHeaderSize(length)
        + Math.ceilDiv(offsets.readBitWidth(code), Byte.SIZE);
  }

  private void verifyEntries(long firstPosition, long lastPosition) {
    int length = readLength(lastPosition);
    pages.verifyRange(firstPosition, lastPosition + getHeaderSize(length) + length);
  }

  private int readLength(long position) {
    // Block headers follow the entries, so the stream does not end within this range.
    pages.verifyRange(position, position + 1 + Integer.BYTES);
    return readVerifiedLength(position);
  }

  private int readVerifiedLength(long position) {
    int length = run.get(Bytes.BYTE, position) & 0xff;
    return length == TextWriter.LONG_ENTRY_MARKER ? run.get(Bytes.INT, position + 1) : length;
  }

  private static int getHeaderSize(int length) {
    return length < TextWriter.LONG_ENTRY_MARKER ? 1 : 1 + Integer.BYTES;
  }

  private void copyEntry(long position, int length, byte[] target, int targetOffset) {
    int headerSize = getHeaderSize(length);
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
