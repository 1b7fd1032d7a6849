package dev.cohash.engine.column;

import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextInterner;
import dev.cohash.common.vector.TextVector;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maps dictionary codes to the ids of a {@link TextInterner}, hashing each entry once. */
public final class TextTranslator {
  private static final int UNKNOWN = -2;

  /** In the cache: the code is among those that the current chunk will resolve. */
  private static final int PENDING = -3;

  /** Resetting a cache entry costs about this many times less than hashing a string. */
  private static final int CACHE_RESET_RATIO = 64;

  /**
   * A dictionary up to this size is translated whole, including entries that no row has. So is a
   * larger one that is reused, if that inserts nothing.
   */
  private static final int MAX_EAGER_ENTRY_COUNT = 4096;

  /** Lets the gather kernel load a small table into registers. */
  private static final int TABLE_PADDING = 32;

  private final TextInterner interner;
  private final boolean insertsAbsent;
  private @Nullable TextDictionary dictionary;
  private int[] idsByCode = {};
  private int[] pendingCodes = {};
  private int[] pendingIds = {};
  private boolean isCacheValid;
  private boolean isCacheComplete;
  private boolean isIdentity;
  private long seenRowCount;
  private int generation;
  private int internerEntryCount;

  /** If {@code insertsAbsent} is false, the interner is only read and absent strings map to -1. */
  public TextTranslator(TextInterner interner, boolean insertsAbsent) {
    this.interner = interner;
    this.insertsAbsent = insertsAbsent;
  }

  /** Returns whether keeping the codes of {@code dictionary} is better than translating them. */
  public static boolean isWorthAdopting(TextDictionary dictionary) {
    return dictionary.isCanonical() && dictionary.getEntryCount() > MAX_EAGER_ENTRY_COUNT;
  }

  /** Returns the id of each row, in {@code buffer} or the vector's own array; any id for NULL. */
  public int[] translateCodes(TextVector vector, int rowCount, int[] buffer) {
    TextDictionary source = vector.dictionary();
    prepareCache(source, rowCount);
    int[] codes = vector.codes();
    if (isIdentity) {
      return codes;
    }
    boolean[] nulls = vector.nulls();
    if (isCacheValid && source.getEntryCount() > 0) {
      gatherIds(codes, nulls, rowCount, buffer);
      if (isCacheComplete || Kernels.getCurrent().combineBits(buffer, rowCount) >= 0) {
        return buffer;
      }
    }
    if (pendingCodes.length < rowCount) {
      pendingCodes = new int[rowCount];
      pendingIds = new int[rowCount];
    }
    if (isCacheValid && source.getEntryCount() > 0) {
      resolveUnknownCodes(source, codes, rowCount, buffer);
      gatherIds(codes, nulls, rowCount, buffer);
    } else {
      resolveRows(source, codes, nulls, rowCount, buffer);
    }
    return buffer;
  }

  /** A NULL row gets the id 0. */
  private void gatherIds(int[] codes, boolean @Nullable [] nulls, int rowCount, int[] ids) {
    if (nulls == null) {
      Chunks.gatherInts(idsByCode, codes, rowCount, ids);
      return;
    }
    Kernels kernels = Kernels.getCurrent();
    kernels.replaceFlagged(codes, nulls, 0, rowCount, ids);
    kernels.gatherInts(idsByCode, ids, rowCount, ids);
    kernels.replaceFlagged(ids, nulls, 0, rowCount, ids);
  }

  /** Caches the id of each code whose element of {@code ids} is unknown. */
  private void resolveUnknownCodes(TextDictionary source, int[] codes, int rowCount, int[] ids) {
    int negativeCount = Chunks.selectUnmatchedRows(ids, rowCount, pendingIds);
    int pendingCount = 0;
    for (int index = 0; index < negativeCount; index++) {
      int code = codes[pendingIds[index]];
      if (idsByCode[code] == UNKNOWN) {
        idsByCode[code] = PENDING;
        pendingCodes[pendingCount++] = code;
      }
    }
    interner.resolveIds(source, pendingCodes, pendingCount, insertsAbsent, pendingIds);
    for (int index = 0; index < pendingCount; index++) {
      idsByCode[pendingCodes[index]] = pendingIds[index];
    }
  }

  private void resolveRows(
      TextDictionary source, int[] codes, boolean @Nullable [] nulls, int rowCount, int[] ids) {
    int valueCount = 0;
    for (int row = 0; row < rowCount; row++) {
      pendingCodes[valueCount] = codes[row];
      valueCount += nulls != null && nulls[row] ? 0 : 1;
    }
    interner.resolveIds(source, pendingCodes, valueCount, insertsAbsent, pendingIds);
    for (int row = 0, index = 0; row < rowCount; row++) {
      ids[row] = nulls != null && nulls[row] ? 0 : pendingIds[index++];
    }
  }

  private void prepareCache(TextDictionary source, int rowCount) {
    boolean hasStaleMisses = !insertsAbsent && internerEntryCount != interner.getEntryCount();
    if (source != dictionary || generation != interner.getGeneration() || hasStaleMisses) {
      dictionary = source;
      generation = interner.getGeneration();
      internerEntryCount = interner.getEntryCount();
      isCacheValid = false;
      isCacheComplete = false;
      isIdentity = false;
      seenRowCount = 0;
    }
    seenRowCount += rowCount;
    int entryCount = source.getEntryCount();
    if (!isCacheValid && seenRowCount * CACHE_RESET_RATIO >= entryCount) {
      if (idsByCode.length < entryCount) {
        idsByCode = new int[Math.max(entryCount + TABLE_PADDING, 2 * idsByCode.length)];
      }
      Arrays.fill(idsByCode, 0, entryCount, UNKNOWN);
      isCacheValid = true;
    }
    if (!isCacheComplete
        && seenRowCount >= entryCount
        && (entryCount <= MAX_EAGER_ENTRY_COUNT || (!insertsAbsent && seenRowCount > rowCount))) {
      completeCache(source);
    }
  }

  /** Translates all entries in order. For an interner's first dictionary, the ids are the codes. */
  private void completeCache(TextDictionary source) {
    isCacheComplete = true;
    int[] codes = new int[source.getEntryCount()];
    Arrays.setAll(codes, code -> code);
    interner.resolveIds(source, codes, codes.length, insertsAbsent, idsByCode);
    isIdentity = Arrays.equals(codes, 0, codes.length, idsByCode, 0, codes.length);
  }
}
