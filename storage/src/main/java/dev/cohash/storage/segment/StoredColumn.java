package dev.cohash.storage.segment;

import dev.cohash.storage.file.Bitmap;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The verified stream of one column in one segment.
 *
 * @param values the values, or for the text encodings the codes of {@code entries}
 * @param sharedCodes the code in {@code sharedDictionary} of each entry, if it holds them all
 */
public record StoredColumn(
    ColumnEncoding encoding,
    PackedLongs values,
    @Nullable TextEntries entries,
    @Nullable SharedDictionary sharedDictionary,
    int @Nullable [] sharedCodes) {
  /** Returns whether the values cannot be read as longs or as shared codes. */
  public boolean needsEntries() {
    return entries != null && sharedCodes == null;
  }

  /**
   * Returns the bytes that some rows occupy, without block headers: row {@code i} counts if bit
   * {@code start + i} of {@code rows} is set and below {@code end}. An entry counts once.
   */
  long measureRows(Bitmap rows, int start, int end) {
    long bitCount = 0;
    long entryByteCount = 0;
    BitSet countedCodes = new BitSet();
    for (int row = rows.findSetBit(start, end); row >= 0; row = rows.findSetBit(row + 1, end)) {
      bitCount += values.readBitWidth(row - start);
      if (entries != null && !values.isNull(row - start)) {
        int code = (int) values.readValue(row - start);
        if (!countedCodes.get(code)) {
          countedCodes.set(code);
          entryByteCount += entries.measureEntry(code);
        }
      }
    }
    return Math.ceilDiv(bitCount, Byte.SIZE) + entryByteCount;
  }
}
