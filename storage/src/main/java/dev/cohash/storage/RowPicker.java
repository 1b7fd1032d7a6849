package dev.cohash.storage;

import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.UGE;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Copies chosen rows out of a decoded span of ordinals. Consecutive children mostly have the same
 * few parents; then one register holds all values that a vector of rows needs, and a permutation
 * replaces the loads. The source must have a vector of padding. A negative ordinal picks any row.
 */
final class RowPicker {
  /** The range of the ordinals that are not negative; {@code max} is negative if there is none. */
  record Span(int min, int max, boolean hasNullOrdinals) {}

  private static final VectorSpecies<Integer> INTS =
      IntVector.SPECIES_PREFERRED.length() > 16
          ? IntVector.SPECIES_512
          : IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = INTS.withLanes(long.class);

  private RowPicker() {}

  static Span findSpan(int[] ordinals, int count) {
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, -1);
    IntVector signs = IntVector.zero(INTS);
    int index = 0;
    for (; index < INTS.loopBound(count); index += INTS.length()) {
      IntVector values = IntVector.fromArray(INTS, ordinals, index);
      mins = mins.min(values.and(Integer.MAX_VALUE));
      maxes = maxes.max(values);
      signs = signs.min(values);
    }
    int min = mins.reduceLanes(MIN);
    int max = maxes.reduceLanes(MAX);
    int sign = signs.reduceLanes(MIN);
    for (; index < count; index++) {
      min = Math.min(min, ordinals[index] & Integer.MAX_VALUE);
      max = Math.max(max, ordinals[index]);
      sign |= ordinals[index];
    }
    return new Span(min, max, sign < 0);
  }

  static void pickLongs(
      long[] source, int sourceStart, Span span, int[] ordinals, int count, long[] target) {
    int index = 0;
    for (; index < INTS.loopBound(count) && repeatsRows(span, count); index += INTS.length()) {
      int first = Math.max(ordinals[index], sourceStart);
      IntVector offsets = IntVector.fromArray(INTS, ordinals, index).max(sourceStart).sub(first);
      if (offsets.compare(UGE, LONGS.length()).anyTrue()) {
        pickLongs(source, sourceStart, ordinals, index, index + INTS.length(), target);
      } else {
        LongVector window = LongVector.fromArray(LONGS, source, first - sourceStart);
        ((LongVector) offsets.convertShape(I2L, LONGS, 0))
            .selectFrom(window)
            .intoArray(target, index);
        ((LongVector) offsets.convertShape(I2L, LONGS, 1))
            .selectFrom(window)
            .intoArray(target, index + LONGS.length());
      }
    }
    pickLongs(source, sourceStart, ordinals, index, count, target);
  }

  static void pickInts(
      int[] source, int sourceStart, Span span, int[] ordinals, int count, int[] target) {
    int index = 0;
    for (; index < INTS.loopBound(count) && repeatsRows(span, count); index += INTS.length()) {
      int first = Math.max(ordinals[index], sourceStart);
      IntVector offsets = IntVector.fromArray(INTS, ordinals, index).max(sourceStart).sub(first);
      if (offsets.compare(UGE, INTS.length()).anyTrue()) {
        pickInts(source, sourceStart, ordinals, index, index + INTS.length(), target);
      } else {
        offsets
            .selectFrom(IntVector.fromArray(INTS, source, first - sourceStart))
            .intoArray(target, index);
      }
    }
    pickInts(source, sourceStart, ordinals, index, count, target);
  }

  static void pickNulls(
      boolean[] source, int sourceStart, int[] ordinals, int count, boolean[] target) {
    for (int index = 0; index < count; index++) {
      target[index] = source[Math.max(ordinals[index] - sourceStart, 0)];
    }
  }

  /** Sets the flag of each row whose ordinal is negative. */
  static void markNullOrdinals(int[] ordinals, int count, boolean[] nulls) {
    int index = 0;
    for (; index < INTS.loopBound(count); index += INTS.length()) {
      IntVector.fromArray(INTS, ordinals, index)
          .lt(0)
          .or(VectorMask.fromArray(INTS, nulls, index))
          .intoArray(nulls, index);
    }
    for (; index < count; index++) {
      nulls[index] |= ordinals[index] < 0;
    }
  }

  /** Gives each flagged row the ordinal -1. */
  static void clearNullOrdinals(int[] ordinals, int count, boolean[] nulls) {
    int index = 0;
    for (; index < INTS.loopBound(count); index += INTS.length()) {
      IntVector.fromArray(INTS, ordinals, index)
          .blend(-1, VectorMask.fromArray(INTS, nulls, index))
          .intoArray(ordinals, index);
    }
    for (; index < count; index++) {
      ordinals[index] |= nulls[index] ? -1 : 0;
    }
  }

  private static boolean repeatsRows(Span span, int count) {
    return span.max() - span.min() < count / 2;
  }

  private static void pickLongs(
      long[] source, int sourceStart, int[] ordinals, int start, int end, long[] target) {
    for (int index = start; index < end; index++) {
      target[index] = source[Math.max(ordinals[index] - sourceStart, 0)];
    }
  }

  private static void pickInts(
      int[] source, int sourceStart, int[] ordinals, int start, int end, int[] target) {
    for (int index = start; index < end; index++) {
      target[index] = source[Math.max(ordinals[index] - sourceStart, 0)];
    }
  }
}
