package dev.cohash.rpc.replication;

import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.TableStatistics;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The family statistics of one table in one partition, or a difference of two such.
 *
 * @param absoluteSums by column index
 * @param sums the sums of all rows, by column index; null in a difference that verifies none, and
 *     before format version 3
 * @param isDeficit whether a difference raises and verifies the bounds, instead of lowering them
 */
public record FamilyBounds(
    int partitionIndex,
    int tableId,
    long rowCount,
    double[] absoluteSums,
    double @Nullable [] sums,
    Boolean isDeficit) {
  /** Format versions before 5 lack {@code isDeficit}. */
  public FamilyBounds {
    isDeficit = Objects.requireNonNullElse(isDeficit, false);
  }

  public FamilyBounds(
      int partitionIndex,
      int tableId,
      long rowCount,
      double[] absoluteSums,
      double @Nullable [] sums) {
    this(partitionIndex, tableId, rowCount, absoluteSums, sums, false);
  }

  public static FamilyBounds createDeficit(
      int partitionIndex, int tableId, long rowCount, double[] absoluteSums) {
    return new FamilyBounds(partitionIndex, tableId, rowCount, absoluteSums, null, true);
  }

  public static FamilyBounds extractBounds(int partitionIndex, int tableId, TableStatistics table) {
    return new FamilyBounds(
        partitionIndex,
        tableId,
        table.maxFamilyRowCount(),
        table.columns().stream().mapToDouble(ColumnStatistics::maxFamilyAbsoluteSum).toArray(),
        table.columns().stream().mapToDouble(ColumnStatistics::sum).toArray());
  }
}
