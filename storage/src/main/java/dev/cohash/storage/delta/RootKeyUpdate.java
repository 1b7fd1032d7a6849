package dev.cohash.storage.delta;

import com.google.common.collect.Sets;
import dev.cohash.storage.bucket.RootKeys;
import dev.cohash.storage.bucket.RootKeys.RootKey;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.key.KeyHashReader;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.TableSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** How a batch changes the {@link RootKeys} of a partition. */
final class RootKeyUpdate {
  private final PartitionSnapshot base;
  private final RootKeys baseKeys;
  private final RootKeys addedKeys;

  RootKeyUpdate(PartitionSnapshot base, RootKeys addedKeys) {
    this.base = base;
    this.baseKeys = base.getBucketPolicy().completeRootKeys(base);
    this.addedKeys = addedKeys;
  }

  RootKeys getBaseKeys() {
    return baseKeys;
  }

  /**
   * Returns, by table id, the stored root rows whose children change buckets because of a split.
   */
  Map<Integer, Bitmap> findNewlySplitRows() {
    Map<Integer, Bitmap> rowsByTableId = new HashMap<>();
    addedKeys
        .keysByTableId()
        .forEach(
            (tableId, key) -> {
              Set<Long> newHashes =
                  Set.copyOf(Sets.difference(key.splitHashes(), baseKeys.getSplitHashes(tableId)));
              if (!newHashes.isEmpty() && !base.isTableDropped(tableId)) {
                TableSnapshot table = base.getTable(tableId);
                Bitmap rows = new Bitmap();
                KeyHashReader.scanLiveRows(
                    table,
                    key.columnIndexes(),
                    (ordinal, hash) -> {
                      if (newHashes.contains(hash)) {
                        rows.setBit(ordinal);
                      }
                    });
                rowsByTableId.put(tableId, rows);
              }
            });
    return rowsByTableId;
  }

  /** Returns the keys after the batch. A key that {@code removal} deletes is no longer split. */
  RootKeys computeKeys(RowRemoval removal) {
    Map<Integer, RootKey> keys = new HashMap<>(baseKeys.keysByTableId());
    keys.keySet().removeIf(base::isTableDropped);
    keys.replaceAll(
        (tableId, key) ->
            removeSplitKeys(key, base.getTable(tableId), removal.getDeletedRows(tableId)));
    return new RootKeys(keys).merge(addedKeys);
  }

  private static RootKey removeSplitKeys(RootKey key, TableSnapshot table, Bitmap deletedRows) {
    if (key.splitHashes().isEmpty() || deletedRows.isEmpty()) {
      return key;
    }
    Set<Long> splitHashes = new HashSet<>(key.splitHashes());
    KeyHashReader reader =
        new KeyHashReader(table, table.readLayout().types(), key.columnIndexes());
    int[] ordinals = new int[TableSnapshot.BLOCK_ROW_COUNT];
    for (int ordinal = deletedRows.findSetBit(0); ordinal >= 0; ) {
      int count = 0;
      for (;
          ordinal >= 0 && count < ordinals.length;
          ordinal = deletedRows.findSetBit(ordinal + 1)) {
        ordinals[count++] = ordinal;
      }
      for (long hash : reader.readHashes(ordinals, count)) {
        splitHashes.remove(hash);
      }
    }
    return new RootKey(key.columnIndexes(), splitHashes);
  }
}
