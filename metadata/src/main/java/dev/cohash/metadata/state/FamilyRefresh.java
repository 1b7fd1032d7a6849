package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.manifest.UnverifiedFamilies;
import dev.cohash.rpc.replication.FamilyBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Tracks how far the manifest's family bounds have drifted. A commit adds the batch's largest
 * family to the bound, because the same family may have been the largest before; after many batches
 * that is far too high. A replica can measure the true value, and since commits only add to a
 * bound, the excess at one version may be subtracted at any later one. The same scan finds the
 * error of sums that are not {@link TableStatistics#hasVerifiedSums verified}, and the deficit of
 * {@link UnverifiedFamilies}, which may likewise be added later.
 *
 * @param version the number of refreshes; an excess is valid only until the next
 * @param measuredSizes by partition index, {@link #computeSize} as of its last refresh
 */
public record FamilyRefresh(long version, Map<Integer, Long> measuredSizes) {
  static final FamilyRefresh NONE = new FamilyRefresh(0, Map.of());

  /** Growth by a constant factor keeps the cost of scanning proportional to that of loading. */
  private static final double MAX_GROWTH_FACTOR = 1.25;

  /** Intervals may widen by as much as the bounds grow, which a bulk load does many times over. */
  private static final double OVERDUE_GROWTH_FACTOR = 4;

  /**
   * Format version 1 lacks {@code measuredSizes}. It took a split key for one family, so all are
   * due.
   */
  public FamilyRefresh {
    measuredSizes = Objects.requireNonNullElse(measuredSizes, Map.of());
  }

  public boolean isRefreshOverdue(int partitionIndex, PartitionEntry entry) {
    return hasUnverifiedSums(entry)
        || computeSize(entry)
            > OVERDUE_GROWTH_FACTOR * measuredSizes.getOrDefault(partitionIndex, 0L);
  }

  public boolean isRefreshDue(int partitionIndex, PartitionEntry entry) {
    return hasUnverifiedSums(entry)
        || computeSize(entry) > MAX_GROWTH_FACTOR * measuredSizes.getOrDefault(partitionIndex, 0L);
  }

  private static boolean hasUnverifiedSums(PartitionEntry entry) {
    return !entry.statistics().tables().values().stream()
        .allMatch(TableStatistics::hasVerifiedSums);
  }

  /** Returns the sum of the row bounds of the tables of a partition. */
  public static long computeSize(PartitionEntry entry) {
    return entry.statistics().tables().values().stream()
        .mapToLong(TableStatistics::maxFamilyRowCount)
        .sum();
  }

  /** Returns by how much {@code table} exceeds what a replica measured at the same content id. */
  public static FamilyBounds computeExcess(TableStatistics table, FamilyBounds measured) {
    double[] excessSums =
        new double[Math.min(table.columns().size(), measured.absoluteSums().length)];
    for (int index = 0; index < excessSums.length; index++) {
      double excess =
          table.getColumn(index).maxFamilyAbsoluteSum() - measured.absoluteSums()[index];
      excessSums[index] = Double.isFinite(excess) && excess > 0 ? excess : 0;
    }
    return new FamilyBounds(
        measured.partitionIndex(),
        measured.tableId(),
        Math.max(0, table.maxFamilyRowCount() - measured.rowCount()),
        excessSums,
        null);
  }

  /** Returns by how much {@code table} is below what a replica measured at the same content id. */
  public static FamilyBounds computeDeficit(TableStatistics table, FamilyBounds measured) {
    double[] sums = new double[Math.min(table.columns().size(), measured.absoluteSums().length)];
    Arrays.setAll(
        sums,
        index -> measured.absoluteSums()[index] - table.getColumn(index).maxFamilyAbsoluteSum());
    return FamilyBounds.createDeficit(
        measured.partitionIndex(),
        measured.tableId(),
        Math.max(0, measured.rowCount() - table.maxFamilyRowCount()),
        Arrays.stream(sums).map(sum -> sum > 0 ? sum : 0).toArray());
  }

  /**
   * Returns an excess that only verifies the sums of {@code table}. {@code measuredSums} are those
   * of a replica at the same content id, which lacks the columns that hold no value.
   */
  public static FamilyBounds computeSumErrors(
      int partitionIndex, int tableId, TableStatistics table, double[] measuredSums) {
    double[] errors = Arrays.copyOf(measuredSums, table.columns().size());
    Arrays.setAll(errors, index -> table.getColumn(index).sum() - errors[index]);
    return new FamilyBounds(partitionIndex, tableId, 0, new double[0], errors);
  }

  /** A replica sees a root row as a family, which is right only if the root key is unique. */
  public static Set<Integer> findMeasurableTables(Catalog catalog) {
    Set<Integer> tableIds = new HashSet<>();
    for (Table table : catalog.tables()) {
      Table root = catalog.getRootTable(table);
      if (root.distribution() instanceof Distribution.Hashed(List<Integer> columnIndexes)
          && !root.primaryKey().isEmpty()
          && columnIndexes.containsAll(root.primaryKey())) {
        tableIds.add(table.id());
      }
    }
    return tableIds;
  }

  static PartitionEntry subtractExcess(PartitionEntry entry, FamilyBounds excess) {

    Map<Integer, TableStatistics> tables = new TreeMap<>(entry.statistics().tables());
    tables.computeIfPresent(
        excess.tableId(),
        (_, table) ->
            excess.isDeficit()
                ? table.raiseFamilyBounds(excess.rowCount(), excess.absoluteSums())
                : subtractExcess(table, excess));
    return new PartitionEntry(
        entry.contentId(), new PartitionStatistics(ImmutableMap.copyOf(tables)));
  }

  private static TableStatistics subtractExcess(TableStatistics table, FamilyBounds excess) {
    List<ColumnStatistics> columns = new ArrayList<>(table.columns());
    for (int index = 0; index < excess.absoluteSums().length; index++) {
      ColumnStatistics column = columns.get(index);
      double bound = column.maxFamilyAbsoluteSum();
      if (excess.absoluteSums()[index] > 0) {
        // The margin covers the rounding of both subtractions.
        double reducedBound = bound - excess.absoluteSums()[index] + 2 * Math.ulp(bound);
        columns.set(
            index,
            new ColumnStatistics(
                column.nullCount(),
                column.min(),
                column.max(),
                column.sum(),
                Math.min(bound, reducedBound)));
      }
    }
    TableStatistics reduced =
        new TableStatistics(
            table.rowCount(),
            table.maxFamilyRowCount() - excess.rowCount(),
            List.copyOf(columns),
            table.removedRowCount(),
            table.hasVerifiedSums(),
            table.hasVerifiedFamilies());
    return excess.sums() == null ? reduced : reduced.verifySums(excess.sums());
  }
}
