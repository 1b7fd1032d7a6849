package dev.cohash.common.manifest;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Describes one table in one partition. A <em>family</em> is the rows that one hash placed there:
 * those under a regular root key, those that a split key had before its split, or those of one
 * later child of a split key.
 *
 * @param maxFamilyRowCount an upper bound of the row count of one family
 * @param columns by column index; columns added later, which hold only NULL, may be absent
 * @param removedRowCount the rows that were added and removed again, whose rounding errors the sums
 *     keep
 */
public record TableStatistics(
    long rowCount,
    long maxFamilyRowCount,
    List<ColumnStatistics> columns,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long removedRowCount) {
  public static final TableStatistics EMPTY = new TableStatistics(0, 0, List.of());

  /** Covers millions of additions of doubles, relative to the largest possible partial sum. */
  public static final double SUM_ROUNDING_ERROR = 1e-9;

  public TableStatistics(long rowCount, long maxFamilyRowCount, List<ColumnStatistics> columns) {
    this(rowCount, maxFamilyRowCount, columns, 0);
  }

  public ColumnStatistics getColumn(int columnIndex) {
    return columnIndex < columns.size()
        ? columns.get(columnIndex)
        : new ColumnStatistics(rowCount, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0, 0);
  }

  /**
   * Returns an upper bound of the rounding error of a column's sum. A huge value absorbs the small
   * ones, and its removal does not restore them, so the error is not relative to the sum. It is
   * relative to the column's bounds, which still contain every removed value, and to the number of
   * rows that were ever added.
   */
  public double getSumError(int columnIndex) {
    ColumnStatistics column = getColumn(columnIndex);
    if (!Double.isFinite(column.sum())) {
      return Double.POSITIVE_INFINITY;
    }
    double magnitude = Math.max(0, Math.max(-column.min(), column.max()));
    double addedCount = Math.max(1, (double) rowCount + (double) removedRowCount);
    return Math.max(SUM_ROUNDING_ERROR, addedCount * Math.ulp(1.0)) * addedCount * magnitude;
  }

  /** See {@link PartitionStatistics#merge}. One family may be the largest on both sides. */
  public TableStatistics merge(TableStatistics change) {
    return new TableStatistics(
        rowCount + change.rowCount,
        maxFamilyRowCount + change.maxFamilyRowCount,
        IntStream.range(0, Math.max(columns.size(), change.columns.size()))
            .mapToObj(index -> getColumn(index).merge(change.getColumn(index)))
            .toList(),
        removedRowCount
            + change.removedRowCount
            + (Math.abs(rowCount)
                    + Math.abs(change.rowCount)
                    - Math.abs(rowCount + change.rowCount))
                / 2);
  }
}
