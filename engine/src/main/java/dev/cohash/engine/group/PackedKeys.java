package dev.cohash.engine.group;

import dev.cohash.engine.column.ExecutionLimits;
import java.util.Arrays;

/** The distinct packed keys of a table, by id. The indexes append to it directly. */
final class PackedKeys {
  private final ExecutionLimits limits;

  /** Word {@code w} of the key with id {@code i} is {@code words[w][i]}. */
  long[][] words = {{}};

  int wordCount = 1;
  int count;

  PackedKeys(ExecutionLimits limits) {
    this.limits = limits;
  }

  void setWordCount(int newWordCount) {
    if (newWordCount > words.length) {
      int oldLength = words.length;
      words = Arrays.copyOf(words, newWordCount);
      Arrays.fill(words, oldLength, newWordCount, new long[0]);
    }
    wordCount = newWordCount;
    reserveKeys(0);
  }

  /** Appends a row of {@code source}, for which there must be room. */
  void appendKey(long[][] source, int row) {
    words[0][count] = source[0][row];
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      words[wordIndex][count] = source[wordIndex][row];
    }
    count++;
  }

  /** Makes room for {@code addedCount} further keys. */
  void reserveKeys(int addedCount) {
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      words[wordIndex] = limits.growArray(words[wordIndex], (long) count + addedCount);
    }
  }
}
