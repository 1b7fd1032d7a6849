package dev.cohash.common.manifest;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Range;
import dev.cohash.common.catalog.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Table statistics over all partitions of one manifest. */
public final class ManifestTotals {
  // Weak keys compare by identity, so a lookup does not hash thousands of partitions.
  private static final LoadingCache<Manifest, ManifestTotals> CACHE =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(ManifestTotals::new));

  private final Map<Integer, Long> rowCounts = new HashMap<>();
  private final Map<Integer, BitSet> columnsWithoutNull = new HashMap<>();
  private final Map<Integer, List<DoubleSummaryStatistics>> columnBounds = new HashMap<>();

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
    // A pinned version may precede the ALTER TABLE that made the column NOT NULL.
    return (table.columns().get(columnIndex).nullable() || table.ruleVersion() > 0)
        && !table.primaryKey().contains(columnIndex)
        && (withoutNull == null || !withoutNull.get(columnIndex));
  }

  /** Returns the range of a column, in the units of {@link ColumnStatistics}, if it is finite. */
  public Optional<Range<Double>> findValueRange(int tableId, int columnIndex) {
    List<DoubleSummaryStatistics> columns = columnBounds.getOrDefault(tableId, List.of());
    return columns.stream()
        .skip(columnIndex)
        .findFirst()
        .filter(bounds -> Double.isFinite(bounds.getMax() - bounds.getMin()))
        .map(bounds -> Range.closed(bounds.getMin(), bounds.getMax()));
  }

  private void addStatistics(int tableId, TableStatistics statistics) {
    if (statistics.rowCount() == 0) {
      return;
    }
    rowCounts.merge(tableId, statistics.rowCount(), Long::sum);
    BitSet withoutNull = new BitSet();
    List<DoubleSummaryStatistics> bounds =
        columnBounds.computeIfAbsent(tableId, _ -> new ArrayList<>());
    for (int columnIndex = 0; columnIndex < statistics.columns().size(); columnIndex++) {
      ColumnStatistics column = statistics.getColumn(columnIndex);
      withoutNull.set(columnIndex, column.nullCount() == 0);
      if (columnIndex == bounds.size()) {
        bounds.add(new DoubleSummaryStatistics());
      }
      if (column.min() <= column.max()) {
        bounds.get(columnIndex).accept(column.min());
        bounds.get(columnIndex).accept(column.max());
      }
    }
    columnsWithoutNull.computeIfAbsent(tableId, _ -> withoutNull).and(withoutNull);
  }
}
