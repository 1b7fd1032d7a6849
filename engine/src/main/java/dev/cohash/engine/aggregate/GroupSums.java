package dev.cohash.engine.aggregate;

import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One 64-bit sum per group, without overflow checks. */
final class GroupSums {
  private final ExecutionLimits limits;
  private long[] sums = {};

  GroupSums(ExecutionLimits limits) {
    this.limits = limits;
  }

  /**
   * Adds {@code values}, or 1 per row if that is null. No absolute value exceeds {@code
   * maxMagnitude}. The addition may be deferred until the {@link ChunkSums} of the rows completes.
   */
  void addValues(GroupedRows rows, long @Nullable [] values, long maxMagnitude) {
    long[] output = getSums(rows.groupCount());
    int rowCount = rows.rowCount();
    if (rows.groupCount() == 1) {
      output[0] += values == null ? rowCount : Kernels.getCurrent().sumLongs(values, 0, rowCount);
    } else if (rows.sums() != null) {
      rows.sums().addSum(values, maxMagnitude, output);
    } else {
      ChunkSums.scatterValues(values, 0, rows.getGroups(), rowCount, output);
    }
  }

  /** Returns the sums by group; the caller may modify them. */
  long[] getSums(int groupCount) {
    sums = limits.growArray(sums, groupCount);
    return sums;
  }

  void clearGroups(int groupCount) {
    Arrays.fill(getSums(groupCount), 0, groupCount, 0);
  }
}
