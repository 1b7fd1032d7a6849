package dev.cohash.common.manifest;

import java.util.List;

/**
 * Describes one table in one partition.
 *
 * @param maxFamilyRowCount an upper bound of the row count under one root key
 * @param columns by column index; columns added later, which hold only NULL, may be absent
 */
public record TableStatistics(
    long rowCount, long maxFamilyRowCount, List<ColumnStatistics> columns) {
  public static final TableStatistics EMPTY = new TableStatistics(0, 0, List.of());

  public ColumnStatistics getColumn(int columnIndex) {
    return columnIndex < columns.size()
        ? columns.get(columnIndex)
        : new ColumnStatistics(rowCount, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0, 0);
  }
}
