package dev.cohash.engine.kernel;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.UGE;
import static jdk.incubator.vector.VectorOperators.UGT;
import static jdk.incubator.vector.VectorOperators.ULE;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/** The kernels on the Vector API. Each leaves its last rows to {@link ScalarKernels}. */
final class SimdKernels implements Kernels {
  private static final VectorSpecies<Long> LONGS =
      LongVector.SPECIES_PREFERRED.length() > 8
          ? LongVector.SPECIES_512
          : LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = LONGS.withLanes(int.class);
  private static final VectorSpecies<Double> DOUBLES = LONGS.withLanes(double.class);
  private static final VectorSpecies<Byte> BYTES = LONGS.withLanes(byte.class);

  /** Ints with as many lanes as {@link #LONGS}. */
  private static final VectorSpecies<Integer> HALF_INTS =
      VectorSpecies.of(int.class, VectorShape.forBitSize(Math.max(64, LONGS.vectorBitSize() / 2)));

  /**
   * Narrower vectors have no permutation of two sources, and its emulation loses to scalar loads.
   */
  private static final boolean PERMUTES_WINDOWS = LONGS.vectorBitSize() == 512;

  private static final LongVector LONG_LANE_INDEXES = LongVector.zero(LONGS).addIndex(1);
  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

  @Override
  public boolean prefersFlags() {
    return true;
  }

  @Override
  public int flagLongs(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      long max,
      int rowCount,
      boolean[] flags) {
    int flaggedCount = 0;
    int row = 0;
    for (; row < BYTES.loopBound(rowCount); row += LONGS.length()) {
      VectorMask<Long> mask =
          LongVector.fromArray(LONGS, values, row).sub(min).compare(ULE, max - min);
      mask.intoArray(flags, row);
      flaggedCount += mask.trueCount();
    }
    for (int nullRow = 0; nulls != null && nullRow < row; nullRow += BYTES.length()) {
      VectorMask<Byte> mask = VectorMask.fromArray(BYTES, flags, nullRow);
      VectorMask<Byte> rejected = mask.and(VectorMask.fromArray(BYTES, nulls, nullRow));
      mask.xor(rejected).intoArray(flags, nullRow);
      flaggedCount -= rejected.trueCount();
    }
    return flaggedCount + ScalarKernels.flagLongs(values, nulls, min, max, row, rowCount, flags);
  }

  @Override
  public int flagInts(int[] values, int min, int max, int rowCount, boolean[] flags) {
    int flaggedCount = 0;
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      VectorMask<Integer> mask =
          IntVector.fromArray(INTS, values, row).sub(min).compare(ULE, max - min);
      mask.intoArray(flags, row);
      flaggedCount += mask.trueCount();
    }
    return flaggedCount + ScalarKernels.flagInts(values, min, max, row, rowCount, flags);
  }

  @Override
  public int flagMatches(int[] values, int rowCount, boolean[] flags) {
    int count = 0;
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      IntVector vector = IntVector.fromArray(INTS, values, row);
      VectorMask<Integer> mask = vector.compare(VectorOperators.GE, 0);
      mask.intoArray(flags, row);
      vector.compress(mask).intoArray(values, count);
      count += mask.trueCount();
    }
    return ScalarKernels.flagMatches(values, row, rowCount, flags, count);
  }

  @Override
  public void expandFlags(boolean[] values, int rowCount, boolean[] flags) {
    int count = 0;
    int row = 0;
    for (; row < BYTES.loopBound(rowCount); row += BYTES.length()) {
      long mask = VectorMask.fromArray(BYTES, flags, row).toLong();
      long bits = VectorMask.fromArray(BYTES, values, count).toLong();
      VectorMask.fromLong(BYTES, Long.expand(bits, mask)).intoArray(flags, row);
      count += Long.bitCount(mask);
    }
    ScalarKernels.expandFlags(values, row, rowCount, flags, count);
  }

  @Override
  public void compactBooleans(boolean[] values, boolean[] flags, int rowCount, boolean[] output) {
    int count = 0;
    int row = 0;
    for (; row < BYTES.loopBound(rowCount); row += BYTES.length()) {
      long mask = VectorMask.fromArray(BYTES, flags, row).toLong();
      long bits = VectorMask.fromArray(BYTES, values, row).toLong();
      VectorMask.fromLong(BYTES, Long.compress(bits, mask)).intoArray(output, count);
      count += Long.bitCount(mask);
    }
    ScalarKernels.compactBooleans(values, flags, row, rowCount, output, count);
  }

  @Override
  public int compactInts(int[] values, boolean[] flags, int rowCount, int[] output) {
    int count = 0;
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      VectorMask<Integer> mask = VectorMask.fromArray(INTS, flags, row);
      IntVector.fromArray(INTS, values, row).compress(mask).intoArray(output, count);
      count += mask.trueCount();
    }
    return ScalarKernels.compactInts(values, flags, row, rowCount, output, count);
  }

  @Override
  public void compactLongs(long[] values, boolean[] flags, int rowCount, long[] output) {
    int count = 0;
    int row = 0;
    for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
      VectorMask<Long> mask = VectorMask.fromArray(LONGS, flags, row);
      LongVector.fromArray(LONGS, values, row).compress(mask).intoArray(output, count);
      count += mask.trueCount();
    }
    ScalarKernels.compactLongs(values, flags, row, rowCount, output, count);
  }

  @Override
  public void compactDoubles(double[] values, boolean[] flags, int rowCount, double[] output) {
    int count = 0;
    int row = 0;
    for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
      VectorMask<Double> mask = VectorMask.fromArray(DOUBLES, flags, row);
      DoubleVector.fromArray(DOUBLES, values, row).compress(mask).intoArray(output, count);
      count += mask.trueCount();
    }
    ScalarKernels.compactDoubles(values, flags, row, rowCount, output, count);
  }

  @Override
  public int selectRange(long[] values, long min, long max, int rowCount, int[] selection) {
    int selectedCount = 0;
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      LongVector low = LongVector.fromArray(LONGS, values, row);
      LongVector high = LongVector.fromArray(LONGS, values, row + LONGS.length());
      long bits =
          low.sub(min).compare(ULE, max - min).toLong()
              | high.sub(min).compare(ULE, max - min).toLong() << LONGS.length();
      LANE_INDEXES
          .add(row)
          .compress(VectorMask.fromLong(INTS, bits))
          .intoArray(selection, selectedCount);
      selectedCount += Long.bitCount(bits);
    }
    return ScalarKernels.selectRange(values, min, max, row, rowCount, selection, selectedCount);
  }

  @Override
  public int selectNegative(int[] values, int rowCount, int[] selection) {
    int selectedCount = 0;
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      VectorMask<Integer> mask = IntVector.fromArray(INTS, values, row).lt(0);
      LANE_INDEXES.add(row).compress(mask).intoArray(selection, selectedCount);
      selectedCount += mask.trueCount();
    }
    return ScalarKernels.selectNegative(values, row, rowCount, selection, selectedCount);
  }

  @Override
  public int selectFlags(boolean[] flags, int rowCount, int[] selection) {
    int selectedCount = 0;
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      VectorMask<Integer> mask = VectorMask.fromArray(INTS, flags, row);
      LANE_INDEXES.add(row).compress(mask).intoArray(selection, selectedCount);
      selectedCount += mask.trueCount();
    }
    return ScalarKernels.selectFlags(flags, row, rowCount, selection, selectedCount);
  }

  @Override
  public int compactMatches(int[] values, int rowCount, int[] selection) {
    int selectedCount = 0;
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      IntVector vector = IntVector.fromArray(INTS, values, row);
      VectorMask<Integer> mask = vector.compare(VectorOperators.GE, 0);
      LANE_INDEXES.add(row).compress(mask).intoArray(selection, selectedCount);
      vector.compress(mask).intoArray(values, selectedCount);
      selectedCount += mask.trueCount();
    }
    return ScalarKernels.compactMatches(values, row, rowCount, selection, selectedCount);
  }

  @Override
  public int combineBits(int[] values, int rowCount) {
    IntVector bits = IntVector.zero(INTS);
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      bits = bits.or(IntVector.fromArray(INTS, values, row));
    }
    return bits.reduceLanes(VectorOperators.OR) | ScalarKernels.combineBits(values, row, rowCount);
  }

  /**
   * Hardware gathers are no faster than scalar loads. But while the indexes of a vector lie in a
   * window of two vectors, as those of a dense selection, of sorted children and of a small table
   * do, one permutation serves them all.
   */
  @Override
  public void gatherInts(int[] values, int[] indexes, int rowCount, int[] output) {
    int windowLength = 2 * INTS.length();
    int lastWindowStart = values.length - windowLength;
    int row = 0;
    if (PERMUTES_WINDOWS && lastWindowStart == 0) {
      IntVector low = IntVector.fromArray(INTS, values, 0);
      IntVector high = IntVector.fromArray(INTS, values, INTS.length());
      for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
        IntVector.fromArray(INTS, indexes, row).selectFrom(low, high).intoArray(output, row);
      }
    } else if (PERMUTES_WINDOWS && lastWindowStart >= 0 && rowCount >= INTS.length()) {
      int maxWindowStart = isClustered(indexes, rowCount) ? lastWindowStart : 0;
      for (int missCount = 0; row < INTS.loopBound(rowCount); row += INTS.length()) {
        int start = Math.min(indexes[row], maxWindowStart);
        IntVector offsets = IntVector.fromArray(INTS, indexes, row).sub(start);
        if (!offsets.compare(UGE, windowLength).anyTrue()) {
          offsets
              .selectFrom(
                  IntVector.fromArray(INTS, values, start),
                  IntVector.fromArray(INTS, values, start + INTS.length()))
              .intoArray(output, row);
        } else if (isHopeless(++missCount, row)) {
          break;
        } else {
          ScalarKernels.gatherInts(values, indexes, row, row + INTS.length(), output);
        }
      }
    } else if (!PERMUTES_WINDOWS && values.length >= INTS.length() && rowCount >= INTS.length()) {
      row = gatherFromVectors(values, indexes, rowCount, output);
    }
    ScalarKernels.gatherInts(values, indexes, row, rowCount, output);
  }

  /**
   * Like {@link #gatherInts}, with windows of one vector, which serve repeated indexes and tiny
   * tables. Returns the row from which scalar loads are faster.
   */
  private static int gatherFromVectors(int[] values, int[] indexes, int rowCount, int[] output) {
    int maxWindowStart = isClustered(indexes, rowCount) ? values.length - INTS.length() : 0;
    int row = 0;
    for (int missCount = 0; row < INTS.loopBound(rowCount); row += INTS.length()) {
      int start = Math.min(indexes[row], maxWindowStart);
      IntVector offsets = IntVector.fromArray(INTS, indexes, row).sub(start);
      if (offsets.and(-INTS.length()).eq(0).allTrue()) {
        offsets.selectFrom(IntVector.fromArray(INTS, values, start)).intoArray(output, row);
      } else if (isHopeless(++missCount, row)) {
        break;
      } else {
        ScalarKernels.gatherInts(values, indexes, row, row + INTS.length(), output);
      }
    }
    return row;
  }

  @Override
  public void gatherLongs(long[] values, int[] indexes, int rowCount, long[] output) {
    int windowLength = 2 * LONGS.length();
    int lastWindowStart = values.length - windowLength;
    int row = 0;
    if (PERMUTES_WINDOWS && lastWindowStart >= 0 && rowCount >= LONGS.length()) {
      int maxWindowStart = isClustered(indexes, rowCount) ? lastWindowStart : 0;
      for (int missCount = 0; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
        int start = Math.min(indexes[row], maxWindowStart);
        LongVector offsets = loadInts(indexes, row).sub(start);
        if (!offsets.compare(UGE, windowLength).anyTrue()) {
          offsets
              .selectFrom(
                  LongVector.fromArray(LONGS, values, start),
                  LongVector.fromArray(LONGS, values, start + LONGS.length()))
              .intoArray(output, row);
        } else if (isHopeless(++missCount, row)) {
          break;
        } else {
          ScalarKernels.gatherLongs(values, indexes, row, row + LONGS.length(), output);
        }
      }
    }
    ScalarKernels.gatherLongs(values, indexes, row, rowCount, output);
  }

  /** Guesses whether the indexes ascend, by less than two per row on average. */
  private static boolean isClustered(int[] indexes, int rowCount) {
    int span = indexes[rowCount - 1] - indexes[0];
    return span >= INTS.length() && span < 2 * rowCount;
  }

  /** Returns whether mispredicted window tests cost more than the permutations have saved. */
  private static boolean isHopeless(int missCount, int row) {
    return missCount > 1 + row / 64;
  }

  @Override
  public void replaceFlagged(
      int[] values, boolean[] flags, int replacement, int rowCount, int[] output) {
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      IntVector.fromArray(INTS, values, row)
          .blend(replacement, VectorMask.fromArray(INTS, flags, row))
          .intoArray(output, row);
    }
    ScalarKernels.replaceFlagged(values, flags, replacement, row, rowCount, output);
  }

  @Override
  public long sumLongs(long[] values, int start, int end) {
    LongVector sums = LongVector.zero(LONGS);
    int row = start;
    for (; row <= end - LONGS.length(); row += LONGS.length()) {
      sums = sums.add(LongVector.fromArray(LONGS, values, row));
    }
    return sums.reduceLanes(ADD) + ScalarKernels.sumRange(values, row, end);
  }

  @Override
  public Bounds computeBounds(long[] values, int rowCount) {
    LongVector mins = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    LongVector maxes = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    int row = 0;
    for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
      LongVector vector = LongVector.fromArray(LONGS, values, row);
      mins = mins.min(vector);
      maxes = maxes.max(vector);
    }
    return ScalarKernels.extendBounds(
        values, row, rowCount, mins.reduceLanes(MIN), maxes.reduceLanes(MAX));
  }

  @Override
  public Bounds computeIntBounds(int[] values, int rowCount) {
    IntVector mins = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    IntVector maxes = IntVector.broadcast(INTS, Integer.MIN_VALUE);
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      IntVector vector = IntVector.fromArray(INTS, values, row);
      mins = mins.min(vector);
      maxes = maxes.max(vector);
    }
    return ScalarKernels.extendIntBounds(
        values, row, rowCount, mins.reduceLanes(MIN), maxes.reduceLanes(MAX));
  }

  @Override
  public boolean isAscending(int[] values, int rowCount) {
    int row = 1;
    while (row <= rowCount - INTS.length()
        && IntVector.fromArray(INTS, values, row - 1)
            .lt(IntVector.fromArray(INTS, values, row))
            .allTrue()) {
      row += INTS.length();
    }
    return ScalarKernels.isAscending(values, row, rowCount);
  }

  /** Each step doubles the number of preceding rows that a lane includes. */
  @Override
  public void computePrefixSums(long[] values, long addend, int rowCount, long[] output) {
    int row = 0;
    if (PERMUTES_WINDOWS) {
      LongVector byOne = LONG_LANE_INDEXES.add(7);
      LongVector byTwo = LONG_LANE_INDEXES.add(6);
      LongVector byFour = LONG_LANE_INDEXES.add(4);
      LongVector sums = LongVector.zero(LONGS);
      LongVector lastTerms = sums;
      LongVector lastPairs = sums;
      LongVector lastQuads = sums;
      for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
        LongVector terms = LongVector.fromArray(LONGS, values, row).add(addend);
        LongVector pairs = terms.add(byOne.selectFrom(lastTerms, terms));
        LongVector quads = pairs.add(byTwo.selectFrom(lastPairs, pairs));
        sums = sums.add(quads.add(byFour.selectFrom(lastQuads, quads)));
        sums.intoArray(output, row);
        lastTerms = terms;
        lastPairs = pairs;
        lastQuads = quads;
      }
    }
    ScalarKernels.computePrefixSums(values, addend, row, rowCount, output);
  }

  @Override
  public int flagSetBits(
      int[] bitmap, int[] bitIndexes, int rowCount, boolean[] flags, int[] scratch) {
    int end = INTS.loopBound(rowCount);
    for (int row = 0; row < end; row += INTS.length()) {
      IntVector.fromArray(INTS, bitIndexes, row)
          .lanewise(VectorOperators.LSHR, 5)
          .intoArray(scratch, row);
    }
    int count = 0;
    for (int row = 0; row < end; row += INTS.length()) {
      IntVector indexes = IntVector.fromArray(INTS, bitIndexes, row);
      VectorMask<Integer> mask =
          IntVector.fromArray(INTS, bitmap, 0, scratch, row)
              .lanewise(VectorOperators.LSHR, indexes)
              .and(1)
              .eq(1);
      mask.intoArray(flags, row);
      indexes.compress(mask).intoArray(bitIndexes, count);
      count += mask.trueCount();
    }
    return ScalarKernels.flagSetBits(bitmap, bitIndexes, end, rowCount, flags, count);
  }

  @Override
  public int getMaxMaskedSlotCount() {
    return LONGS.length() / 4 * 4;
  }

  @Override
  public void addToFourSlots(
      long[] values, int[] slots, int firstSlot, int start, int end, long[] sums) {
    LongVector first = LongVector.zero(LONGS);
    LongVector second = first;
    LongVector third = first;
    LongVector fourth = first;
    int row = start;
    for (; row <= end - LONGS.length(); row += LONGS.length()) {
      LongVector vector = LongVector.fromArray(LONGS, values, row);
      LongVector rowSlots = loadInts(slots, row);
      first = first.add(vector, rowSlots.eq(firstSlot));
      second = second.add(vector, rowSlots.eq(firstSlot + 1L));
      third = third.add(vector, rowSlots.eq(firstSlot + 2L));
      fourth = fourth.add(vector, rowSlots.eq(firstSlot + 3L));
    }
    sums[firstSlot] += first.reduceLanes(ADD);
    sums[firstSlot + 1] += second.reduceLanes(ADD);
    sums[firstSlot + 2] += third.reduceLanes(ADD);
    sums[firstSlot + 3] += fourth.reduceLanes(ADD);
    ScalarKernels.addRangeToFourSlots(values, slots, firstSlot, row, end, sums);
  }

  @Override
  public boolean addSlices(
      double[] terms, int start, int end, double highRounder, double lowRounder, double[] sums) {
    DoubleVector highSums = DoubleVector.zero(DOUBLES);
    DoubleVector lowSums = highSums;
    LongVector restBits = LongVector.zero(LONGS);
    int row = start;
    for (; row <= end - DOUBLES.length(); row += DOUBLES.length()) {
      DoubleVector rest = DoubleVector.fromArray(DOUBLES, terms, row);
      DoubleVector high = rest.add(highRounder).sub(highRounder);
      rest = rest.sub(high);
      DoubleVector low = rest.add(lowRounder).sub(lowRounder);
      rest = rest.sub(low);
      rest.intoArray(terms, row);
      restBits = restBits.or(rest.reinterpretAsLongs());
      highSums = highSums.add(high);
      lowSums = lowSums.add(low);
    }
    sums[0] += highSums.reduceLanes(ADD);
    sums[1] += lowSums.reduceLanes(ADD);
    return ((restBits.reduceLanes(VectorOperators.OR) & Long.MAX_VALUE)
            | ScalarKernels.addRangeSlices(terms, row, end, highRounder, lowRounder, sums))
        != 0;
  }

  @Override
  public void shiftLeft(long[] values, long[] distances, int rowCount, long[] output) {
    int row = 0;
    for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
      LongVector.fromArray(LONGS, values, row)
          .lanewise(LSHL, LongVector.fromArray(LONGS, distances, row))
          .intoArray(output, row);
    }
    ScalarKernels.shiftLeft(values, distances, row, rowCount, output);
  }

  @Override
  public Bounds computeMagnitudeBounds(double[] values, int rowCount) {
    LongVector mins = LongVector.broadcast(LONGS, Long.MAX_VALUE);
    LongVector maxes = LongVector.zero(LONGS);
    int row = 0;
    for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
      LongVector bits =
          DoubleVector.fromArray(DOUBLES, values, row).reinterpretAsLongs().and(Long.MAX_VALUE);
      mins = mins.min(bits.blend(Long.MAX_VALUE, bits.eq(0)));
      maxes = maxes.max(bits);
    }
    return ScalarKernels.extendMagnitudeBounds(
        values, row, rowCount, mins.reduceLanes(MIN), maxes.reduceLanes(MAX));
  }

  @Override
  public void encodeDoubles(double[] values, double addend, int rowCount, long[] output) {
    int row = 0;
    for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
      DoubleVector sums = DoubleVector.fromArray(DOUBLES, values, row).add(addend);
      LongVector bits =
          DoubleVector.broadcast(DOUBLES, Double.NaN)
              .blend(sums, sums.eq(sums))
              .reinterpretAsLongs();
      bits.lanewise(VectorOperators.XOR, Long.MAX_VALUE, bits.lt(0)).intoArray(output, row);
    }
    ScalarKernels.encodeDoubles(values, addend, row, rowCount, output);
  }

  @Override
  public void computeBins(
      int[] values, int base, int bitCount, int addend, int rowCount, int[] output) {
    int linearLimit = 1 << bitCount;
    int limitBits = Float.floatToRawIntBits((float) linearLimit);
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += INTS.length()) {
      IntVector distances = IntVector.fromArray(INTS, values, row).add(base);
      IntVector magnitudes = distances.abs();
      magnitudes
          .add(magnitudes.max(linearLimit))
          .convert(VectorOperators.I2F, 0)
          .reinterpretAsInts()
          .sub(limitBits)
          .lanewise(VectorOperators.ASHR, Float.PRECISION - 1 - bitCount)
          .lanewise(VectorOperators.XOR, distances.lanewise(VectorOperators.ASHR, 31))
          .add(addend)
          .intoArray(output, row);
    }
    ScalarKernels.computeBins(values, base, bitCount, addend, row, rowCount, output);
  }

  @Override
  public void blendDoubles(
      double[] values, long[] levels, long minLevel, int rowCount, double[] output) {
    int row = 0;
    for (; row < DOUBLES.loopBound(rowCount); row += DOUBLES.length()) {
      VectorMask<Double> keepsOutput =
          LongVector.fromArray(LONGS, levels, row).lt(minLevel).cast(DOUBLES);
      DoubleVector.fromArray(DOUBLES, values, row)
          .blend(DoubleVector.fromArray(DOUBLES, output, row), keepsOutput)
          .intoArray(output, row);
    }
    ScalarKernels.blendDoubles(values, levels, minLevel, row, rowCount, output);
  }

  @Override
  public void widenInts(int[] values, long base, int rowCount, long[] output) {
    int row = 0;
    for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
      loadInts(values, row).add(base).intoArray(output, row);
    }
    ScalarKernels.widenInts(values, base, row, rowCount, output);
  }

  @Override
  public void widenFlags(boolean[] flags, int rowCount, long[] output) {
    int row = 0;
    for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
      LongVector.zero(LONGS)
          .blend(1, VectorMask.fromArray(LONGS, flags, row))
          .intoArray(output, row);
    }
    ScalarKernels.widenFlags(flags, row, rowCount, output);
  }

  @Override
  public void computeOffsets(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      long max,
      int outlierOffset,
      int rowCount,
      int[] output) {
    int row = 0;
    for (; row < INTS.loopBound(rowCount); row += LONGS.length()) {
      LongVector offsets = LongVector.fromArray(LONGS, values, row).sub(min);
      storeInts(offsets.blend(outlierOffset, offsets.compare(UGT, max - min)), output, row);
    }
    if (nulls != null) {
      replaceFlagged(output, nulls, outlierOffset, row, output);
    }
    ScalarKernels.computeOffsets(values, nulls, min, max, outlierOffset, row, rowCount, output);
  }

  @Override
  public void packField(
      long[] values,
      boolean @Nullable [] nulls,
      long min,
      int shift,
      long nullBits,
      long keptBits,
      int rowCount,
      long[] output) {
    int row = 0;
    if (nulls == null) {
      for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
        LongVector field = LongVector.fromArray(LONGS, values, row).sub(min).lanewise(LSHL, shift);
        LongVector.fromArray(LONGS, output, row).and(keptBits).or(field).intoArray(output, row);
      }
    } else {
      for (; row < LONGS.loopBound(rowCount); row += LONGS.length()) {
        LongVector field =
            LongVector.fromArray(LONGS, values, row)
                .sub(min)
                .lanewise(LSHL, shift)
                .blend(nullBits, VectorMask.fromArray(LONGS, nulls, row));
        LongVector.fromArray(LONGS, output, row).and(keptBits).or(field).intoArray(output, row);
      }
    }
    ScalarKernels.packField(values, nulls, min, shift, nullBits, keptBits, row, rowCount, output);
  }

  @Override
  public int selectRunStarts(int[] values, int rowCount, int[] selection) {
    selection[0] = 0;
    int selectedCount = 1;
    int row = 1;
    for (; row <= rowCount - INTS.length(); row += INTS.length()) {
      VectorMask<Integer> mask =
          IntVector.fromArray(INTS, values, row)
              .compare(NE, IntVector.fromArray(INTS, values, row - 1));
      LANE_INDEXES.add(row).compress(mask).intoArray(selection, selectedCount);
      selectedCount += mask.trueCount();
    }
    return ScalarKernels.selectRunStarts(values, row, rowCount, selection, selectedCount);
  }

  private static LongVector loadInts(int[] values, int row) {
    return (LongVector) IntVector.fromArray(HALF_INTS, values, row).convertShape(I2L, LONGS, 0);
  }

  private static void storeInts(LongVector values, int[] output, int row) {
    ((IntVector) values.convertShape(L2I, HALF_INTS, 0)).intoArray(output, row);
  }
}
