package dev.cohash.common.manifest;

import java.util.Map;

/** Describes one partition at one load version. {@code tables} is keyed by table id. */
public record PartitionStatistics(Map<Integer, TableStatistics> tables) {
  public static final PartitionStatistics EMPTY = new PartitionStatistics(Map.of());

  public TableStatistics getTable(int tableId) {
    return tables.getOrDefault(tableId, TableStatistics.EMPTY);
  }
}
