package dev.cohash.node.load;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.ConflictingKeys;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.load.RowLocation;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.storage.delta.DeltaSet;
import dev.cohash.storage.delta.RowRemoval;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyJoin;
import dev.cohash.storage.key.KeySet;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.segment.SegmentKind;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.RowChunks;
import dev.cohash.storage.table.TableSnapshot;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Runs a {@link WriteTask.CheckDeltas} on the deltas {@code step} of the partition {@code base}.
 */
record DeltaCheck(
    WriteTask.CheckDeltas task,
    PartitionSnapshot replicated,
    PartitionSnapshot base,
    DeltaSet step,
    Scratch scratch) {
  /** Fails on a violation, and otherwise returns the negated statistics of the removed rows. */
  PartitionStatistics checkDeltas() {
    TableSnapshot newRows = selectRows(SegmentKind.INSERTED, SegmentKind.UPSERTED);
    RowRemoval removal = new RowRemoval(base, step, scratch);
    checkConflicts(removal);
    if (!task.table().primaryKey().isEmpty()) {
      if (task.mayRepeatKeys()) {
        checkDistinctKeys(newRows);
      }
      checkNewKeys(selectRows(SegmentKind.INSERTED));
    }
    task.references().forEach(reference -> checkReferences(newRows, reference));
    return removal.measureStatistics();
  }

  private void checkConflicts(RowRemoval removal) {
    ConflictingKeys conflicts = task.conflictingKeys();
    if (!conflicts.writtenKeys().isEmpty()) {
      scanKeys(selectRows(SegmentKind.UPSERTED), conflicts::checkChangedKeys);
      scanKeys(selectRows(SegmentKind.DELETED_KEYS), conflicts::checkChangedKeys);
    }
    for (int tableId : conflicts.listParentIds()) {
      removal
          .selectDeletedRows(tableId)
          .ifPresent(rows -> scanKeys(rows, keys -> conflicts.checkDeletedKeys(tableId, keys)));
    }
  }

  private static void scanKeys(TableSnapshot rows, Consumer<Batch> keyConsumer) {
    if (rows.getOrdinalCount() > 0) {
      TableLayout layout = rows.readLayout();
      RowChunks.scanLiveRows(
          rows, layout.types(), layout.primaryKey(), (keys, _) -> keyConsumer.accept(keys));
    }
  }

  private void checkDistinctKeys(TableSnapshot rows) {
    List<Integer> key = task.table().primaryKey();
    int ordinal = findRow(rows, key, rows, (row, match) -> match >= 0 && match != row);
    if (ordinal >= 0) {
      boolean isUpsert = selectRows(SegmentKind.UPSERTED).getOrdinalCount() > 0;
      throw KeyViolations.createKeyConflict(
          task.table(),
          isUpsert ? ConflictAction.REPLACE : ConflictAction.ERROR,
          describeRow(rows, ordinal, key),
          "it occurs earlier in this batch");
    }
  }

  private void checkNewKeys(TableSnapshot rows) {
    List<Integer> key = task.table().primaryKey();
    int ordinal = findRow(rows, key, base.getTable(task.table().id()), (_, match) -> match >= 0);
    if (ordinal >= 0) {
      throw KeyViolations.createKeyConflict(
          task.table(), ConflictAction.ERROR, describeRow(rows, ordinal, key), "it already exists");
    }
  }

  private void checkReferences(TableSnapshot rows, WriteTask.Reference reference) {
    Table referenced = reference.referencedTable();
    List<Integer> key = reference.key().columnIndexes();
    TableSnapshot target =
        (referenced.isReplicated() ? replicated : base).getTable(referenced.id());
    int ordinal = findRow(rows, key, target, (_, match) -> match == KeySet.ABSENT);
    if (ordinal >= 0) {
      throw KeyViolations.createMissingReference(referenced, describeRow(rows, ordinal, key));
    }
  }

  private interface MatchPredicate {
    /** {@code match} is a result of {@link KeyJoin#findOrdinals} for the row {@code ordinal}. */
    boolean isViolation(int ordinal, int match);
  }

  /**
   * Joins {@code rows} to the primary key of {@code target}; returns the first violation, or -1.
   */
  private int findRow(
      TableSnapshot rows, List<Integer> key, TableSnapshot target, MatchPredicate predicate) {
    if (rows.getOrdinalCount() == 0) {
      return -1;
    }
    try (Scratch joinScratch = scratch.openNested()) {
      IntArray matches =
          KeyJoin.findOrdinals(
              rows, key, List.of(new KeyJoin.Target(target, ordinal -> ordinal)), joinScratch);
      return IntStream.range(0, matches.getLength())
          .filter(ordinal -> predicate.isViolation(ordinal, matches.getValue(ordinal)))
          .findFirst()
          .orElse(-1);
    }
  }

  private TableSnapshot selectRows(SegmentKind... kinds) {
    return step.selectRows(task.table().id(), kinds);
  }

  private String describeRow(TableSnapshot rows, int ordinal, List<Integer> columnIndexes) {
    List<DataType> types = task.table().getColumnTypes();
    List<Vector> columns =
        IntStream.range(0, types.size())
            .mapToObj(
                index -> new ColumnReader(index, types.get(index)).readRange(rows, ordinal, 1))
            .toList();
    return RowLocation.describeRow(
        task.table(), RowLocation.NO_LINE, columnIndexes, new Batch(types, columns, 1), 0);
  }
}
