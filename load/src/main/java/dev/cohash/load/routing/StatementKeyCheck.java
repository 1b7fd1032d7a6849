package dev.cohash.load.routing;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import com.google.common.primitives.Booleans;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.BatchRows;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.key.KeyFingerprintSet;
import dev.cohash.load.spool.RowChunk;
import dev.cohash.load.spool.ScratchMemory;
import dev.cohash.load.spool.SpooledChunk;
import dev.cohash.metadata.cluster.ClusterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The key checks whose outcome a statement needs before the commit. They compare primary keys with
 * the earlier rows of the batch, and with the latest stored rows that it does not delete.
 */
public final class StatementKeyCheck implements AutoCloseable {
  private record SplitChunk(RowChunk unstoredRows, Batch storedKeys) {
    /** {@code partitions} holds the stored partition of each row's key, or ABSENT. */
    static SplitChunk splitRows(RowChunk chunk, int[] partitions) {
      return new SplitChunk(
          chunk.selectRows(
              IntStream.range(0, partitions.length)
                  .filter(index -> partitions[index] == ABSENT)
                  .toArray()),
          chunk
              .getKeys()
              .selectRows(
                  IntStream.range(0, partitions.length)
                      .filter(index -> partitions[index] != ABSENT)
                      .toArray()));
    }
  }

  private final LoadContext context;
  private final BatchRows batchRows;
  private final ScratchMemory memory;

  /** The keys of {@code batchRows}, for each table in which a statement has looked for them. */
  private final Map<Integer, KeyFingerprintSet> writtenKeysByTableId = new HashMap<>();

  private @Nullable DeletedKeys deletedKeys;
  private @Nullable Catalog deletionCatalog;
  private int indexedDeletionCount;

  public StatementKeyCheck(LoadContext context, BatchRows batchRows) {
    this.context = context;
    this.batchRows = batchRows;
    memory = new ScratchMemory(context.spoolDirectory());
  }

  /** Must be called for the rows of every statement other than ON CONFLICT DO NOTHING. */
  public void recordRows(Table table, Supplier<Batch> keys) {
    KeyFingerprintSet writtenKeys = writtenKeysByTableId.get(table.id());
    if (writtenKeys != null) {
      writtenKeys.addKeys(keys.get());
    }
  }

  /** Appends the rows of {@code chunks} whose keys are not taken, and returns their count. */
  public long appendNewRows(Table table, List<SpooledChunk> chunks) {
    TableRows rows = new TableRows(context, table, chunks);
    if (rows.getRowCount() == 0) {
      return 0;
    }
    KeyFingerprintSet writtenKeys = getWrittenKeys(table);
    ClusterState state = context.metadata().getLastKnownState();
    KeyLocator locator = createLocator(table, state);
    LongAdder appendedCount = new LongAdder();
    try (ScratchMemory statementMemory = new ScratchMemory(context.spoolDirectory())) {
      RowRoutes storedPartitions = new RowRoutes(rows.getRowCount(), statementMemory);
      new KeyGroups(context, state.catalog().partitionCount(), rows, table.primaryKey())
          .lookUpKeys(
              (chunk, firstRowNumber) ->
                  KeyGroups.NumberedKeys.selectKeys(
                      chunk.readColumns(table.primaryKey()),
                      firstRowNumber,
                      IntStream.range(0, chunk.getRowCount()).toArray()),
              group ->
                  storedPartitions.setPartitions(
                      group.rowNumbers(), locator.locateKeys(table, group.keys())));
      rows.processChunks(
          (chunk, firstRowNumber) -> {
            int[] partitions = storedPartitions.getPartitions(firstRowNumber, chunk.getRowCount());
            return SplitChunk.splitRows(chunk.readChunk(), partitions);
          },
          split -> {
            batchRows.addSkippedKeys(table, split.storedKeys());
            RowChunk unstored = split.unstoredRows();
            int[] rowIndexes = writtenKeys.addKeys(unstored.getKeys());
            batchRows.appendRows(unstored.selectRows(rowIndexes));
            appendedCount.add(rowIndexes.length);
          });
    }
    return appendedCount.sum();
  }

  /**
   * Removes the rows of the batch that have {@code keys}, which a later statement replaces or
   * deletes. The commit will not see those rows, so their key violations are reported here.
   *
   * @param areKeysRewritten whether the caller appends rows with all of {@code keys}
   */
  public void supersedeRows(Table table, Batch keys, boolean areKeysRewritten) {
    if (table.primaryKey().isEmpty()
        || batchRows.countRows(table.id()) == 0
        || !Booleans.contains(getWrittenKeys(table).markKeys(keys), true)) {
      return;
    }
    List<RowChunk> keptChunks = new ArrayList<>();
    try (ScratchMemory statementMemory = new ScratchMemory(context.spoolDirectory())) {
      KeyFingerprintSet supersededKeys = new KeyFingerprintSet(statementMemory);
      KeyFingerprintSet seenKeys = new KeyFingerprintSet(statementMemory);
      supersededKeys.addKeys(keys);
      for (RowChunk chunk : batchRows.readRows(table).toList()) {
        boolean[] isSuperseded = supersededKeys.markKeys(chunk.getKeys());
        if (Booleans.contains(isSuperseded, true)) {

          checkKeys(
              chunk.selectRows(
                  IntStream.range(0, isSuperseded.length)
                      .filter(index -> isSuperseded[index])
                      .toArray()),
              seenKeys);
          keptChunks.add(
              chunk.selectRows(
                  IntStream.range(0, isSuperseded.length)
                      .filter(index -> !isSuperseded[index])
                      .toArray()));
        } else {
          keptChunks.add(chunk);
        }
      }
    }
    batchRows.clearRows(table);
    keptChunks.forEach(batchRows::appendRows);
    if (!areKeysRewritten) {
      writtenKeysByTableId.remove(table.id());
    }
  }

  /** Must be called after a table was truncated. */
  public void resetIndexes() {
    writtenKeysByTableId.clear();
    deletedKeys = null;
  }

  @Override
  public void close() {
    memory.close();
  }

  private void checkKeys(RowChunk chunk, KeyFingerprintSet seenKeys) {
    Batch keys = chunk.getKeys();
    int repeatedIndex =
        Arrays.mismatch(seenKeys.addKeys(keys), IntStream.range(0, keys.rowCount()).toArray());
    if (repeatedIndex >= 0) {
      throw chunk.createKeyConflict(repeatedIndex, "it occurs earlier in this batch");
    }
    if (chunk.onConflict() != ConflictAction.REPLACE) {
      int[] partitions =
          createLocator(chunk.table(), context.metadata().getLastKnownState())
              .locateKeys(chunk.table(), keys);
      for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
        if (partitions[rowIndex] != ABSENT) {
          throw chunk.createKeyConflict(rowIndex, "it already exists");
        }
      }
    }
  }

  private KeyFingerprintSet getWrittenKeys(Table table) {
    return writtenKeysByTableId.computeIfAbsent(table.id(), _ -> indexRows(table));
  }

  private KeyFingerprintSet indexRows(Table table) {
    KeyFingerprintSet keys = new KeyFingerprintSet(memory);
    batchRows.readRows(table).forEach(chunk -> keys.addKeys(chunk.getKeys()));
    return keys;
  }

  private KeyLocator createLocator(Table table, ClusterState state) {
    LoadContext.checkTableUnchanged(table, state.catalog());
    if (deletedKeys == null || !state.catalog().equals(deletionCatalog)) {
      deletionCatalog = state.catalog();
      deletedKeys = new DeletedKeys(deletionCatalog, batchRows.getTruncatedTableIds(), memory);
      indexedDeletionCount = 0;
    }
    for (List<DeletedKeys.Chunk> deletions = batchRows.getDeletions();
        indexedDeletionCount < deletions.size();
        indexedDeletionCount++) {
      DeletedKeys.Chunk chunk = deletions.get(indexedDeletionCount);
      deletedKeys.addDeletedKeys(chunk.table(), chunk.readKeys());
    }
    return new KeyLocator(context, state, deletedKeys);
  }
}
