package dev.cohash.engine.expression;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** {@link LongKernels#selectRows} with the Vector API's compress. */
final class SimdSelection {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final IntVector LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

  private SimdSelection() {}

  static int selectRows(long[] flags, int rowCount, int[] selection) {
    int selectedCount = 0;
    int rowIndex = 0;
    for (; rowIndex < INTS.loopBound(rowCount); rowIndex += INTS.length()) {
      long bits =
          packFlags(flags, rowIndex)
              | (packFlags(flags, rowIndex + LONGS.length()) << LONGS.length());
      LANE_INDEXES
          .add(rowIndex)
          .compress(VectorMask.fromLong(INTS, bits))
          .intoArray(selection, selectedCount);
      selectedCount += Long.bitCount(bits);
    }
    for (; rowIndex < rowCount; rowIndex++) {
      selection[selectedCount] = rowIndex;
      selectedCount += (int) flags[rowIndex];
    }
    return selectedCount;
  }

  private static long packFlags(long[] flags, int start) {
    return LongVector.fromArray(LONGS, flags, start).compare(VectorOperators.NE, 0).toLong();
  }
}
