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

  /** Returns the id of each row, in {@code buffer} or the vector's own array; any id for NULL. */
  public int[] translateCodes(TextVector vector, int rowCount, int[] buffer) {
    TextDictionary source = vector.dictionary();
    prepareCache(source, rowCount);
    int[] codes = vector.codes();
    if (isIdentity) {
      return codes;
    }
    if (isCacheValid && vector.nulls() == null) {
      Chunks.gatherInts(idsByCode, codes, rowCount, buffer);
      if (isCacheComplete || Kernels.getCurrent().combineBits(buffer, rowCount) >= 0) {
        return buffer;
      }
    }
    boolean[] nulls = vector.nulls();
    int[] cache = idsByCode;
    boolean usesCache = isCacheValid;
    for (int row = 0; row < rowCount; row++) {
      int id = 0;
      if (nulls == null || !nulls[row]) {
        id = usesCache ? cache[codes[row]] : UNKNOWN;
        if (id == UNKNOWN) {
          id = resolveId(source, codes[row]);
        }
      }
      buffer[row] = id;
    }
    return buffer;
  }

  private int resolveId(TextDictionary source, int code) {
    int id = interner.resolveId(source, code, insertsAbsent);
    if (isCacheValid) {
      idsByCode[code] = id;
    }
    return id;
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
    isIdentity = true;
    for (int code = 0; code < source.getEntryCount(); code++) {
      isIdentity &= resolveId(source, code) == code;
    }
  }
}
