package dev.cohash.engine.decimal;

import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Selects the rows of a batch that are not NULL, without a branch per row. */
final class NonNullRows {
  private boolean[] flags = {};
  private int[] rows = {};

  /** Selects the rows that neither array flags, and returns their count. */
  int selectRows(boolean @Nullable [] nulls, boolean @Nullable [] otherNulls, int rowCount) {
    if (rows.length < rowCount) {
      flags = new boolean[rowCount];
      rows = new int[rowCount];
    }
    Arrays.fill(flags, 0, rowCount, true);
    clearFlags(nulls, rowCount, flags);
    clearFlags(otherNulls, rowCount, flags);
    return Kernels.getCurrent().selectFlags(flags, rowCount, rows);
  }

  int[] getRows() {
    return rows;
  }

  private static void clearFlags(boolean @Nullable [] nulls, int rowCount, boolean[] flags) {
    if (nulls != null) {
      for (int row = 0; row < rowCount; row++) {
        flags[row] &= nulls[row] ^ true;
      }
    }
  }
}
