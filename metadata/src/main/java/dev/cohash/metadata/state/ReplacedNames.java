package dev.cohash.metadata.state;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names of the tables and columns that were recently dropped or renamed. A query of an earlier
 * load version would read another table or column under such a name. A snapshot has those of its
 * own version, the only one that {@link RecentManifests} has after it.
 */
final class ReplacedNames {
  /**
   * The name of a table, or of a column.
   *
   * @param tableId the table of the column, or null
   * @param schemaName that of the table; null for a column, and in format 3
   */
  record Name(String text, @Nullable Integer tableId, @Nullable String schemaName) {}

  /** The last load version at which each name had its earlier meaning, in ascending order. */
  private final SequencedMap<Name, Long> lastVersionsByName = new LinkedHashMap<>();

  @SuppressWarnings("ReferenceEquality") // An unchanged catalog or table is the same instance.
  synchronized void recordChange(Catalog before, Catalog after, long previousLoadVersion) {
    if (before == after) {
      return;
    }
    recordShadowingTables(before, after, previousLoadVersion);
    Map<Integer, Table> tablesById = Maps.uniqueIndex(after.tables(), Table::id);
    for (Table table : before.tables()) {
      Table successor = tablesById.get(table.id());
      if (successor == null || !successor.name().equals(table.name())) {
        addName(
            new Name(table.name().localName(), null, table.name().schemaName()),
            previousLoadVersion);
      }
      if (successor != null && successor != table) {
        recordColumnChanges(table, successor, previousLoadVersion);
      }
    }
  }

  synchronized void addName(Name name, long lastVersion) {
    lastVersionsByName.putLast(name, lastVersion);
    if (lastVersionsByName.size() > CatalogEditor.MAX_RELATION_COUNT) {
      lastVersionsByName.pollFirstEntry();
    }
  }

  synchronized List<Name> listNames(long loadVersion) {
    return List.copyOf(
        Maps.filterValues(lastVersionsByName, version -> version >= loadVersion).keySet());
  }

  /** Returns the replaced table names, and those of the tables that use a replaced column name. */
  Set<RelationName> listTableNames(long loadVersion, Catalog catalog) {
    Map<Integer, Table> tablesById = Maps.uniqueIndex(catalog.tables(), Table::id);
    Set<RelationName> tableNames = new HashSet<>();
    for (Name name : listNames(loadVersion)) {
      Table table = tablesById.get(name.tableId());
      if (name.tableId() == null) {
        tableNames.add(
            new RelationName(requireNonNullElse(name.schemaName(), Schema.PUBLIC), name.text()));
      } else if (table != null && table.findColumnIndex(name.text()).isPresent()) {
        tableNames.add(table.name());
      }
    }
    return tableNames;
  }

  /** On a search path, a new name may hide the table that had it in another schema. */
  private void recordShadowingTables(Catalog before, Catalog after, long previousLoadVersion) {
    ListMultimap<String, RelationName> earlierNames =
        Multimaps.index(
            Iterables.concat(
                Lists.transform(before.tables(), Table::name),
                Lists.transform(before.views(), View::name)),
            RelationName::localName);
    for (RelationName name : Lists.transform(after.tables(), Table::name)) {
      List<RelationName> namesakes = earlierNames.get(name.localName());
      if (!namesakes.isEmpty() && !namesakes.contains(name)) {
        addName(new Name(name.localName(), null, name.schemaName()), previousLoadVersion);
      }
    }
  }

  private void recordColumnChanges(Table table, Table successor, long previousLoadVersion) {
    for (int index : table.listColumnIndexes()) {
      String columnName = table.columns().get(index).name();
      // The catalog of a snapshot from another log need not have the column.
      if (index >= successor.columns().size()
          || !successor.columns().get(index).name().equals(columnName)) {
        addName(new Name(columnName, table.id(), null), previousLoadVersion);
      }
    }
  }
}
