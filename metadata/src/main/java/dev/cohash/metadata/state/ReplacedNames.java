package dev.cohash.metadata.state;

import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;

/**
 * The names of the tables that were recently dropped or renamed. A query of an earlier load version
 * would read another table under such a name. Snapshots omit them, like {@link RecentManifests}.
 */
final class ReplacedNames {
  /** The last load version at which each name had its earlier table, in ascending order. */
  private final SequencedMap<String, Long> lastVersionsByName = new LinkedHashMap<>();

  @SuppressWarnings("ReferenceEquality") // An unchanged catalog is the same instance.
  synchronized void recordChange(Catalog before, Catalog after, long previousLoadVersion) {
    if (before == after) {
      return;
    }
    Map<Integer, Table> tablesById = Maps.uniqueIndex(after.tables(), Table::id);
    for (Table table : before.tables()) {
      Table successor = tablesById.get(table.id());
      if (successor == null || !successor.name().equals(table.name())) {
        lastVersionsByName.putLast(table.name(), previousLoadVersion);
      }
    }
    while (lastVersionsByName.size() > CatalogEditor.MAX_RELATION_COUNT) {
      lastVersionsByName.pollFirstEntry();
    }
  }

  synchronized Set<String> listNames(long loadVersion) {
    return Set.copyOf(
        Maps.filterValues(lastVersionsByName, version -> version >= loadVersion).keySet());
  }
}
