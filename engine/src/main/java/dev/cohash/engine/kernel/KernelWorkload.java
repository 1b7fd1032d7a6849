package dev.cohash.engine.kernel;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Calls every kernel on seeded inputs that, over many seeds, take each of its branches. */
final class KernelWorkload {
  private static final int MAX_ROW_COUNT = 256;
  private static final double[] DOUBLE_VALUES = {
    -2.5, -0.0, 0.0, 7, Double.NEGATIVE_INFINITY, Double.NaN, Double.longBitsToDouble(-1)
  };

  private final int rowCount;
  private final long min;
  private final long max;
  private final long[] longs = new long[2 * MAX_ROW_COUNT];
  private final int[] ints;
  private final int[] indexes = new int[MAX_ROW_COUNT];
  private final boolean[] flags = new boolean[MAX_ROW_COUNT];
  private final int[] scratch = new int[MAX_ROW_COUNT];
  private final boolean[] flagOutput = new boolean[MAX_ROW_COUNT];
  private final double[] doubles;
  private final double[] doubleOutput = new double[MAX_ROW_COUNT];
  private final boolean hasNulls;
  private final long[] longTable;

  KernelWorkload(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    rowCount = 1 + random.nextInt(random.nextInt(8) == 0 ? 8 : MAX_ROW_COUNT);
    min = random.nextBoolean() ? random.nextLong() >> 1 : Long.MIN_VALUE;
    max = min + random.nextInt(8);
    hasNulls = random.nextBoolean();
    Arrays.setAll(longs, _ -> min + random.nextInt(-2, 3));
    ints = random.ints(random.nextInt(4) == 0 ? 8 << random.nextInt(3) : longs.length).toArray();
    longTable = Arrays.stream(ints).asLongStream().toArray();
    doubles =
        random
            .ints(MAX_ROW_COUNT, 0, DOUBLE_VALUES.length)
            .mapToDouble(index -> DOUBLE_VALUES[index])
            .toArray();
    int maxStep = random.nextInt(5);
    int indexBound = 1 << random.nextInt(3, 7);
    for (int row = 0; row < MAX_ROW_COUNT; row++) {
      int ascending = row == 0 ? 0 : indexes[row - 1] + random.nextInt(1 + maxStep);
      indexes[row] =
          Math.min(maxStep == 0 ? random.nextInt(indexBound) : ascending, ints.length - 1);
      flags[row] = random.nextBoolean();
    }
  }

  /** Receives the result of each kernel call. */
  interface Observer {
    void observeResult(long returnValue, int[] ints, int intCount, long[] longs, int longCount);
  }

  void runKernels(Kernels kernels, int[] intOutput, long[] longOutput, Observer observer) {
    boolean[] nulls = hasNulls ? flags : null;
    int count = kernels.selectRange(longs, min, max, rowCount, intOutput);
    observer.observeResult(count, intOutput, count, longOutput, 0);
    int intCount = Math.min(rowCount, ints.length);
    count = kernels.selectNegative(ints, intCount, intOutput);
    observer.observeResult(count, intOutput, count, longOutput, 0);
    count = kernels.selectFlags(flags, rowCount, intOutput);
    observer.observeResult(kernels.combineBits(indexes, rowCount), intOutput, count, longOutput, 0);
    System.arraycopy(ints, 0, scratch, 0, intCount);
    count = kernels.compactMatches(scratch, intCount, intOutput);
    observer.observeResult(count, intOutput, count, longOutput, 0);
    observer.observeResult(count, scratch, count, longOutput, 0);
    kernels.gatherInts(ints, indexes, rowCount, intOutput);
    kernels.gatherLongs(longTable, indexes, rowCount, longOutput);
    observer.observeResult(
        kernels.sumLongs(longs, 1, rowCount), intOutput, rowCount, longOutput, rowCount);
    Kernels.Bounds bounds = kernels.computeBounds(longs, rowCount);
    kernels.widenFlags(flags, rowCount, longOutput);
    kernels.replaceFlagged(indexes, flags, -2, rowCount, intOutput);
    observer.observeResult(bounds.min(), intOutput, rowCount, longOutput, rowCount);
    kernels.widenInts(indexes, min, rowCount, longOutput);
    kernels.computeOffsets(longs, nulls, min, max, -1, rowCount, intOutput);
    kernels.packField(longs, nulls, min, 9, 1 << 8, 0xF, rowCount, longOutput);
    observer.observeResult(bounds.max(), intOutput, rowCount, longOutput, rowCount);
    count = kernels.selectRunStarts(indexes, rowCount, intOutput);
    observer.observeResult(count, intOutput, count, longOutput, 0);
    runFlagKernels(kernels, intOutput, longOutput, observer);
    runArithmeticKernels(kernels, intOutput, longOutput, observer);
    kernels.widenFlags(flags, rowCount, longOutput);
    Arrays.setAll(doubleOutput, row -> indexes[row] - 3);
    bounds = kernels.computeMagnitudeBounds(hasNulls ? doubles : doubleOutput, rowCount);
    observer.observeResult(bounds.min(), intOutput, 0, longOutput, 0);
    observer.observeResult(bounds.max(), intOutput, 0, longOutput, 0);
    Arrays.fill(doubleOutput, 0, rowCount, 1);
    kernels.blendDoubles(doubles, longOutput, 1, rowCount, doubleOutput);
    kernels.encodeDoubles(doubleOutput, hasNulls ? 0.0 : -0.0, rowCount, longOutput);
    observer.observeResult(0, intOutput, 0, longOutput, rowCount);
  }

  private void runArithmeticKernels(
      Kernels kernels, int[] intOutput, long[] longOutput, Observer observer) {
    int intCount = Math.min(rowCount, ints.length);
    Kernels.Bounds bounds = kernels.computeIntBounds(ints, intCount);
    kernels.shiftLeft(longs, longTable, intCount, longOutput);
    observer.observeResult(bounds.min(), intOutput, 0, longOutput, intCount);
    kernels.computePrefixSums(longs, max, rowCount, longOutput);
    Arrays.setAll(scratch, row -> indexes[row] + Math.min(row, MAX_ROW_COUNT / 2));
    observer.observeResult(
        kernels.isAscending(scratch, rowCount) ? 1 : 0, intOutput, 0, longOutput, rowCount);
    kernels.computeBins(indexes, -20, rowCount % 6, 1, rowCount, intOutput);
    observer.observeResult(0, intOutput, rowCount, longOutput, 0);
    int start = rowCount / 8;
    int firstSlot = rowCount % 5;
    Arrays.fill(longOutput, 0, Byte.SIZE, 1);
    kernels.addToFourSlots(longs, indexes, firstSlot, start, rowCount, longOutput);
    observer.observeResult(bounds.max(), intOutput, 0, longOutput, Byte.SIZE);
    // Only the inexact quotients leave a rest.
    Arrays.setAll(doubleOutput, row -> (indexes[row] - 9) / (hasNulls ? 3.0 : 4.0));
    double[] sums = {1, 0};
    boolean hasRests = kernels.addSlices(doubleOutput, start, rowCount, 0x1.8p52, 0x1.8p32, sums);
    kernels.encodeDoubles(doubleOutput, 0, rowCount, longOutput);
    observer.observeResult(hasRests ? 1 : 0, intOutput, 0, longOutput, rowCount);
    kernels.encodeDoubles(sums, 0, sums.length, longOutput);
    observer.observeResult(0, intOutput, 0, longOutput, sums.length);
  }

  private void runFlagKernels(
      Kernels kernels, int[] intOutput, long[] longOutput, Observer observer) {
    int count = kernels.flagLongs(longs, hasNulls ? flags : null, min, max, rowCount, flagOutput);
    observer.observeResult(
        count, intOutput, kernels.selectFlags(flagOutput, rowCount, intOutput), longOutput, 0);
    count = kernels.flagInts(indexes, 3, 40, rowCount, flagOutput);
    kernels.expandFlags(flags, rowCount, flagOutput);
    observer.observeResult(
        count, intOutput, kernels.selectFlags(flagOutput, rowCount, intOutput), longOutput, 0);
    Arrays.setAll(scratch, row -> indexes[row] * (Integer.SIZE - 1));
    count = kernels.flagSetBits(ints, scratch, rowCount, flagOutput, intOutput);
    observer.observeResult(count, scratch, count, longOutput, 0);
    observer.observeResult(
        0, intOutput, kernels.selectFlags(flagOutput, rowCount, intOutput), longOutput, 0);
    count = kernels.compactInts(indexes, flags, rowCount, intOutput);
    kernels.compactLongs(longs, flags, rowCount, longOutput);
    observer.observeResult(count, intOutput, count, longOutput, count);
    kernels.compactBooleans(flagOutput, flags, rowCount, flagOutput);
    kernels.compactDoubles(doubles, flags, rowCount, doubleOutput);
    for (int row = 0; row < count; row++) {
      longOutput[row] = Double.doubleToRawLongBits(doubleOutput[row]);
    }
    observer.observeResult(
        0, intOutput, kernels.selectFlags(flagOutput, count, intOutput), longOutput, count);
    int intCount = Math.min(rowCount, ints.length);
    System.arraycopy(ints, 0, scratch, 0, intCount);
    count = kernels.flagMatches(scratch, intCount, flagOutput);
    observer.observeResult(count, scratch, count, longOutput, 0);
    observer.observeResult(
        0, intOutput, kernels.selectFlags(flagOutput, intCount, intOutput), longOutput, 0);
  }
}
