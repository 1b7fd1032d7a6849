package dev.cohash.engine.aggregate;

import dev.cohash.engine.column.ExecutionLimits;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the groups without a non-NULL input, at no cost per row until such a group is possible.
 */
final class EmptyGroups {
  /** After this many rows a flag changes so rarely that a branch is predictable. */
  private static final int MIN_ROWS_PER_STABLE_GROUP = 4;

  private final ExecutionLimits limits;
  private boolean[] isEmpty = {};
  private boolean usesFlags;

  /** Groups from this one on are empty. Earlier ones are not, unless their flag says so. */
  private int knownGroupCount;

  /** No earlier group is empty. */
  private int firstEmptyGroup;

  private long seenRowCount;

  EmptyGroups(ExecutionLimits limits) {
    this.limits = limits;
  }

  void clearGroups() {
    usesFlags = false;
    knownGroupCount = 0;
    firstEmptyGroup = 0;
    seenRowCount = 0;
  }

  void markRows(GroupedRows rows, boolean @Nullable [] nulls) {
    if (!usesFlags
        && (knownGroupCount == rows.groupCount() || (nulls == null && rows.coversGroups()))) {
      knownGroupCount = rows.groupCount();
      return;
    }
    boolean[] flags = extendFlags(rows.groupCount());
    int[] groups = rows.getGroups();
    int rowCount = rows.rowCount();
    seenRowCount += rowCount;
    if (seenRowCount >= (long) rows.groupCount() * MIN_ROWS_PER_STABLE_GROUP) {
      markStableGroups(rows, nulls, flags);
    } else if (nulls == null) {
      for (int row = 0; row < rowCount; row++) {
        flags[groups[row]] = false;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        flags[groups[row]] &= nulls[row];
      }
    }
  }

  /** Records that {@code rows} contribute no value. */
  void skipRows(GroupedRows rows) {
    extendFlags(rows.groupCount());
  }

  /** Returns the NULL flags of the results. */
  boolean @Nullable [] getNulls(int groupCount) {
    return !usesFlags && knownGroupCount == groupCount ? null : extendFlags(groupCount);
  }

  private void markStableGroups(GroupedRows rows, boolean @Nullable [] nulls, boolean[] flags) {
    int[] groups = rows.getGroups();
    for (int row = 0, rowCount = rows.rowCount(); row < rowCount; row++) {
      // One branch, because either flag alone may be unpredictable.
      int isNull = nulls == null ? 0 : nulls[row] ? 1 : 0;
      if ((flags[groups[row]] ? 1 : 0) > isNull) {
        flags[groups[row]] = false;
      }
    }
    while (firstEmptyGroup < rows.groupCount() && !flags[firstEmptyGroup]) {
      firstEmptyGroup++;
    }
    usesFlags = firstEmptyGroup < rows.groupCount();
  }

  private boolean[] extendFlags(int groupCount) {
    isEmpty = limits.growArray(isEmpty, groupCount);
    if (!usesFlags) {
      Arrays.fill(isEmpty, 0, knownGroupCount, false);
      usesFlags = true;
    }
    Arrays.fill(isEmpty, knownGroupCount, groupCount, true);
    knownGroupCount = groupCount;
    return isEmpty;
  }
}
