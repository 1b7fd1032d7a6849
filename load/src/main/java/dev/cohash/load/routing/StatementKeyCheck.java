package dev.cohash.load.routing;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import com.google.common.primitives.Booleans;
import com.google.common.primitives.Ints;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.load.KeyViolations;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.BatchRows;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.digest.StatementOrder;
import dev.cohash.load.key.DistinctKeys;
import dev.cohash.load.key.KeyFingerprintSet;
import dev.cohash.load.spool.RowPage;
import dev.cohash.load.spool.ScratchMemory;
import dev.cohash.load.spool.SpoolFile;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The key checks whose outcome a statement needs before the commit. They compare primary keys with
 * the earlier rows of the batch, and with the latest stored rows that it does not delete.
 */
public final class StatementKeyCheck implements AutoCloseable {
  private record SplitPage(RowPage unstoredRows, Batch storedKeys, Set<Integer> storedPartitions) {
    /** {@code partitions} holds the stored partition of each row's key, or ABSENT. */
    static SplitPage splitRows(RowPage page, int[] partitions) {
      return new SplitPage(
          page.selectRows(
              IntStream.range(0, partitions.length)
                  .filter(index -> partitions[index] == ABSENT)
                  .toArray()),
          page.getKeys()
              .selectRows(
                  IntStream.range(0, partitions.length)
                      .filter(index -> partitions[index] != ABSENT)
                      .toArray()),
          Arrays.stream(partitions)
              .filter(index -> index != ABSENT)
              .boxed()
              .collect(Collectors.toSet()));
    }
  }

  private final LoadContext context;
  private final BatchRows batchRows;
  private final Function<Table, ClusterState> stateSupplier;
  private final RepeatedKeyDetector repeatedKeys;

  /** Holds the indexes below, and is replaced with them. */
  private ScratchMemory memory;

  /** The keys of {@code batchRows}, for each table in which a statement has looked for them. */
  private final Map<Integer, KeyFingerprintSet> writtenKeysByTableId = new HashMap<>();

  private @Nullable DeletedKeys deletedKeys;
  private @Nullable Catalog deletionCatalog;
  private int indexedDeletionCount;
  private boolean isResend;

  /**
   * {@code stateSupplier} returns the last known state, with the transaction's own catalog and its
   * steps that affect a table. {@code order} is notified if one of its segments inserts a key
   * twice.
   */
  public StatementKeyCheck(
      LoadContext context,
      BatchRows batchRows,
      Function<Table, ClusterState> stateSupplier,
      StatementOrder order) {
    repeatedKeys = new RepeatedKeyDetector(order, context.spoolDirectory());
    this.stateSupplier = stateSupplier;
    this.context = context;
    this.batchRows = batchRows;
    memory = new ScratchMemory(context.spoolDirectory());
  }

  /** Accepts insertions of stored keys, which the first attempt of the batch has stored. */
  public void markResend() {
    isResend = true;
  }

  /** Must be called after a statement is digested, and before its rows are added. */
  public void beginInsertion(Table table) {
    repeatedKeys.beginInsertion(table.id(), batchRows.countRows(table.id()) > 0);
  }

  /** Must be called for the rows of every statement other than ON CONFLICT DO NOTHING. */
  public void recordRows(Table table, Supplier<Batch> keys) {
    repeatedKeys.addKeys(table.id(), keys);
    KeyFingerprintSet writtenKeys = writtenKeysByTableId.get(table.id());
    if (writtenKeys != null) {
      writtenKeys.addKeys(keys.get());
    }
  }

  /** Appends the rows of {@code pages} whose keys are not taken, and returns their count. */
  public long appendNewRows(Table table, List<SpooledPage> pages) {
    TableRows rows = new TableRows(context, table, pages);
    if (rows.getRowCount() == 0) {
      return 0;
    }
    KeyFingerprintSet writtenKeys = getWrittenKeys(table);
    ClusterState state = stateSupplier.apply(table);
    KeyLocator locator = createLocator(table, state);
    LongAdder appendedCount = new LongAdder();
    try (var _ = context.metadata().leaseVersion(state);
        ScratchMemory statementMemory = new ScratchMemory(context.spoolDirectory())) {
      RowRoutes storedPartitions = new RowRoutes(rows.getRowCount(), statementMemory);
      new KeyGroups(context, state.catalog().partitionCount(), rows, table.primaryKey())
          .lookUpKeys(
              (page, firstRowNumber) ->
                  KeyGroups.NumberedKeys.selectKeys(
                      page.readColumns(table.primaryKey()),
                      firstRowNumber,
                      IntStream.range(0, page.getRowCount()).toArray()),
              group ->
                  storedPartitions.setPartitions(
                      group.rowNumbers(), locator.locateKeys(table, group.keys())));
      rows.processPages(
          (page, firstRowNumber) -> {
            int[] partitions = storedPartitions.getPartitions(firstRowNumber, page.getRowCount());
            return SplitPage.splitRows(page.readPage(), partitions);
          },
          split -> {
            batchRows.addSkippedKeys(table, split.storedKeys(), split.storedPartitions());
            RowPage unstored = split.unstoredRows();
            int[] rowIndexes = writtenKeys.addKeys(unstored.getKeys());
            if (rowIndexes.length < unstored.rows().rowCount()) {
              repeatedKeys.recordKeyConflict(table.id());
            }
            repeatedKeys.addKeys(table.id(), unstored::getKeys);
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
   * @return the load version that lacks the keys of the superseded insertions, if there are any
   */
  public OptionalLong supersedeRows(Table table, Batch keys, boolean areKeysRewritten) {
    if (table.primaryKey().isEmpty()
        || batchRows.countRows(table.id()) == 0
        || !Booleans.contains(getWrittenKeys(table).markKeys(keys), true)) {
      return OptionalLong.empty();
    }
    repeatedKeys.recordKeyConflict(table.id());
    ClusterState state = stateSupplier.apply(table);
    boolean supersedesInsertion = false;
    List<RowPage> keptPages = new ArrayList<>();
    try (var _ = context.metadata().leaseVersion(state);
        ScratchMemory statementMemory = new ScratchMemory(context.spoolDirectory())) {
      KeyFingerprintSet supersededKeys = new KeyFingerprintSet(statementMemory);
      KeyFingerprintSet seenKeys = new KeyFingerprintSet(statementMemory);
      supersededKeys.addKeys(keys);
      for (RowPage page : batchRows.readRows(table).toList()) {
        boolean[] isSuperseded = supersededKeys.markKeys(page.getKeys());
        if (Booleans.contains(isSuperseded, true)) {
          supersedesInsertion |= page.onConflict() != ConflictAction.REPLACE;
          checkKeys(
              page.selectRows(
                  IntStream.range(0, isSuperseded.length)
                      .filter(index -> isSuperseded[index])
                      .toArray()),
              seenKeys,
              state);
          keptPages.add(
              page.selectRows(
                  IntStream.range(0, isSuperseded.length)
                      .filter(index -> !isSuperseded[index])
                      .toArray()));
        } else {
          keptPages.add(page);
        }
      }
    }
    batchRows.replaceRows(table, keptPages, new SpoolFile(context.spoolDirectory()));
    if (!areKeysRewritten) {
      resetIndexes();
    }
    return supersedesInsertion ? OptionalLong.of(state.getLoadVersion()) : OptionalLong.empty();
  }

  /**
   * Checks the primary key of each row that the batch has for {@code table}, and its foreign keys
   * if {@code checksReferences}.
   */
  public void checkAllRows(
      Table table, boolean checksReferences, Supplier<BatchContents> contents) {
    List<ForeignKey> foreignKeys = checksReferences ? table.foreignKeys() : List.of();
    if (isResend
        || batchRows.countRows(table.id()) == 0
        || (table.primaryKey().isEmpty() && foreignKeys.isEmpty())) {
      return;
    }
    ClusterState state = stateSupplier.apply(table);
    try (var _ = context.metadata().leaseVersion(state);
        ScratchMemory statementMemory = new ScratchMemory(context.spoolDirectory())) {
      KeyFingerprintSet seenKeys = new KeyFingerprintSet(statementMemory);
      ReadVersionCheck readCheck = new ReadVersionCheck(context, contents.get(), state);
      batchRows
          .readRows(table)
          .forEach(
              page -> {
                context.checkCancellation();
                if (!table.primaryKey().isEmpty()) {
                  checkKeys(page, seenKeys, state);
                }
                foreignKeys.forEach(key -> checkReferences(page, key, readCheck));
              });
    }
  }

  /**
   * Returns a time column of the committed row that has the key of the only row of {@code page}.
   * Without a key, it returns the column's latest time, as a batch is usually resent before the
   * next.
   */
  public Optional<Object> findStoredValue(RowPage page, int columnIndex) {
    ClusterState state = context.metadata().getLastKnownState();
    Table table = state.catalog().findTable(page.table().name()).orElse(null);
    if (table == null
        || !table.primaryKey().equals(page.table().primaryKey())
        || !table.getColumnTypes().equals(page.table().getColumnTypes())) {
      return Optional.empty();
    }
    if (table.primaryKey().isEmpty()) {
      return Stream.concat(
              Stream.of(state.manifest().replicated()), state.manifest().partitions().stream())
          .map(entry -> entry.statistics().getTable(table.id()).getColumn(columnIndex).max())
          .filter(Double::isFinite)
          .max(Double::compare)
          .map(
              max ->
                  LongEncoding.decodeValue(
                      table.columns().get(columnIndex).type(), max.longValue()));
    }
    List<Object> values = new ArrayList<>();
    int[] _ =
        new KeyLocator(context, state, new DeletedKeys(state.catalog(), Set.of(), memory))
            .locateKeys(
                table,
                page.getKeys(),
                null,
                List.of(columnIndex),
                (_, stored, rowIndex) ->
                    Optional.ofNullable(stored.getValue(rowIndex, 0)).ifPresent(values::add));
    return values.stream().findFirst();
  }

  /** Must be called after a table was truncated or dropped. Frees the memory of the indexes. */
  public void resetIndexes() {
    writtenKeysByTableId.clear();
    deletedKeys = null;
    ScratchMemory previousMemory = memory;
    memory = new ScratchMemory(context.spoolDirectory());
    previousMemory.close();
  }

  @Override
  public void close() {
    repeatedKeys.close();
    memory.close();
  }

  private void checkKeys(RowPage page, KeyFingerprintSet seenKeys, ClusterState state) {
    Batch keys = page.getKeys();
    int repeatedIndex =
        Arrays.mismatch(seenKeys.addKeys(keys), IntStream.range(0, keys.rowCount()).toArray());
    if (repeatedIndex >= 0) {
      throw page.createKeyConflict(repeatedIndex, "it occurs earlier in this batch");
    }
    if (page.onConflict() != ConflictAction.REPLACE && !isResend) {
      int[] partitions = createLocator(page.table(), state).locateKeys(page.table(), keys);
      for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
        if (partitions[rowIndex] != ABSENT) {
          throw page.createKeyConflict(rowIndex, "it already exists");
        }
      }
    }
  }

  private void checkReferences(RowPage page, ForeignKey foreignKey, ReadVersionCheck readCheck) {
    ClusterState state = readCheck.state();
    Table referenced = state.catalog().getTable(foreignKey.referencedTableId());
    Batch keys =
        KeyPadding.findPadding(page.table(), foreignKey, referenced)
            .trimKeys(page.rows().selectColumns(foreignKey.columnIndexes()));
    boolean[] isWritten = getWrittenKeys(referenced).markKeys(keys);
    int[] rowIndexes =
        Arrays.stream(DistinctKeys.findKeys(keys).firstRowIndexes())
            .filter(rowIndex -> !isWritten[rowIndex])
            .toArray();
    int position =
        Ints.indexOf(
            createLocator(referenced, state).locateKeys(referenced, keys.selectRows(rowIndexes)),
            ABSENT);
    if (position >= 0) {
      throw readCheck.classifyViolation(
          KeyViolations.createMissingReference(
              referenced, page.describeRow(rowIndexes[position], foreignKey.columnIndexes())),
          page.table(),
          referenced,
          keys.selectRows(new int[] {rowIndexes[position]}));
    }
  }

  private KeyFingerprintSet getWrittenKeys(Table table) {
    return writtenKeysByTableId.computeIfAbsent(table.id(), _ -> indexRows(table));
  }

  private KeyFingerprintSet indexRows(Table table) {
    KeyFingerprintSet keys = new KeyFingerprintSet(memory);
    batchRows.readRows(table).forEach(page -> keys.addKeys(page.getKeys()));
    return keys;
  }

  private KeyLocator createLocator(Table table, ClusterState state) {
    LoadContext.checkTableUnchanged(table, state.catalog());
    if (deletedKeys == null || !state.catalog().equals(deletionCatalog)) {
      deletionCatalog = state.catalog();
      deletedKeys = new DeletedKeys(deletionCatalog, batchRows.getTruncatedTableIds(), memory);
      indexedDeletionCount = 0;
    }
    for (List<DeletedKeys.Page> deletions = batchRows.getDeletions();
        indexedDeletionCount < deletions.size();
        indexedDeletionCount++) {
      DeletedKeys.Page page = deletions.get(indexedDeletionCount);
      deletedKeys.addDeletedKeys(page.table(), page.readKeys());
    }
    return new KeyLocator(context, state, deletedKeys);
  }
}
