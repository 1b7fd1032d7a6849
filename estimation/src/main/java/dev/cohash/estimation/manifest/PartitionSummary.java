package dev.cohash.estimation.manifest;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import java.util.function.IntFunction;

/** The statistics of each table in some set of partitions. */
public interface PartitionSummary {
  /** Returns the row count of a table, or an upper bound of that under one root key. */
  long getRowCount(int tableId, Extent extent);

  ColumnStatistics getColumn(int tableId, int columnIndex);

  /**
   * Returns an upper bound of the error of a column's sum; see {@link TableStatistics#getSumError}.
   */
  double getSumError(int tableId, int columnIndex);

  /** Returns the summary of one partition, given its statistics by table id. */
  static PartitionSummary describePartition(IntFunction<TableStatistics> tables) {
    return new PartitionSummary() {
      @Override
      public long getRowCount(int tableId, Extent extent) {
        TableStatistics table = tables.apply(tableId);
        return extent == Extent.TOTAL ? table.rowCount() : table.maxFamilyRowCount();
      }

      @Override
      public ColumnStatistics getColumn(int tableId, int columnIndex) {
        return tables.apply(tableId).getColumn(columnIndex);
      }

      @Override
      public double getSumError(int tableId, int columnIndex) {
        return tables.apply(tableId).getSumError(columnIndex);
      }
    };
  }
}
