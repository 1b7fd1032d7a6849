package dev.cohash.rpc.replication;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;

/**
 * The family statistics of one table in one partition, or a difference of two such.
 *
 * @param absoluteSums by column index
 */
public record FamilyBounds(int partitionIndex, int tableId, long rowCount, double[] absoluteSums) {
  public static FamilyBounds extractBounds(int partitionIndex, int tableId, TableStatistics table) {
    return new FamilyBounds(
        partitionIndex,
        tableId,
        table.maxFamilyRowCount(),
        table.columns().stream().mapToDouble(ColumnStatistics::maxFamilyAbsoluteSum).toArray());
  }
}
