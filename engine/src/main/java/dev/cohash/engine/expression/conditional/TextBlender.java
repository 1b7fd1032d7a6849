package dev.cohash.engine.expression.conditional;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.Buffers;
import org.jspecify.annotations.Nullable;

/**
 * Blends the text results of a CASE by their codes. The dictionary of the result concatenates those
 * of the branches, and lasts as long as they do.
 */
final class TextBlender {
  /**
   * Dictionaries that change with every batch waste at most one copied entry per this many rows.
   */
  private static final int MIN_ROWS_PER_ENTRY = 4;

  private final Buffers codeBuffers = new Buffers();
  private final Buffers branchBuffers = new Buffers();
  private final @Nullable TextDictionary[] dictionaries;
  private final int[] firstCodes;
  private @Nullable TextDictionary concatenation;
  private long seenRowCount;

  TextBlender(int branchCount) {
    dictionaries = new TextDictionary[branchCount];
    firstCodes = new int[branchCount];
  }

  /** See {@link BranchBlender#blendResults}. Returns null while copying the rows is cheaper. */
  @Nullable Vector blendResults(
      @Nullable Vector[] results, long[] branches, boolean @Nullable [] nulls, int rowCount) {
    TextDictionary dictionary = findDictionary(results, rowCount);
    if (dictionary == null) {
      return null;
    }
    int[] narrowBranches =
        Offsets.narrowValues(
                new LongVector(branches, null, 0, results.length),
                rowCount,
                branchBuffers.getInts(rowCount))
            .values();
    int[] codes = codeBuffers.getInts(rowCount);
    for (int branch = 0; branch < results.length; branch++) {
      if (results[branch] instanceof TextVector text) {
        copyCodes(text.codes(), firstCodes[branch], branch, narrowBranches, rowCount, codes);
      }
    }
    return new TextVector(codes, nulls, dictionary);
  }

  @SuppressWarnings("ReferenceEquality") // A dictionary's identity is its cache key.
  private @Nullable TextDictionary findDictionary(@Nullable Vector[] results, int rowCount) {
    long entryCount = 0;
    for (int branch = 0; branch < results.length; branch++) {
      if (results[branch] instanceof TextVector text && text.dictionary() != dictionaries[branch]) {
        dictionaries[branch] = text.dictionary();
        concatenation = null;
        seenRowCount = 0;
      }
      TextDictionary dictionary = dictionaries[branch];
      entryCount += dictionary == null ? 0 : dictionary.getEntryCount();
    }
    seenRowCount += rowCount;
    if (concatenation == null && seenRowCount > MIN_ROWS_PER_ENTRY * entryCount) {
      concatenation = concatenateDictionaries();
    }
    return concatenation;
  }

  private TextDictionary concatenateDictionaries() {
    VectorBuilder entries = new VectorBuilder(DataType.TEXT);
    for (int branch = 0; branch < dictionaries.length; branch++) {
      firstCodes[branch] = entries.getRowCount();
      TextDictionary source = dictionaries[branch];
      for (int code = 0; source != null && code < source.getEntryCount(); code++) {
        entries.appendText(source.getBytes(), source.getStart(code), source.getEnd(code));
      }
    }
    return ((TextVector) entries.build()).dictionary();
  }

  /** Copies the rows at or after {@code branch}; later branches overwrite theirs. */
  private static void copyCodes(
      int[] source, int firstCode, int branch, int[] branches, int rowCount, int[] codes) {
    for (int row = 0; row < rowCount; row++) {
      int code = source[row] + firstCode;
      codes[row] = code ^ ((code ^ codes[row]) & ((branches[row] - branch) >> 31));
    }
  }
}
