package dev.cohash.common.manifest;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Describes one table in one partition. A <em>family</em> is the rows that one hash placed there:
 * those under a regular root key, those that a split key had before its split, or those of one
 * later child of a split key.
 *
 * @param maxFamilyRowCount an upper bound of the row count of one family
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

  /** See {@link PartitionStatistics#merge}. One family may be the largest on both sides. */
  public TableStatistics merge(TableStatistics change) {
    return new TableStatistics(
        rowCount + change.rowCount,
        maxFamilyRowCount + change.maxFamilyRowCount,
        IntStream.range(0, Math.max(columns.size(), change.columns.size()))
            .mapToObj(index -> getColumn(index).merge(change.getColumn(index)))
            .toList());
  }
}
