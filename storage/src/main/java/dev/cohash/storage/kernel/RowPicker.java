package dev.cohash.storage.kernel;

import static dev.cohash.storage.kernel.DecodingWorkload.TIERING;

/**
 * Copies chosen rows out of decoded values, which start at ordinal {@code sourceStart} and have
 * {@link BitUnpacker#ARRAY_PADDING}. A negative ordinal stands for NULL, and picks any row.
 */
public final class RowPicker {
  /** The range of the ordinals that are not negative; {@code max} is negative if there is none. */
  public record Span(int min, int max, boolean hasNullOrdinals) {
    static final Span EMPTY = new Span(Integer.MAX_VALUE, -1, false);

    /** Returns whether {@code count} ordinals of this span repeat enough for a permutation. */
    boolean repeatsRows(int count) {
      return max - min < count / 2;
    }
  }

  private RowPicker() {}

  public static Span findSpan(int[] ordinals, int count) {
    int index = TIERING.chooseSimd() ? SimdKernels.roundToVectors(count) : 0;
    Span head = index == 0 ? Span.EMPTY : SimdKernels.findSpan(ordinals, index);
    int min = head.min;
    int max = head.max;
    int signs = head.hasNullOrdinals ? -1 : 0;
    for (; index < count; index++) {
      min = Math.min(min, ordinals[index] & Integer.MAX_VALUE);
      max = Math.max(max, ordinals[index]);
      signs |= ordinals[index];
    }
    return new Span(min, max, signs < 0);
  }

  public static void pickLongs(
      long[] source, int sourceStart, Span span, int[] ordinals, int count, long[] target) {
    int start =
        TIERING.chooseSimd() && span.repeatsRows(count)
            ? SimdKernels.pickLongs(source, sourceStart, ordinals, count, target)
            : 0;
    copyLongs(source, sourceStart, ordinals, start, count, target);
  }

  public static void pickInts(
      int[] source, int sourceStart, Span span, int[] ordinals, int count, int[] target) {
    int start =
        TIERING.chooseSimd() && span.repeatsRows(count)
            ? SimdKernels.pickInts(source, sourceStart, ordinals, count, target)
            : 0;
    copyInts(source, sourceStart, ordinals, start, count, target);
  }

  public static void pickNulls(
      boolean[] source, int sourceStart, int[] ordinals, int count, boolean[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[Math.max(ordinals[index] - sourceStart, 0)];
    }
  }

  /** Sets the flag of each row whose ordinal is negative. */
  public static void markNullOrdinals(int[] ordinals, int count, boolean[] nulls) {
    int index = TIERING.chooseSimd() ? SimdKernels.markNullOrdinals(ordinals, count, nulls) : 0;
    for (; index < count; index++) {
      nulls[index] |= ordinals[index] < 0;
    }
  }

  /** Gives each flagged row the ordinal -1. */
  public static void clearNullOrdinals(int[] ordinals, int count, boolean[] nulls) {
    int index = TIERING.chooseSimd() ? SimdKernels.clearNullOrdinals(ordinals, count, nulls) : 0;
    for (; index < count; index++) {
      ordinals[index] |= nulls[index] ? -1 : 0;
    }
  }

  static void copyLongs(
      long[] source, int sourceStart, int[] ordinals, int start, int end, long[] target) {
    for (int index = start; index < end; index++) {
      target[index] = source[Math.max(ordinals[index] - sourceStart, 0)];
    }
  }

  static void copyInts(
      int[] source, int sourceStart, int[] ordinals, int start, int end, int[] target) {
    for (int index = start; index < end; index++) {
      target[index] = source[Math.max(ordinals[index] - sourceStart, 0)];
    }
  }
}
