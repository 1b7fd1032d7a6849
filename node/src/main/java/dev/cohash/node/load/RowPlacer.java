package dev.cohash.node.load;

import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.KeyPadding;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.rpc.load.WriteTask;
import dev.cohash.storage.key.KeyLookup;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.RowChunks;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Decides which rows of a write the partition that computed them can store, and check, by itself.
 * The coordinator routes all others: rows of other partitions, of split keys or without a parent,
 * rows that change their parent, and rows that it has to reject.
 */
final class RowPlacer {
  private final WriteTask.Target target;
  private final Table table;
  private final PartitionSnapshot partition;

  /**
   * The columns of the table that hold a root key which may be split; none below the children of
   * the root.
   */
  private final List<Integer> rootKey;

  private final long[] splitHashes;
  private final KeyPadding padding;

  RowPlacer(WriteTask.Target target, PartitionSnapshot partition) {
    this.target = target;
    this.partition = partition;
    table = target.getTable();
    padding =
        table
            .findParentKey()
            .map(key -> KeyPadding.findPadding(table, key, target.lineage().get(1)))
            .orElse(KeyPadding.NONE);
    Batch splitRows = target.splitRows();
    if (splitRows == null || target.lineage().size() > 2) {
      rootKey = List.of();
      splitHashes = new long[0];
    } else {
      rootKey = table.findParentKey().map(ForeignKey::columnIndexes).orElse(table.primaryKey());
      splitHashes =
          PartitionHash.hashKeys(splitRows.selectColumns(target.lineage().getLast().primaryKey()));
      Arrays.sort(splitHashes);
    }
  }

  /** Returns the indexes of those {@code rows} of a change that stay in the partition. */
  BitSet selectLocalRows(RowChange.Kind kind, Batch rows) {
    if (!target.stagedKinds().contains(kind)) {
      return new BitSet();
    }
    boolean isDeletion = kind == RowChange.Kind.DELETE;
    if (isDeletion && table.primaryKey().isEmpty()) {
      // The coordinator verifies that the deltas delete as many rows as they list.
      BitSet all = new BitSet();
      all.set(0, rows.rowCount());
      return all;
    }
    Function<List<Integer>, Batch> columns =
        indexes ->
            rows.selectColumns(
                isDeletion ? Lists.transform(indexes, table.primaryKey()::indexOf) : indexes);
    BitSet local =
        kind == RowChange.Kind.INSERT || table.hasColocatedKey()
            ? selectByDistribution(columns)
            : selectStoredRows(columns, isDeletion);
    if (!isDeletion) {
      clearInvalidRows(rows, local);
    }
    return local;
  }

  private BitSet selectByDistribution(Function<List<Integer>, Batch> columns) {
    BitSet local = new BitSet();
    switch (table.distribution()) {
      case Distribution.Replicated _ -> {}
      case Distribution.Hashed(List<Integer> columnIndexes) -> {
        int[] partitions =
            PartitionHash.computePartitions(columns.apply(columnIndexes), target.partitionCount());
        local.set(0, partitions.length);
        for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
          if (partitions[rowIndex] != partition.getPartitionIndex()) {
            local.clear(rowIndex);
          }
        }
      }
      case Distribution.Colocated(ForeignKey parentKey) ->
          Arrays.stream(
                  findRows(
                          target.lineage().get(1),
                          padding.trimKeys(columns.apply(parentKey.columnIndexes())))
                      .keyRowIndexes())
              .forEach(local::set);
    }
    if (!rootKey.isEmpty()) {
      long[] hashes = PartitionHash.hashKeys(columns.apply(rootKey));
      for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
        if (Arrays.binarySearch(splitHashes, hashes[rowIndex]) >= 0) {
          local.clear(rowIndex);
        }
      }
    }
    return local;
  }

  /**
   * Selects the rows whose primary key is stored here, with the same parent unless they are
   * deleted.
   */
  private BitSet selectStoredRows(Function<List<Integer>, Batch> columns, boolean isDeletion) {
    KeyLookup.Matches matches = findRows(table, columns.apply(table.primaryKey()));
    BitSet local = new BitSet();
    if (isDeletion) {
      Arrays.stream(matches.keyRowIndexes()).forEach(local::set);
      return local;
    }
    Batch newKeys = columns.apply(table.findParentKey().orElseThrow().columnIndexes());
    readParentKeys(
        matches,
        (storedKeys, start) -> {
          for (int index = 0; index < storedKeys.rowCount(); index++) {
            int rowIndex = matches.keyRowIndexes()[start + index];
            local.set(rowIndex, storedKeys.getRow(index).equals(newKeys.getRow(rowIndex)));
          }
        });
    return local;
  }

  /** Returns ranges that cover the primary keys that {@code parentKeys} reference. */
  KeyRanges coverParents(Batch parentKeys) {
    return KeyRanges.coverKeys(padding.trimKeys(parentKeys));
  }

  /** Returns ranges that cover the parent keys of the stored rows with the primary {@code keys}. */
  KeyRanges coverStoredParents(Batch keys) {
    LongStream.Builder values = LongStream.builder();
    readParentKeys(
        findRows(table, keys),
        (parentKeys, _) ->
            Arrays.stream(KeyRanges.getRangeValues(padding.trimKeys(parentKeys))).forEach(values));
    return KeyRanges.coverValues(values.build().toArray());
  }

  /** {@code consumer} receives each chunk, and the index of its first row in {@code matches}. */
  private void readParentKeys(KeyLookup.Matches matches, ObjIntConsumer<Batch> consumer) {
    List<Integer> parentKey = table.findParentKey().orElseThrow().columnIndexes();
    List<DataType> types = parentKey.stream().map(table.getColumnTypes()::get).toList();
    RowChunks.gatherChunks(
        partition.getTable(table.id()),
        parentKey.stream()
            .map(index -> new ColumnReader(index, table.columns().get(index).type()))
            .toList(),
        matches.ordinals(),
        matches.ordinals().length,
        (vectors, start, rowCount) -> consumer.accept(new Batch(types, vectors, rowCount), start));
  }

  private KeyLookup.Matches findRows(Table searched, Batch keys) {
    return new KeyLookup(keys)
        .findRows(partition.getTable(searched.id()), searched.primaryKey(), Integer.MAX_VALUE);
  }

  /** Clears the rows that violate NOT NULL, or have a value that may be too long. */
  private void clearInvalidRows(Batch rows, BitSet local) {
    for (int columnIndex = 0; columnIndex < rows.columns().size(); columnIndex++) {
      Vector column = rows.columns().get(columnIndex);
      if (column.nulls() != null && !table.columns().get(columnIndex).nullable()) {
        IntStream.range(0, rows.rowCount()).filter(column::isNull).forEach(local::clear);
      }
      if (column instanceof TextVector(int[] codes, _, TextDictionary dictionary)
          && dictionary.getBytes().length > target.maxTextBytes()) {
        IntStream.range(0, rows.rowCount())
            .filter(index -> !column.isNull(index))
            .filter(
                index ->
                    dictionary.getEnd(codes[index]) - dictionary.getStart(codes[index])
                        > target.maxTextBytes())
            .forEach(local::clear);
      }
    }
  }
}
