package dev.cohash.storage.segment;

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
}
