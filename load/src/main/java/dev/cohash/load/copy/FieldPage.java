package dev.cohash.load.copy;

import org.jspecify.annotations.Nullable;

/**
 * Records that are split into fields but not yet converted. The arrays are reused once the page's
 * consumer returns.
 *
 * @param text all fields, in row-major order
 * @param fieldEnds the end of each field in {@code text}; its complement for NULL
 * @param lineNumbers the line of the input on which each record starts
 */
public record FieldPage(int fieldsPerRecord, char[] text, int[] fieldEnds, long[] lineNumbers) {
  public @Nullable String getField(int rowIndex, int fieldIndex) {
    int start = getStart(rowIndex, fieldIndex);
    int end = getEnd(rowIndex, fieldIndex);
    return end < 0 ? null : new String(text, start, end - start);
  }

  int getStart(int rowIndex, int fieldIndex) {
    int index = rowIndex * fieldsPerRecord + fieldIndex;
    int previousEnd = index == 0 ? 0 : fieldEnds[index - 1];
    return previousEnd < 0 ? ~previousEnd : previousEnd;
  }

  /** Returns a negative number for NULL. */
  int getEnd(int rowIndex, int fieldIndex) {
    return fieldEnds[rowIndex * fieldsPerRecord + fieldIndex];
  }
}
