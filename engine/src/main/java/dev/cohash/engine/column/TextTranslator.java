package dev.cohash.engine.column;

import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Maps dictionary codes to the ids of a {@link TextInterner}, hashing each entry once. */
public final class TextTranslator {
  private static final int UNKNOWN = -2;

  /** Resetting a cache entry costs about this many times less than hashing a string. */
  private static final int CACHE_RESET_RATIO = 64;

  private final TextInterner interner;
  private final boolean insertsAbsent;
  private @Nullable TextDictionary dictionary;
  private int[] idsByCode = {};
  private boolean isCacheValid;
  private long uncachedRowCount;
  private int generation;
  private int internerEntryCount;

  /** If {@code insertsAbsent} is false, the interner is only read and absent strings map to -1. */
  public TextTranslator(TextInterner interner, boolean insertsAbsent) {
    this.interner = interner;
    this.insertsAbsent = insertsAbsent;
  }

  /** Writes the id of each row to {@code output}, from index {@code offset}; 0 for NULL. */
  public void translateCodes(TextVector vector, int rowCount, int[] output, int offset) {
    TextDictionary source = vector.dictionary();
    prepareCache(source, rowCount);
    int[] codes = vector.codes();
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
      output[offset + row] = id;
    }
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
      uncachedRowCount = 0;
    }
    if (isCacheValid) {
      return;
    }
    uncachedRowCount += rowCount;
    int entryCount = source.getEntryCount();
    if (uncachedRowCount * CACHE_RESET_RATIO >= entryCount) {
      if (idsByCode.length < entryCount) {
        idsByCode = new int[Math.max(entryCount, 2 * idsByCode.length)];
      }
      Arrays.fill(idsByCode, 0, entryCount, UNKNOWN);
      isCacheValid = true;
    }
  }
}
