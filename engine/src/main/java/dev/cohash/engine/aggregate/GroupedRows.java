package dev.cohash.engine.aggregate;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assigns rows to groups.
 *
 * @param groupSource supplies the group of each row
 * @param groupCount the number of groups so far
 * @param coversGroups whether every group has a row here or in the earlier input of the accumulator
 * @param sums computes the sums of these rows together, if it is not null
 */
record GroupedRows(
    Supplier<int[]> groupSource,
    int rowCount,
    int groupCount,
    boolean coversGroups,
    @Nullable ChunkSums sums) {
  GroupedRows(int[] groups, int rowCount, int groupCount, boolean coversGroups) {
    this(() -> groups, rowCount, groupCount, coversGroups, null);
  }

  int[] getGroups() {
    return groupSource.get();
  }

  /** Returns whether most rows repeat a group, so that a branch on its state is predictable. */
  boolean hasFewGroups() {
    return groupCount <= rowCount / 4;
  }
}
