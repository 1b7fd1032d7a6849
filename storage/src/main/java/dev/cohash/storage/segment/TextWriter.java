package dev.cohash.storage.segment;

import static dev.cohash.storage.segment.PackedLongs.BLOCK_ROW_COUNT;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextInterner;
import dev.cohash.common.vector.TextVector;
import dev.cohash.storage.file.ByteOutput;
import org.jspecify.annotations.Nullable;

/**
 * Writes strings as codes of entries, in one pass and with bounded heap.
 *
 * <pre>
 * text  = (entry | block of entry offsets | block of codes)* headers of the entry offsets,
 *         headers of the codes, entryCount:i32
 * entry = length:u8 bytes | 255 length:i32 bytes
 * </pre>
 *
 * <p>Both sequences are those of {@link PackedLongsWriter}. Entries are distinct until they exceed
 * the heap bound; then deduplication starts afresh.
 */
final class TextWriter {
  static final int LONG_ENTRY_MARKER = 255;

  private static final int MAX_INTERNED_ENTRY_COUNT = 1 << 16;
  private static final int MAX_INTERNED_BYTE_COUNT = 2 << 20;

  /** A longer value is not deduplicated, which would copy it. */
  private static final int MAX_INTERNED_LENGTH = 4 << 20;

  private final ByteOutput output;
  private final long runStart;
  private final int rowCount;
  private final PackedLongsWriter entryOffsets;
  private final long[] pendingOffsets;
  private TextInterner interner = new TextInterner(ArrayAllocator.UNACCOUNTED);
  private int entryCount;

  private @Nullable TextDictionary cachedDictionary;

  /** For each entry of {@code cachedDictionary}, its code plus one, or 0 if not yet known. */
  private int[] cachedCodes = {};

  TextWriter(ByteOutput output, long runStart, int rowCount) {
    this.output = output;
    this.runStart = runStart;
    this.rowCount = rowCount;
    this.entryOffsets = new PackedLongsWriter(output, runStart);
    this.pendingOffsets = new long[Math.min(rowCount, BLOCK_ROW_COUNT)];
  }

  /** Writes the new entries of some rows, and stores their codes from {@code codeOffset}. */
  @SuppressWarnings("ReferenceEquality") // Dictionaries are cached by identity.
  void encodeRows(TextVector vector, int start, int count, long[] codes, int codeOffset) {
    TextDictionary dictionary = vector.dictionary();
    if (dictionary != cachedDictionary) {
      cachedDictionary = dictionary;
      boolean repeatsEntries =
          dictionary.getEntryCount() < Math.min(rowCount, MAX_INTERNED_ENTRY_COUNT);
      cachedCodes = new int[repeatsEntries ? dictionary.getEntryCount() : 0];
    }
    for (int index = 0; index < count; index++) {
      if (vector.isNull(start + index)) {
        continue;
      }
      int sourceCode = vector.codes()[start + index];
      if (cachedCodes.length == 0) {
        codes[codeOffset + index] = encodeEntry(dictionary, sourceCode);
      } else {
        if (cachedCodes[sourceCode] == 0) {
          cachedCodes[sourceCode] = encodeEntry(dictionary, sourceCode) + 1;
        }
        codes[codeOffset + index] = cachedCodes[sourceCode] - 1L;
      }
    }
  }

  void finishText(PackedLongsWriter codes) {
    if (entryCount % BLOCK_ROW_COUNT != 0) {
      entryOffsets.writeBlock(pendingOffsets, null, 0, entryCount % BLOCK_ROW_COUNT);
    }
    entryOffsets.writeHeaders();
    codes.writeHeaders();
    output.writeInt(entryCount);
  }

  private int encodeEntry(TextDictionary dictionary, int sourceCode) {
    byte[] bytes = dictionary.getBytes();
    int start = dictionary.getStart(sourceCode);
    int end = dictionary.getEnd(sourceCode);
    int internedCode = interner.resolveId(bytes, start, end, false);
    if (internedCode >= 0) {
      return entryCount - interner.getEntryCount() + internedCode;
    }
    boolean isInterned = end - start <= MAX_INTERNED_LENGTH;
    if (!isInterned
        || interner.getEntryCount() == MAX_INTERNED_ENTRY_COUNT
        || interner.getByteCount() >= MAX_INTERNED_BYTE_COUNT) {
      interner = new TextInterner(ArrayAllocator.UNACCOUNTED);
    }
    if (isInterned) {
      interner.resolveId(bytes, start, end, true);
    }
    pendingOffsets[entryCount % BLOCK_ROW_COUNT] = output.getPosition() - runStart;
    output.writeByte(Math.min(end - start, LONG_ENTRY_MARKER));
    if (end - start >= LONG_ENTRY_MARKER) {
      output.writeInt(end - start);
    }
    output.writeBytes(bytes, start, end);
    if (++entryCount % BLOCK_ROW_COUNT == 0) {
      entryOffsets.writeBlock(pendingOffsets, null, 0, BLOCK_ROW_COUNT);
    }
    return entryCount - 1;
  }
}
