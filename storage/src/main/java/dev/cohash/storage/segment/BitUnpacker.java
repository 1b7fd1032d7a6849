package dev.cohash.storage.segment;

import static dev.cohash.storage.file.Bytes.LONG;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.lang.foreign.MemorySegment;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Expands bit-packed values. Eight values fill a whole number of bytes, so one byte permutation and
 * one per-lane shift serve every group of a block. {@link #readValue} is the scalar reference.
 *
 * <p>The kernels read up to 64 bytes past the last value, which the directory of a run provides,
 * and overwrite up to {@link #ARRAY_PADDING} elements past the last result.
 */
public final class BitUnpacker {
  public static final int ARRAY_PADDING = 16;

  private static final VectorSpecies<Long> LONGS =
      LongVector.SPECIES_PREFERRED.length() > Byte.SIZE
          ? LongVector.SPECIES_512
          : LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = LONGS.withLanes(int.class);
  private static final VectorSpecies<Byte> BYTES = LONGS.withLanes(byte.class);
  private static final LongVector LONG_INDEXES = LongVector.zero(LONGS).addIndex(1);
  private static final IntVector INT_INDEXES = IntVector.zero(INTS).addIndex(1);
  private static final int INT_GROUP_SIZE = Math.max(Byte.SIZE, INTS.length());

  /** A value of this width, at any bit of a byte, fits in 32 bits. */
  private static final int MAX_INT_LANE_WIDTH = 25;

  private BitUnpacker() {}

  /** Returns the {@code width} bits at {@code bitOffset}. */
  static long readValue(MemorySegment memory, long bitOffset, int width) {
    return memory.get(LONG, bitOffset >>> 3) >>> (bitOffset & 7) & createMask(width);
  }

  /**
   * Adds {@code base} to {@code count} values from {@code bitOffset}; stores them from {@code
   * target}.
   */
  static void unpackLongs(
      MemorySegment memory,
      long bitOffset,
      int width,
      long base,
      int count,
      long[] values,
      int target) {
    long mask = createMask(width);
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

  /** As {@link #unpackLongs}, for values that fit in an int. */
  static void unpackInts(
      MemorySegment memory,
      long bitOffset,
      int width,
      int base,
      int count,
      int[] values,
      int target) {
    if (width > MAX_INT_LANE_WIDTH) {
      for (int index = 0; index < count; index++) {
        values[target + index] =
            base + (int) readValue(memory, bitOffset + (long) index * width, width);
      }
      return;
    }
    int mask = (int) createMask(width);
    int groupByteCount = INT_GROUP_SIZE / Byte.SIZE * width;
    for (int lane = 0; lane < INT_GROUP_SIZE; lane += INTS.length()) {
      long firstBit = bitOffset + (long) lane * width;
      IntVector bits = INT_INDEXES.mul(width).add((int) firstBit & 7);
      ByteVector permutation =
          bits.lanewise(LSHR, 3).mul(0x01010101).add(0x03020100).reinterpretAsBytes();
      IntVector shifts = bits.and(7);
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

  /** Replaces each of {@code codes[start, end)} by its entry of {@code translation}. */
  public static void translateCodes(int[] translation, int[] codes, int start, int end) {
    if (translation.length > INTS.length()) {
      for (int index = start; index < end; index++) {
        codes[index] = translation[codes[index]];
      }
      return;
    }
    IntVector table =
        IntVector.fromArray(INTS, translation, 0, INTS.indexInRange(0, translation.length));
    for (int index = start; index < end; index += INTS.length()) {
      IntVector.fromArray(INTS, codes, index).selectFrom(table).intoArray(codes, index);
    }
  }

  /** Returns {@code width} one bits, for a width from 0 to 64, without a branch. */
  private static long createMask(int width) {
    return (1L << (width >>> 1) << (width - (width >>> 1))) - 1;
  }
}
