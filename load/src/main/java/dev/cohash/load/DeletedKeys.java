package dev.cohash.load;

import static dev.cohash.load.KeyIndex.ABSENT;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.load.FindKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The primary keys that a batch deletes. A stored row is deleted if its own key or that of an
 * ancestor is among them, so the descendants never have to be listed.
 */
final class DeletedKeys {
  /** Primary keys of {@code table} in {@code spool}. */
  record Chunk(Table table, int keyCount, SpoolFile spool, SpoolFile.Extent keys) {
    Batch readKeys() {
      return Batch.fromBytes(spool.readBytes(keys));
    }
  }

  private final Catalog catalog;
  private final Map<Integer, KeyIndex> indexes = new HashMap<>();

  DeletedKeys(Catalog catalog) {
    this.catalog = catalog;
  }

  /** Adds the keys of one table. No search may be running. */
  void addTable(Table table, KeyIndex keys) {
    indexes.put(table.id(), keys);
  }

  /** Returns whether rows of {@code table} may be deleted, directly or with an ancestor. */
  boolean affectsTable(Table table) {
    return listLineage(table).stream().anyMatch(member -> indexes.containsKey(member.id()));
  }

  /** Returns whether rows of {@code table} may be deleted with an ancestor, under unknown keys. */
  boolean cascadesTo(Table table) {
    return listLineage(table).stream().skip(1).anyMatch(member -> indexes.containsKey(member.id()));
  }

  /** Returns the outputs that {@link #markDeletedRows} needs of rows of {@code table}. */
  List<FindKeys.Output> listKeyOutputs(Table table) {
    return listLineage(table).stream()
        .map(member -> createOutput(member, member.primaryKey()))
        .toList();
  }

  /** Returns a flag for each row of a result that was asked for {@link #listKeyOutputs}. */
  boolean[] markDeletedRows(Table table, List<Batch> keyOutputs) {
    List<Table> lineage = listLineage(table);
    boolean[] isDeleted = new boolean[keyOutputs.getFirst().rowCount()];
    for (int level = 0; level < lineage.size(); level++) {
      KeyIndex index = indexes.get(lineage.get(level).id());
      if (index != null) {
        Batch keys = keyOutputs.get(level);
        int[] values = index.getValues(KeyFingerprints.hashKeys(keys));
        for (int rowIndex = 0; rowIndex < isDeleted.length; rowIndex++) {
          isDeleted[rowIndex] |=
              !keys.columns().getFirst().isNull(rowIndex) && values[rowIndex] != ABSENT;
        }
      }
    }
    return isDeleted;
  }

  static FindKeys.Output createOutput(Table table, List<Integer> columnIndexes) {
    return new FindKeys.Output(
        table.id(),
        columnIndexes,
        columnIndexes.stream().map(table.getColumnTypes()::get).toList());
  }

  /** Returns {@code table}, its parent, and so on to the root. */
  private List<Table> listLineage(Table table) {
    List<Table> lineage = new ArrayList<>(List.of(table));
    while (lineage.getLast().distribution()
        instanceof Distribution.Colocated(ForeignKey parentKey)) {
      lineage.add(catalog.getTable(parentKey.referencedTableId()));
    }
    return lineage;
  }
}
