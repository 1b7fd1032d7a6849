package dev.cohash.storage.kernel;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.UGE;

import java.lang.foreign.MemorySegment;
import java.util.function.IntUnaryOperator;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * The vector forms of the kernels of {@link BitUnpacker} and {@link RowPicker}. A kernel that
 * returns an index leaves the rows from there to its scalar form.
 */
final class SimdKernels {

  private static final VectorSpecies<Long> LONGS =
      LongVector.SPECIES_PREFERRED.length() > Byte.SIZE
          ? LongVector.SPECIES_512
          : LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = LONGS.withLanes(int.class);
  private static final VectorSpecies<Byte> BYTES = LONGS.withLanes(byte.class);
  private static final LongVector LONG_INDEXES = LongVector.zero(LONGS).addIndex(1);

  /** Moves to each lane the four bytes from the one that holds its first bit. */
  private static final int[] INT_PERMUTATIONS =
      createIntPatterns(bit -> (bit >>> 3) * 0x01010101 + 0x03020100);

  private static final int[] INT_SHIFTS = createIntPatterns(bit -> bit & 7);
  private static final int INT_GROUP_SIZE = Math.max(Byte.SIZE, INTS.length());

  /** Eight values fill whole bytes, so narrower vectors cannot take them in order. */
  static final boolean SUPPORTS_SELECTIONS = INTS.length() >= Byte.SIZE;

  /** Adding a small integer to the bits of this double adds it to the double. */
  private static final double CONVERSION_BIAS = 0x1.8p52;

  private SimdKernels() {}

  static int roundToVectors(int count) {
    return INTS.loopBound(count);
  }

  /**
   * Eight values fill a whole number of bytes, so one byte permutation and one per-lane shift serve
   * every group of eight.
   */
  static void unpackLongs(
      MemorySegment memory,
      long bitOffset,
      int width,
      long base,
      int count,
      long[] values,
      int target) {
    long mask = BitUnpacker.createMask(width);
    for (int lane = 0; lane < Byte.SIZE; lane += LONGS.length()) {
      long firstBit = bitOffset + (long) lane * width;
      LongVector bits = LONG_INDEXES.mul(width).add(firstBit & 7);
      ByteVector permutation =
          bits.lanewise(LSHR, 3)
              .mul(0x0101010101010101L)
              .add(0x0706050403020100L)
              .reinterpretAsBytes();
      LongVector shifts = bits.and(7);
      long offset = firstBit >>> 3;
      for (int index = lane; index < count; index += Byte.SIZE, offset += width) {
        permutation
            .selectFrom(ByteVector.fromMemorySegment(BYTES, memory, offset, LITTLE_ENDIAN))
            .reinterpretAsLongs()
            .lanewise(LSHR, shifts)
            .and(mask)
            .add(base)
            .intoArray(values, target + index);
      }
    }
  }

  static void unpackInts(
      MemorySegment memory,
      long bitOffset,
      int width,
      int base,
      int count,
      int[] values,
      int target) {
    int mask = (int) BitUnpacker.createMask(width);
    int groupByteCount = INT_GROUP_SIZE / Byte.SIZE * width;
    for (int lane = 0; lane < INT_GROUP_SIZE; lane += INTS.length()) {
      long firstBit = bitOffset + (long) lane * width;
      int pattern = getIntPatternIndex(width, firstBit);
      ByteVector permutation =
          IntVector.fromArray(INTS, INT_PERMUTATIONS, pattern).reinterpretAsBytes();
      IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS, pattern);
      long offset = firstBit >>> 3;
      for (int index = lane; index < count; index += INT_GROUP_SIZE, offset += groupByteCount) {
        permutation
            .selectFrom(ByteVector.fromMemorySegment(BYTES, memory, offset, LITTLE_ENDIAN))
            .reinterpretAsInts()
            .lanewise(LSHR, shifts)
            .and(mask)
            .add(base)
            .intoArray(values, target + index);
      }
    }
  }

  /** Covers the whole vectors of {@code values}; {@code low} is relative to their base. */
  static int selectRange(PackedValues values, int low, int span, boolean[] flags, int firstFlag) {
    int width = values.width();
    int mask = (1 << width) - 1;
    int pattern = getIntPatternIndex(width, values.bitOffset());
    ByteVector permutation =
        IntVector.fromArray(INTS, INT_PERMUTATIONS, pattern).reinterpretAsBytes();
    IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS, pattern);
    MemorySegment memory = values.memory();
    long offset = values.bitOffset() >>> 3;
    // Inverted sign bits make the comparison unsigned, for which AVX2 has no instruction.
    int origin = low ^ Integer.MIN_VALUE;
    int limit = (span + 1) ^ Integer.MIN_VALUE;
    int end = firstFlag + INTS.loopBound(values.count());
    for (int index = firstFlag; index < end; index += INTS.length()) {
      permutation
          .selectFrom(ByteVector.fromMemorySegment(BYTES, memory, offset, LITTLE_ENDIAN))
          .reinterpretAsInts()
          .lanewise(LSHR, shifts)
          .and(mask)
          .sub(origin)
          .lt(limit)
          .and(VectorMask.fromArray(INTS, flags, index))
          .intoArray(flags, index);
      offset += (long) width * INTS.length() / Byte.SIZE;
    }
    return countFlags(flags, firstFlag, end);
  }

  private static int countFlags(boolean[] flags, int start, int end) {
    int count = 0;
    int index = start;
    for (; index <= end - BYTES.length(); index += BYTES.length()) {
      count += VectorMask.fromArray(BYTES, flags, index).trueCount();
    }
    for (; index < end; index += INTS.length()) {
      count += VectorMask.fromArray(INTS, flags, index).trueCount();
    }
    return count;
  }

  /** Covers the whole vectors of {@code values}, and returns the end of its output. */
  static int unpackSelected(
      PackedValues values, boolean[] flags, int firstFlag, int[] output, int target) {
    int width = values.width();
    int mask = (1 << width) - 1;
    int base = values.base();
    int pattern = getIntPatternIndex(width, values.bitOffset());
    ByteVector permutation =
        IntVector.fromArray(INTS, INT_PERMUTATIONS, pattern).reinterpretAsBytes();
    IntVector shifts = IntVector.fromArray(INTS, INT_SHIFTS, pattern);
    MemorySegment memory = values.memory();
    long offset = values.bitOffset() >>> 3;
    int end = firstFlag + INTS.loopBound(values.count());
    for (int index = firstFlag; index < end; index += INTS.length()) {
      VectorMask<Integer> selected = VectorMask.fromArray(INTS, flags, index);
      permutation
          .selectFrom(ByteVector.fromMemorySegment(BYTES, memory, offset, LITTLE_ENDIAN))
          .reinterpretAsInts()
          .lanewise(LSHR, shifts)
          .and(mask)
          .add(base)
          .compress(selected)
          .intoArray(output, target);
      target += selected.trueCount();
      offset += (long) width * INTS.length() / Byte.SIZE;
    }
    return target;
  }

  /** A helper that returned a vector would box it wherever the JIT does not inline the call. */
  private static int getIntPatternIndex(int width, long firstBit) {
    return (width * Byte.SIZE + ((int) firstBit & 7)) * INTS.length();
  }

  /** Applies {@code function} to the first bit of each lane, for every width and bit offset. */
  private static int[] createIntPatterns(IntUnaryOperator function) {
    int[] patterns = new int[getIntPatternIndex(PackedValues.MAX_WIDTH + 1, 0)];
    for (int index = 0; index < patterns.length; index++) {
      int pattern = index / INTS.length();
      patterns[index] =
          function.applyAsInt(index % INTS.length() * (pattern / Byte.SIZE) + pattern % Byte.SIZE);
    }
    return patterns;
  }

  static void expandBits(long bits, boolean[] flags, int target) {
    for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
      VectorMask.fromLong(BYTES, bits >>> lane).intoArray(flags, target + lane);
    }
  }

  static int translateCodes(int[] translation, int[] codes, int start, int end) {
    if (translation.length > INTS.length()) {
      return start;
    }
    IntVector table =
        IntVector.fromArray(INTS, translation, 0, INTS.indexInRange(0, translation.length));
    for (int index = start; index < end; index += INTS.length()) {
      IntVector.fromArray(INTS, codes, index).selectFrom(table).intoArray(codes, index);
    }
    return end;
  }

  /** Converts through a bias, since AVX2 has no instruction that converts longs to doubles. */
  static int divideToDoubles(long[] values, int start, int end, double divisor) {
    int index = start;
    for (; index <= end - LONGS.length(); index += LONGS.length()) {
      LongVector.fromArray(LONGS, values, index)
          .add(Double.doubleToRawLongBits(CONVERSION_BIAS))
          .reinterpretAsDoubles()
          .sub(CONVERSION_BIAS)
          .div(divisor)
          .reinterpretAsLongs()
          .intoArray(values, index);
    }
    return index;
  }

  /** Requires a {@code count} from {@link #roundToVectors}. */
  static RowPicker.Span findSpan(int[] ordinals, int count) {
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, -1);
    IntVector signs = IntVector.zero(INTS);
    for (int index = 0; index < count; index += INTS.length()) {
      IntVector values = IntVector.fromArray(INTS, ordinals, index);
      mins = mins.min(values.and(Integer.MAX_VALUE));
      maxes = maxes.max(values);
      signs = signs.min(values);
    }
    return new RowPicker.Span(
        mins.reduceLanes(MIN), maxes.reduceLanes(MAX), signs.reduceLanes(MIN) < 0);
  }

  /**
   * Consecutive children mostly have the same few parents. Then one register holds all values that
   * a vector of rows needs, and a permutation replaces the loads.
   */
  static int pickLongs(long[] source, int sourceStart, int[] ordinals, int count, long[] target) {
    int index = 0;
    for (; index < INTS.loopBound(count); index += INTS.length()) {
      int first = Math.max(ordinals[index], sourceStart);
      IntVector offsets = IntVector.fromArray(INTS, ordinals, index).max(sourceStart).sub(first);
      if (offsets.compare(UGE, LONGS.length()).anyTrue()) {
        RowPicker.copyLongs(source, sourceStart, ordinals, index, index + INTS.length(), target);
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
    return index;
  }

  static int pickInts(int[] source, int sourceStart, int[] ordinals, int count, int[] target) {
    int index = 0;
    for (; index < INTS.loopBound(count); index += INTS.length()) {
      int first = Math.max(ordinals[index], sourceStart);
      IntVector offsets = IntVector.fromArray(INTS, ordinals, index).max(sourceStart).sub(first);
      if (offsets.compare(UGE, INTS.length()).anyTrue()) {
        RowPicker.copyInts(source, sourceStart, ordinals, index, index + INTS.length(), target);
      } else {
        offsets
            .selectFrom(IntVector.fromArray(INTS, source, first - sourceStart))
            .intoArray(target, index);
      }
    }
    return index;
  }

  static int markNullOrdinals(int[] ordinals, int count, boolean[] nulls) {
    int index = 0;
    for (; index < INTS.loopBound(count); index += INTS.length()) {
      IntVector.fromArray(INTS, ordinals, index)
          .lt(0)
          .or(VectorMask.fromArray(INTS, nulls, index))
          .intoArray(nulls, index);
    }
    return index;
  }

  static int clearNullOrdinals(int[] ordinals, int count, boolean[] nulls) {
    int index = 0;
    for (; index < INTS.loopBound(count); index += INTS.length()) {
      IntVector.fromArray(INTS, ordinals, index)
          .blend(-1, VectorMask.fromArray(INTS, nulls, index))
          .intoArray(ordinals, index);
    }
    return index;
  }
}
