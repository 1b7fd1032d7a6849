package dev.cohash.common.manifest;

/**
 * Describes one column of one table in one partition. Numbers are in SQL units, booleans are 0 and
 * 1, and temporal values are in their long encoding. Text columns have infinite bounds and no sums.
 *
 * @param nullCount negative if unknown, which no stored count is; see {@link PublicStatistics}
 * @param min a lower bound of the non-NULL values; positive infinity if there is none
 * @param max an upper bound of the non-NULL values; negative infinity if there is none
 * @param maxFamilyAbsoluteSum an upper bound of the sum of absolute values in one family
 */
public record ColumnStatistics(
    long nullCount, double min, double max, double sum, double maxFamilyAbsoluteSum) {
  static final long UNKNOWN_NULL_COUNT = -1;

  static ColumnStatistics describeNulls(long rowCount) {
    return new ColumnStatistics(rowCount, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0, 0);
  }

  /** See {@link PartitionStatistics#merge}. */
  public ColumnStatistics merge(ColumnStatistics change) {
    return new ColumnStatistics(
        nullCount + change.nullCount,
        Math.min(min, change.min),
        Math.max(max, change.max),
        sum + change.sum,
        maxFamilyAbsoluteSum + change.maxFamilyAbsoluteSum);
  }
}
