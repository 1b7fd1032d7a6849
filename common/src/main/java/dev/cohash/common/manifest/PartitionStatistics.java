package dev.cohash.common.manifest;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Describes one partition at one load version. {@code tables} is keyed by table id. */
public record PartitionStatistics(Map<Integer, TableStatistics> tables) {
  public static final PartitionStatistics EMPTY = new PartitionStatistics(Map.of());

  public TableStatistics getTable(int tableId) {
    return tables.getOrDefault(tableId, TableStatistics.EMPTY);
  }

  /**
   * Returns the statistics after {@code change}: the statistics of added rows, or, with negative
   * counts and sums, of removed rows. Counts and sums stay exact, and bounds stay valid.
   */
  public PartitionStatistics merge(PartitionStatistics change) {
    Map<Integer, TableStatistics> merged = new TreeMap<>(tables);
    change.tables.forEach((tableId, table) -> merged.merge(tableId, table, TableStatistics::merge));
    return new PartitionStatistics(ImmutableMap.copyOf(merged));
  }

  public PartitionStatistics retainTables(Set<Integer> tableIds) {
    return new PartitionStatistics(
        ImmutableMap.copyOf(Maps.filterKeys(tables, tableIds::contains)));
  }

  /** See {@link TableStatistics#hasVerifiedSums}. */
  public PartitionStatistics markSumsUnverified() {
    return new PartitionStatistics(
        ImmutableMap.copyOf(Maps.transformValues(tables, TableStatistics::markSumsUnverified)));
  }

  /** See {@link TableStatistics#hasVerifiedFamilies}. */
  public PartitionStatistics markFamiliesUnverified() {
    return new PartitionStatistics(
        ImmutableMap.copyOf(Maps.transformValues(tables, TableStatistics::markFamiliesUnverified)));
  }

  /** Returns the row count of all tables together. */
  public long countRows() {
    return tables.values().stream().mapToLong(TableStatistics::rowCount).sum();
  }
}
