package dev.cohash.common.manifest;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Removes the values of deleted rows and dropped columns from recorded statistics. */
public final class PurgedStatistics {
  /** A rounded bound exceeds the original by at most an eighth. */
  private static final int RETAINED_FRACTION_BITS = 3;

  private PurgedStatistics() {}

  /**
   * Returns {@code recorded} with the bounds and sums of {@code live}, which describes the same
   * rows and no removed value. A table that shows no removed value is unchanged.
   */
  public static PartitionStatistics purgeStatistics(
      PartitionStatistics recorded, PartitionStatistics live) {
    return mapTables(recorded, (tableId, table) -> purgeTable(table, live.getTable(tableId)));
  }

  /** Returns the statistics of the same rows with NULL in {@code columnIndexesByTableId}. */
  public static PartitionStatistics eraseColumns(
      PartitionStatistics statistics, Map<Integer, Set<Integer>> columnIndexesByTableId) {
    return mapTables(
        statistics,
        (tableId, table) ->
            eraseColumns(table, columnIndexesByTableId.getOrDefault(tableId, Set.of())));
  }

  private static TableStatistics eraseColumns(TableStatistics table, Set<Integer> columnIndexes) {
    return new TableStatistics(
        table.rowCount(),
        table.maxFamilyRowCount(),
        mapColumns(
            table,
            index ->
                columnIndexes.contains(index)
                    ? ColumnStatistics.describeNulls(table.rowCount())
                    : table.getColumn(index)),
        table.removedRowCount(),
        table.hasVerifiedSums(),
        table.hasVerifiedFamilies());
  }

  /**
   * Like {@link #purgeStatistics} for one table.
   *
   * @param hasMeasuredFamilies whether the family bounds of {@code live} are valid too
   */
  public static TableStatistics purgeTable(
      TableStatistics recorded, TableStatistics live, boolean hasMeasuredFamilies) {
    return hasMeasuredFamilies
        ? new TableStatistics(
            live.rowCount(),
            live.maxFamilyRowCount(),
            mapColumns(recorded, live::getColumn),
            live.removedRowCount(),
            live.hasVerifiedSums(),
            live.hasVerifiedFamilies())
        : purgeTable(recorded, live);
  }

  /** Returns statistics of the same rows that show only their counts. */
  static TableStatistics eraseBounds(TableStatistics table) {
    return new TableStatistics(
        table.rowCount(),
        table.maxFamilyRowCount(),
        mapColumns(table, index -> eraseBounds(table.getColumn(index), table.rowCount())),
        table.removedRowCount(),
        false,
        table.hasVerifiedFamilies());
  }

  private static ColumnStatistics eraseBounds(ColumnStatistics column, long rowCount) {
    if (column.nullCount() == rowCount) {
      return ColumnStatistics.describeNulls(rowCount);
    }
    boolean isText = Double.isInfinite(column.min()) && column.maxFamilyAbsoluteSum() == 0;
    return new ColumnStatistics(
        column.nullCount(),
        Double.NEGATIVE_INFINITY,
        Double.POSITIVE_INFINITY,
        Double.isNaN(column.sum()) ? Double.NaN : 0,
        isText ? 0 : Double.POSITIVE_INFINITY);
  }

  /** Returns the least number of four significant bits that is at least {@code bound}. */
  private static double roundBoundUp(double bound) {
    int exponent = Math.getExponent(bound) - RETAINED_FRACTION_BITS;
    return Math.scalb(Math.ceil(Math.scalb(bound, -exponent)), exponent);
  }

  private static TableStatistics purgeTable(TableStatistics recorded, TableStatistics live) {
    checkState(
        recorded.rowCount() == live.rowCount(),
        "a replica has %s rows of a table, but its statistics record %s",
        live.rowCount(),
        recorded.rowCount());
    if (!showsRemovedValues(recorded, live)) {
      return recorded;
    }
    return new TableStatistics(
        recorded.rowCount(),
        recorded.maxFamilyRowCount(),
        mapColumns(recorded, index -> purgeColumn(recorded, index, live.getColumn(index))),
        live.removedRowCount(),
        live.hasVerifiedSums(),
        recorded.hasVerifiedFamilies());
  }

  /** Formats 1 and 2 did not count their removed rows. */
  private static boolean showsRemovedValues(TableStatistics recorded, TableStatistics live) {
    for (int index = 0; index < recorded.columns().size(); index++) {
      ColumnStatistics recordedColumn = recorded.getColumn(index);
      ColumnStatistics liveColumn = live.getColumn(index);
      if (recordedColumn.min() != liveColumn.min()
          || recordedColumn.max() != liveColumn.max()
          || Math.abs(recordedColumn.sum() - liveColumn.sum()) > live.getSumError(index) / 2) {
        return true;
      }
    }
    return recorded.removedRowCount() > 0;
  }

  /**
   * A replica cannot measure the families of every table, so the recorded bound stays, but rounded:
   * it may equal a removed value.
   */
  private static ColumnStatistics purgeColumn(
      TableStatistics recorded, int columnIndex, ColumnStatistics live) {
    double magnitude = Math.max(0, Math.max(-live.min(), live.max()));
    double familyBound =
        Math.min(
            roundBoundUp(recorded.getColumn(columnIndex).maxFamilyAbsoluteSum()),
            magnitude * (double) Math.max(1, recorded.maxFamilyRowCount()));
    return new ColumnStatistics(live.nullCount(), live.min(), live.max(), live.sum(), familyBound);
  }

  private static PartitionStatistics mapTables(
      PartitionStatistics statistics,
      BiFunction<Integer, TableStatistics, TableStatistics> mapper) {
    Map<Integer, TableStatistics> tables = new TreeMap<>(statistics.tables());
    tables.replaceAll(mapper);
    return new PartitionStatistics(ImmutableMap.copyOf(tables));
  }

  private static List<ColumnStatistics> mapColumns(
      TableStatistics table, IntFunction<ColumnStatistics> mapper) {
    return IntStream.range(0, table.columns().size()).mapToObj(mapper).toList();
  }
}
