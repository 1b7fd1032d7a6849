package dev.cohash.load.batch;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.key.KeyFingerprintSet;
import dev.cohash.load.spool.ScratchMemory;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.rpc.load.FindKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The stored rows that a batch removes from their partitions, by deleting them or by moving them to
 * another parent. A row is removed with an ancestor, so the descendants never have to be listed.
 */
public final class DeletedKeys {
  /** Primary keys of {@code table} in {@code spool}. */
  public record Page(Table table, int keyCount, SpoolFile spool, SpoolFile.Extent keys) {
    public static Page spoolKeys(Table table, Batch keys, SpoolFile spool) {
      return new Page(
          table, keys.rowCount(), spool, spool.appendBytes(ByteBuffer.wrap(keys.toBytes())));
    }

    public Batch readKeys() {
      return Batch.fromBytes(spool.readBytes(keys));
    }
  }

  private final Catalog catalog;
  private final Set<Integer> truncatedTableIds;
  private final ScratchMemory memory;
  private final Map<Integer, KeyFingerprintSet> deletedKeys = new HashMap<>();
  private final Map<Integer, KeyFingerprintSet> movedKeys = new HashMap<>();

  public DeletedKeys(Catalog catalog, Set<Integer> truncatedTableIds, ScratchMemory memory) {
    this.truncatedTableIds = truncatedTableIds;
    this.catalog = catalog;
    this.memory = memory;
  }

  /** No search may be running. */
  public void addDeletedKeys(Table table, Batch keys) {
    deletedKeys.computeIfAbsent(table.id(), _ -> new KeyFingerprintSet(memory)).addKeys(keys);
  }

  /** No search may be running. */
  public void addMovedKeys(Table table, Batch keys) {
    movedKeys.computeIfAbsent(table.id(), _ -> new KeyFingerprintSet(memory)).addKeys(keys);
  }

  /** Returns whether rows of {@code table} may be removed, directly or with an ancestor. */
  public boolean affectsTable(Table table) {
    return isTruncated(table) || listRemovedKeys(table).stream().anyMatch(sets -> !sets.isEmpty());
  }

  /**
   * Returns whether all stored rows of {@code table} are deleted, so that none need be searched.
   */
  public boolean isTruncated(Table table) {
    return truncatedTableIds.contains(table.id());
  }

  /** Returns whether rows of {@code table} may be deleted whose keys the batch does not list. */
  public boolean deletesUnlistedKeys(Table table) {
    return isTruncated(table)
        || catalog.listLineage(table).stream()
            .limit(countCascadingLevels(table))
            .skip(1)
            .anyMatch(member -> deletedKeys.containsKey(member.id()));
  }

  /** Returns whether a DELETE of {@code table} itself names each of {@code keys}. */
  public boolean[] markDeletedKeys(Table table, Batch keys) {
    KeyFingerprintSet keySet = deletedKeys.get(table.id());
    return keySet == null ? new boolean[keys.rowCount()] : keySet.markKeys(keys);
  }

  /** Returns the outputs that {@link #markRemovedRows} needs of rows of {@code table}. */
  public List<FindKeys.Output> listKeyOutputs(Table table) {
    return catalog.listLineage(table).stream()
        .map(member -> createOutput(member, member.primaryKey()))
        .toList();
  }

  /** Returns a flag for each row of a result that was asked for {@link #listKeyOutputs}. */
  public boolean[] markRemovedRows(Table table, List<Batch> keyOutputs) {
    List<List<KeyFingerprintSet>> levels = listRemovedKeys(table);
    boolean[] isRemoved = new boolean[keyOutputs.getFirst().rowCount()];
    for (int level = 0; level < levels.size(); level++) {
      Batch keys = keyOutputs.get(level);
      for (KeyFingerprintSet keySet : levels.get(level)) {
        boolean[] isPresent = keySet.markKeys(keys);
        for (int rowIndex = 0; rowIndex < isRemoved.length; rowIndex++) {
          isRemoved[rowIndex] |= isPresent[rowIndex] && !keys.columns().getFirst().isNull(rowIndex);
        }
      }
    }
    return isRemoved;
  }

  public static FindKeys.Output createOutput(Table table, List<Integer> columnIndexes) {
    return new FindKeys.Output(
        table.id(),
        columnIndexes,
        columnIndexes.stream().map(table.getColumnTypes()::get).toList());
  }

  /** Returns the output of whole rows that the batch stores again. */
  public static FindKeys.Output createCopiedOutput(Table table) {
    return new FindKeys.Output(
        table.id(),
        IntStream.range(0, table.columns().size()).boxed().toList(),
        table.getColumnTypes(),
        true,
        false);
  }

  /** Returns, for each table of the lineage, its keys that remove rows of {@code table}. */
  private List<List<KeyFingerprintSet>> listRemovedKeys(Table table) {
    int cascadingLevelCount = countCascadingLevels(table);
    List<List<KeyFingerprintSet>> levels = new ArrayList<>();
    for (Table member : catalog.listLineage(table)) {
      levels.add(
          Stream.concat(
                  Stream.ofNullable(
                      levels.size() < cascadingLevelCount ? deletedKeys.get(member.id()) : null),
                  Stream.ofNullable(movedKeys.get(member.id())))
              .toList());
    }
    return levels;
  }

  /** Counts {@code table} and the ancestors from which a deletion cascades to it. */
  private int countCascadingLevels(Table table) {
    return 1
        + table
            .findParentKey()
            .filter(table::cascadesDeletes)
            .map(key -> countCascadingLevels(catalog.getTable(key.referencedTableId())))
            .orElse(0);
  }
}
