package dev.cohash.engine.group;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.function.IntFunction;

/**
 * Packs the codes of a composite key into as few longs ("words") as their ranges allow. Each key
 * column has a bit field for {@code code - min} and, once a NULL has been seen, a bit for NULL.
 * Immutable.
 */
final class KeyLayout {
  /** Declared bounds up to this wide are adopted, rather than computing the actual ones. */
  private static final long MAX_ADOPTED_SPAN = 1 << 8;

  private record Field(int wordIndex, int shift) {}

  private final KeyRange[] ranges;
  private final Field[] valueFields;
  private final Field[] nullFields;
  private int wordCount = 1;
  private int lastWordBitCount;

  static KeyLayout createEmpty(int keyCount) {
    KeyRange[] ranges = new KeyRange[keyCount];
    Arrays.fill(ranges, KeyRange.EMPTY);
    return new KeyLayout(ranges);
  }

  private KeyLayout(KeyRange[] ranges) {
    this.ranges = ranges;
    valueFields = new Field[ranges.length];
    nullFields = new Field[ranges.length];
    for (int keyIndex = 0; keyIndex < ranges.length; keyIndex++) {
      valueFields[keyIndex] = allocateField(ranges[keyIndex].getBitCount());
      nullFields[keyIndex] = allocateField(ranges[keyIndex].isNullable() ? 1 : 0);
    }
  }

  int getWordCount() {
    return wordCount;
  }

  /** Returns the number of bits that packed keys span. */
  int getBitCount() {
    return (wordCount - 1) * Long.SIZE + lastWordBitCount;
  }

  /**
   * Returns this layout if it can pack {@code keys}, and otherwise one that can pack both those and
   * the stored keys, whose tight bounds {@code storedBounds} returns by column.
   */
  KeyLayout extendRanges(LongVector[] keys, int rowCount, IntFunction<LongVector> storedBounds) {
    KeyRange[] extended = null;
    for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
      KeyRange range = ranges[keyIndex];
      LongVector codes = keys[keyIndex];
      if (!range.containsBounds(codes)
          && Long.compareUnsigned(codes.max() - codes.min(), MAX_ADOPTED_SPAN) > 0) {
        codes = LongValues.tightenBounds(codes, rowCount);
      }
      if (!range.containsBounds(codes)) {
        range = range.includeBounds(storedBounds.apply(keyIndex), codes);
      }
      if (codes.nulls() != null && !range.isNullable()) {
        range = new KeyRange(range.min(), range.max(), true);
      }
      if (!range.equals(ranges[keyIndex])) {
        extended = extended == null ? ranges.clone() : extended;
        extended[keyIndex] = range;
      }
    }
    return extended == null ? this : new KeyLayout(extended);
  }

  /** Writes word {@code w} of each row to {@code words[w]}. The layout must hold the keys. */
  void packKeys(LongVector[] keys, int rowCount, long[][] words) {
    if (keys.length == 0) {
      Arrays.fill(words[0], 0, rowCount, 0);
    }
    Kernels kernels = Kernels.getCurrent();
    int writtenWordIndex = -1;
    for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
      Field field = valueFields[keyIndex];
      Field nullField = nullFields[keyIndex];
      boolean[] nulls = keys[keyIndex].nulls();
      boolean sharesWord = nullField.wordIndex() == field.wordIndex();
      kernels.packField(
          keys[keyIndex].values(),
          nulls,
          ranges[keyIndex].min(),
          field.shift(),
          sharesWord ? 1L << nullField.shift() : 0,
          field.wordIndex() == writtenWordIndex ? -1 : 0,
          rowCount,
          words[field.wordIndex()]);
      writtenWordIndex = nullField.wordIndex();
      if (!sharesWord && nulls == null) {
        Arrays.fill(words[writtenWordIndex], 0, rowCount, 0);
      } else if (!sharesWord && nulls != null) {
        kernels.widenFlags(nulls, rowCount, words[writtenWordIndex]);
      }
    }
  }

  KeyRange getRange(int keyIndex) {
    return ranges[keyIndex];
  }

  /** Returns the position of a column's field in its word. */
  int getShift(int keyIndex) {
    return valueFields[keyIndex].shift();
  }

  /** Sets {@code groups[row]} to -1 for each row that this layout cannot hold. */
  void rejectOutliers(LongVector[] keys, int rowCount, int[] groups) {
    for (int keyIndex = 0; keyIndex < keys.length; keyIndex++) {
      KeyRange range = ranges[keyIndex];
      LongVector codes = keys[keyIndex];
      if (range.containsBounds(codes) && (range.isNullable() || codes.nulls() == null)) {
        continue;
      }
      for (int row = 0; row < rowCount; row++) {
        long code = codes.values()[row];
        boolean isOutlier =
            codes.isNull(row) ? !range.isNullable() : code < range.min() || code > range.max();
        groups[row] |= isOutlier ? -1 : 0;
      }
    }
  }

  boolean isNullable(int keyIndex) {
    return ranges[keyIndex].isNullable();
  }

  /** Extracts a column from {@code words}; {@code nulls} is written only if it is nullable. */
  LongVector unpackKey(int keyIndex, long[][] words, int rowCount, long[] codes, boolean[] nulls) {
    KeyRange range = ranges[keyIndex];
    long[] input = words[valueFields[keyIndex].wordIndex()];
    int shift = valueFields[keyIndex].shift();
    long mask = range.getBitCount() == 0 ? 0 : -1L >>> -range.getBitCount();
    long min = range.isEmpty() ? 0 : range.min();
    for (int row = 0; row < rowCount; row++) {
      codes[row] = (input[row] >>> shift & mask) + min;
    }
    boolean hasNull = false;
    if (range.isNullable()) {
      Field field = nullFields[keyIndex];
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = (words[field.wordIndex()][row] >>> field.shift() & 1) != 0;
        hasNull |= nulls[row];
      }
    }
    return new LongVector(codes, hasNull ? nulls : null, min, Math.max(min, range.max()));
  }

  private Field allocateField(int bitCount) {
    if (lastWordBitCount + bitCount > Long.SIZE) {
      wordCount++;
      lastWordBitCount = 0;
    }
    lastWordBitCount += bitCount;
    return new Field(wordCount - 1, lastWordBitCount - bitCount);
  }
}
