package dev.cohash.coordinator.transaction;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.catalog.View;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.commit.WrittenTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What each table name meant when a transaction first read it. PostgreSQL's locks keep that meaning
 * until the commit. Without them, a transaction that copies a table and then empties it could empty
 * its replacement.
 *
 * @param firstReadVersions by table id, the latest load version at the first read
 * @param extendedTableIds the tables whose entries include columns that other transactions added
 * @param viewNames the names that were those of views at any read
 */
record ReadTables(
    ImmutableMap<RelationName, WrittenTable> tablesByName,
    ImmutableMap<Integer, Long> firstReadVersions,
    ImmutableSet<Integer> extendedTableIds,
    ImmutableSet<RelationName> viewNames) {
  static final ReadTables EMPTY =
      new ReadTables(ImmutableMap.of(), ImmutableMap.of(), ImmutableSet.of(), ImmutableSet.of());

  ReadTables addTable(Table table, long loadVersion) {
    return new ReadTables(
        addEntryIfAbsent(tablesByName, table.name(), WrittenTable.fromTable(table)),
        addEntryIfAbsent(firstReadVersions, table.id(), loadVersion),
        extendedTableIds,
        viewNames);
  }

  /** A bound plan does not name its views, so a read counts as one of all views of its catalog. */
  ReadTables addViews(Catalog catalog) {
    List<RelationName> names = Lists.transform(catalog.views(), View::name);
    return viewNames.containsAll(names)
        ? this
        : new ReadTables(
            tablesByName,
            firstReadVersions,
            extendedTableIds,
            ImmutableSet.<RelationName>builder().addAll(viewNames).addAll(names).build());
  }

  private static <K, V> ImmutableMap<K, V> addEntryIfAbsent(
      ImmutableMap<K, V> map, K key, V value) {
    return map.containsKey(key)
        ? map
        : ImmutableMap.<K, V>builder().putAll(map).put(key, value).buildOrThrow();
  }

  /** Fails with 40001 if {@code target} was read before its {@code lastTruncationVersion}. */
  void checkNotTruncated(Table target, long lastTruncationVersion) {
    Long readVersion = firstReadVersions.get(target.id());
    if (readVersion != null && readVersion < lastTruncationVersion) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: a concurrent transaction truncated table \"%s\" after this one had read it"
              .formatted(target.name()),
          "Nothing was stored. Repeat the transaction.");
    }
  }

  /** Fails with 40001 if the name or a column name of {@code target} has another meaning now. */
  void checkTarget(Table target) {
    WrittenTable read = tablesByName.get(target.name());
    if (viewNames.contains(target.name()) || (read != null && !read.matchesTable(target))) {
      throw createAlterationError(target.name());
    }
  }

  /**
   * Fails with 40001 if {@code name} was that of a table at its read, and is not in {@code
   * catalog}.
   */
  void checkNotDropped(RelationName name, Catalog catalog) {
    if (tablesByName.containsKey(name) && catalog.findTable(name).isEmpty()) {
      throw createAlterationError(name);
    }
  }

  /** Fails with 40001 if another transaction added a column to {@code target} since its read. */
  void checkNotExtended(Table target) {
    if (isExtended(target)) {
      throw createAlterationError(target.name());
    }
  }

  private boolean isExtended(Table table) {
    WrittenTable read = tablesByName.get(table.name());
    return extendedTableIds.contains(table.id())
        || (read != null
            && read.matchesTable(table)
            && read.columnNames().size() < table.columns().size());
  }

  private static SqlException createAlterationError(RelationName name) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access: a concurrent transaction altered or replaced relation \"%s\" after this one had read it"
            .formatted(name),
        "Nothing was stored. Repeat the transaction.");
  }

  /** Follows the transaction's own change of the catalog from {@code before} to {@code after}. */
  ReadTables followChange(Catalog before, Catalog after) {
    Map<RelationName, WrittenTable> followed = new HashMap<>();
    tablesByName.forEach(
        (name, read) -> {
          if (before.findTable(name).filter(read::matchesTable).isEmpty()) {
            followed.putIfAbsent(name, read);
          } else {
            after.tables().stream()
                .filter(table -> table.id() == read.tableId())
                .forEach(table -> followed.put(table.name(), WrittenTable.fromTable(table)));
          }
        });
    ImmutableSet.Builder<Integer> extendedIds =
        ImmutableSet.<Integer>builder().addAll(extendedTableIds);
    before.tables().stream().filter(this::isExtended).map(Table::id).forEach(extendedIds::add);
    return new ReadTables(
        ImmutableMap.copyOf(followed),
        firstReadVersions,
        extendedIds.build(),
        viewNames.isEmpty()
            ? viewNames
            : Sets.difference(
                    viewNames, Sets.difference(listTableNames(after), listTableNames(before)))
                .immutableCopy());
  }

  private static Set<RelationName> listTableNames(Catalog catalog) {
    return catalog.tables().stream().map(Table::name).collect(Collectors.toSet());
  }
}
