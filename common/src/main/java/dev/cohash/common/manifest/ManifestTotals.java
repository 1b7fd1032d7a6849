package dev.cohash.common.manifest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.cohash.common.catalog.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Table statistics over all partitions of one manifest. */
public final class ManifestTotals {
  // Weak keys compare by identity, so a lookup does not hash thousands of partitions.
  private static final LoadingCache<Manifest, ManifestTotals> CACHE =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ManifestTotals::new));

  private final Map<Integer, Long> rowCounts = new HashMap<>();
  private final Map<Integer, BitSet> columnsWithoutNull = new HashMap<>();

  private ManifestTotals(Manifest manifest) {
    List<PartitionEntry> entries = new ArrayList<>(manifest.partitions());
    entries.add(manifest.replicated());
    entries.forEach(entry -> entry.statistics().tables().forEach(this::addStatistics));
  }

  /** Returns the totals of {@code manifest}, which are computed once. */
  public static ManifestTotals getTotals(Manifest manifest) {
    return CACHE.getUnchecked(manifest);
  }

  public long getRowCount(int tableId) {
    return rowCounts.getOrDefault(tableId, 0L);
  }

  /** Returns false if the column is NOT NULL, or if the table has rows and none holds a NULL. */
  public boolean mayContainNull(Table table, int columnIndex) {
    BitSet withoutNull = columnsWithoutNull.get(table.id());
    return table.columns().get(columnIndex).nullable()
        && !table.primaryKey().contains(columnIndex)
        && (withoutNull == null || !withoutNull.get(columnIndex));
  }

  private void addStatistics(int tableId, TableStatistics statistics) {
    if (statistics.rowCount() == 0) {
      return;
    }
    rowCounts.merge(tableId, statistics.rowCount(), Long::sum);
    BitSet withoutNull = new BitSet();
    for (int columnIndex = 0; columnIndex < statistics.columns().size(); columnIndex++) {
      withoutNull.set(columnIndex, statistics.getColumn(columnIndex).nullCount() == 0);
    }
    columnsWithoutNull.computeIfAbsent(tableId, _ -> withoutNull).and(withoutNull);
  }
}
