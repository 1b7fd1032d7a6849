package dev.cohash.engine.partition;

import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;

/** A function from a UTF-8 string to a long. */
interface TextReduction {
  long reduceBytes(byte[] bytes, int start, int end);

  /** Returns a value per row, 0 for NULL. Reduces each entry once if the dictionary is small. */
  static long[] reduceText(TextVector text, int rowCount, TextReduction reduction) {
    TextDictionary dictionary = text.dictionary();
    boolean isSmall = dictionary.getEntryCount() < rowCount;
    long[] valuesByCode = new long[isSmall ? dictionary.getEntryCount() : 0];
    for (int code = 0; code < valuesByCode.length; code++) {
      valuesByCode[code] = reduction.reduceEntry(dictionary, code);
    }
    int[] codes = text.codes();
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      if (!text.isNull(row)) {
        values[row] =
            isSmall ? valuesByCode[codes[row]] : reduction.reduceEntry(dictionary, codes[row]);
      }
    }
    return values;
  }

  private long reduceEntry(TextDictionary dictionary, int code) {
    return reduceBytes(dictionary.getBytes(), dictionary.getStart(code), dictionary.getEnd(code));
  }
}
