package dev.cohash.engine.aggregate;

import org.jspecify.annotations.Nullable;

/**
 * Assigns rows to groups.
 *
 * @param groups the group of each row
 * @param groupCount the number of groups so far
 * @param coversGroups whether every group has a row here or in the earlier input of the accumulator
 * @param stripes the result of {@link GroupSums#assignStripes}, if it is worthwhile
 */
record GroupedRows(
    int[] groups, int rowCount, int groupCount, boolean coversGroups, int @Nullable [] stripes) {
  GroupedRows(int[] groups, int rowCount, int groupCount, boolean coversGroups) {
    this(groups, rowCount, groupCount, coversGroups, null);
  }

  /** Returns these rows, with stripes in {@code buffer} if they have few groups. */
  GroupedRows addStripes(int[] buffer) {
    if (!GroupSums.prefersStripes(rowCount, groupCount)) {
      return this;
    }
    GroupSums.assignStripes(groups, rowCount, buffer);
    return new GroupedRows(groups, rowCount, groupCount, coversGroups, buffer);
  }

  /** Returns whether most rows repeat a group, so that a branch on its state is predictable. */
  boolean hasFewGroups() {
    return groupCount <= rowCount / 4;
  }
}
