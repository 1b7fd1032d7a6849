package dev.cohash.common.catalog;

import com.google.common.collect.ImmutableSortedMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What a node must know of the catalog to assign stored rows to buckets. */
public record DistributionKeys(
    int partitionCount, Map<Integer, List<Integer>> columnIndexesByTableId) {
  public static final DistributionKeys NONE = new DistributionKeys(1, Map.of());

  /** Returns the keys of the hashed tables of {@code catalog}. */
  public static DistributionKeys fromCatalog(Catalog catalog) {
    Map<Integer, List<Integer>> keys = new TreeMap<>();
    for (Table table : catalog.tables()) {
      if (table.distribution() instanceof Distribution.Hashed(List<Integer> columnIndexes)) {
        keys.put(table.id(), columnIndexes);
      }
    }
    return new DistributionKeys(catalog.partitionCount(), ImmutableSortedMap.copyOf(keys));
  }
}
