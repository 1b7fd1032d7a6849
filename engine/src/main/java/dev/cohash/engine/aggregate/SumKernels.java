package dev.cohash.engine.aggregate;

/** Adds values to the sums of their groups, without overflow checks. */
final class SumKernels {
  private SumKernels() {}

  static void addLongs(GroupedRows rows, long[] values, long[] sums) {
    int[] groups = rows.groups();
    int rowCount = rows.rowCount();
    if (rows.groupCount() == 1) {
      long sum = 0;
      for (int row = 0; row < rowCount; row++) {
        sum += values[row];
      }
      sums[0] += sum;
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      sums[groups[row]] += values[row];
    }
  }

  static void addNullableLongs(GroupedRows rows, long[] values, boolean[] nulls, long[] sums) {
    int[] groups = rows.groups();
    int rowCount = rows.rowCount();
    for (int row = 0; row < rowCount; row++) {
      sums[groups[row]] += values[row] & ((nulls[row] ? 1L : 0L) - 1);
    }
  }

  static void addDoubles(GroupedRows rows, double[] values, double[] sums) {
    int[] groups = rows.groups();
    int rowCount = rows.rowCount();
    if (rows.groupCount() == 1) {
      double sum = 0;
      for (int row = 0; row < rowCount; row++) {
        sum += values[row];
      }
      sums[0] += sum;
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      sums[groups[row]] += values[row];
    }
  }

  static void addNullableDoubles(
      GroupedRows rows, double[] values, boolean[] nulls, double[] sums) {
    int[] groups = rows.groups();
    int rowCount = rows.rowCount();
    for (int row = 0; row < rowCount; row++) {
      sums[groups[row]] += nulls[row] ? 0 : values[row];
    }
  }
}
