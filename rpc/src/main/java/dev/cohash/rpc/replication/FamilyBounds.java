package dev.cohash.rpc.replication;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import org.jspecify.annotations.Nullable;

/**
 * The family statistics of one table in one partition, or a difference of two such.
 *
 * @param absoluteSums by column index
 * @param sums the sums of all rows, by column index; null in a difference that verifies none, and
 *     before format version 3
 */
public record FamilyBounds(
    int partitionIndex,
    int tableId,
    long rowCount,
    double[] absoluteSums,
    double @Nullable [] sums) {
  public static FamilyBounds extractBounds(int partitionIndex, int tableId, TableStatistics table) {
    return new FamilyBounds(
        partitionIndex,
        tableId,
        table.maxFamilyRowCount(),
        table.columns().stream().mapToDouble(ColumnStatistics::maxFamilyAbsoluteSum).toArray(),
        table.columns().stream().mapToDouble(ColumnStatistics::sum).toArray());
  }
}
