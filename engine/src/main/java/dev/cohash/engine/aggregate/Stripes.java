package dev.cohash.engine.aggregate;

import dev.cohash.engine.column.Chunks;
import java.util.stream.IntStream;

/**
 * Gives each group several sums that rows use in turn, so that an addition does not wait for the
 * store of the previous one.
 */
final class Stripes {
  private static final int[] ROWS = IntStream.range(0, Chunks.CHUNK_SIZE).toArray();

  private int[] slots = {};

  /** Returns {@code group * stripeCount + stripe} for each row. The count is a power of two. */
  int[] assignSlots(int[] groups, int stripeCount, int rowCount) {
    int[] output = slots.length == 0 ? new int[Chunks.CHUNK_SIZE] : slots;
    slots = output;
    for (int row = 0; row < rowCount; row++) {
      output[row] = groups[row] * stripeCount + (ROWS[row] & (stripeCount - 1));
    }
    return output;
  }
}
