package dev.cohash.load.routing;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.key.KeyFingerprintSet;
import dev.cohash.load.key.KeyFingerprints;
import dev.cohash.load.key.KeyIndex;
import dev.cohash.load.request.ReferenceSearch;
import dev.cohash.load.request.RowScan;
import dev.cohash.load.spool.ScratchMemory;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.rpc.load.ScanRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Routes the changes that make primary keys unique again after partitions were reverted to earlier
 * content. Of the rows with one key, that of the newest content stays. The descendants of a removed
 * row move to the row that stays, unless they are duplicates too, so no key disappears. The copies
 * of a key that is no longer split merge in its home partition. It reads no disputed replica, and
 * fails with 55000 if it needs one. See journal/lost-partitions.md.
 */
public final class KeyRepair {
  /** The keys of the rows that leave one partition. */
  private record Relocations(KeyIndex targetPartitions, KeyFingerprintSet duplicateKeys) {}

  private final LoadContext context;
  private final ClusterState state;
  private final List<Integer> revertedIndexes;
  private final Set<Integer> lostIndexes;
  private final BatchRouter.RowSink sink;
  private final ScratchMemory memory;

  /** By table id and partition index. */
  private final HashBasedTable<Integer, Integer, Relocations> relocations = HashBasedTable.create();

  private long removedRowCount;
  private long movedRowCount;

  /**
   * Prepares the check of one load version.
   *
   * @param revertedIndexes the partitions to check, newest content first; all others are newer
   * @param lostIndexes the partitions that are yet to be discarded, and so neither read nor written
   */
  public KeyRepair(
      LoadContext context,
      ClusterState state,
      List<Integer> revertedIndexes,
      Set<Integer> lostIndexes,
      BatchRouter.RowSink sink,
      ScratchMemory memory) {
    this.context = context;
    this.state = omitPartitions(state, lostIndexes);
    this.lostIndexes = lostIndexes;
    this.revertedIndexes = revertedIndexes;
    this.sink = sink;
    this.memory = memory;
  }

  /** Returns a notice for each table that changes. */
  public List<String> routeChanges() {
    List<String> notices = new ArrayList<>();
    for (Table table : state.catalog().tables()) {
      removedRowCount = 0;
      movedRowCount = 0;
      List<Integer> indexes =
          revertedIndexes.stream().filter(index -> countRows(table, index) > 0).toList();
      if (SplitKeys.supportsSplitting(table)) {
        mergeSplitCopies(table, indexes);
      } else if (table.primaryKey().isEmpty()) {
        for (int index : indexes) {
          if (hasRelocatedParents(table, index)) {
            scanRows(table, index, page -> moveKeylessRows(table, index, page.rows()));
          }
        }
      } else if (!table.isReplicated()) {
        removeDuplicates(table, indexes);
      }
      if (removedRowCount + movedRowCount > 0) {
        notices.add(
            "table \"%s\": removed %d outdated copies of rows, and moved %d rows to the partition of their key or parent"
                .formatted(table.name(), removedRowCount, movedRowCount));
      }
    }
    return notices;
  }

  /** Returns whether a key may be in two partitions although that of its parent is not. */
  private boolean mayRepeatKeys(Table table) {
    return switch (table.distribution()) {
      case Distribution.Replicated _ -> false;
      case Distribution.Hashed(List<Integer> columnIndexes) ->
          !table.primaryKey().containsAll(columnIndexes);
      case Distribution.Colocated(ForeignKey parentKey) ->
          !table.primaryKey().containsAll(parentKey.columnIndexes())
              || state
                  .manifest()
                  .findSplitKeys(state.catalog().getTable(parentKey.referencedTableId()))
                  .isPresent();
    };
  }

  private void mergeSplitCopies(Table root, List<Integer> partitionIndexes) {
    Map<Object, List<@Nullable Object>> splitRows =
        state.manifest().findSplitKeys(root).map(SplitKeys::getRowsByKey).orElse(Map.of());
    sink.setSplitRows(
        root.id(), Batch.fromRows(root.getColumnTypes(), List.copyOf(splitRows.values())));
    Set<Object> insertedKeys = new HashSet<>();
    for (int index : partitionIndexes) {
      Multiset<Object> copyCounts = HashMultiset.create();
      scanRows(
          root,
          index,
          page -> {
            for (int rowIndex = 0; rowIndex < page.rows().rowCount(); rowIndex++) {
              Object key = page.rows().getValue(rowIndex, root.primaryKey().getFirst());
              if (splitRows.containsKey(key)) {
                copyCounts.add(key);
              }
            }
            mergeFormerCopies(root, index, page, splitRows.keySet(), insertedKeys);
          });
      splitRows.forEach((key, row) -> replaceCopies(root, index, row, copyCounts.count(key)));
    }
  }

  /** A key that was split again beside its outdated copy has two in one partition. */
  private void replaceCopies(
      Table root, int partitionIndex, List<@Nullable Object> splitRow, int copyCount) {
    if (copyCount > 1) {
      Batch row = Batch.fromRows(root.getColumnTypes(), List.of(splitRow));
      Batch key = row.selectColumns(root.primaryKey());
      int[] target = {partitionIndex};
      sink.addRows(
          root.id(),
          RowRole.DELETED_KEY,
          key.selectRows(new int[copyCount]),
          repeatValue(partitionIndex, copyCount));
      sink.addRows(root.id(), RowRole.INSERTED, row, target);
      addRelocations(root, partitionIndex, key, target, _ -> false);
      removedRowCount += copyCount - 1;
    }
  }

  /** A formerly split family is rewritten in its home partition too, to gather it in one bucket. */
  private void mergeFormerCopies(
      Table root,
      int partitionIndex,
      ScanRows.Page page,
      Set<Object> splitKeys,
      Set<Object> insertedKeys) {
    Set<Long> splitHashes = Set.copyOf(page.splitHashes());
    Batch pageKeys = page.rows().selectColumns(root.primaryKey());
    long[] hashes = PartitionHash.hashKeys(pageKeys);
    int partitionCount = state.catalog().partitionCount();
    for (int rowIndex = 0; rowIndex < hashes.length; rowIndex++) {
      int homeIndex = PartitionHash.getPartition(hashes[rowIndex], partitionCount);
      Object value = Objects.requireNonNull(pageKeys.getValue(rowIndex, 0));
      if ((homeIndex == partitionIndex && !splitHashes.contains(hashes[rowIndex]))
          || lostIndexes.contains(homeIndex)
          || splitKeys.contains(value)) {
        continue;
      }
      Batch row = page.rows().selectRows(new int[] {rowIndex});
      Batch key = row.selectColumns(root.primaryKey());
      int[] target = {homeIndex};
      sink.addRows(root.id(), RowRole.DELETED_KEY, key, new int[] {partitionIndex});
      addRelocations(root, partitionIndex, key, target, _ -> false);
      if ((homeIndex == partitionIndex
              || createLocator(state).locateKeysForRepair(root, key)[0] == ABSENT)
          && insertedKeys.add(value)) {
        sink.addRows(root.id(), RowRole.INSERTED, row, target);
        movedRowCount++;
      } else {
        removedRowCount++;
      }
    }
  }

  private void removeDuplicates(Table table, List<Integer> partitionIndexes) {
    boolean comparesPartitions =
        mayRepeatKeys(table)
            || partitionIndexes.stream().anyMatch(index -> hasRelocatedParents(table, index));
    KeyIndex retainedKeys =
        new KeyIndex(
            partitionIndexes.stream().mapToLong(index -> countRows(table, index)).sum(),
            memory::allocateZeroes);
    for (int index : partitionIndexes) {
      KeyFingerprintSet repeatedKeys = new KeyFingerprintSet(memory);
      if (findRepeatedKeys(table, index, repeatedKeys) || hasRelocatedParents(table, index)) {
        scanRows(
            table,
            index,
            page -> {
              Batch rows = page.rows();
              Batch keys = rows.selectColumns(table.primaryKey());
              int[] parentTargets = findParentTargets(table, index, rows);
              insertRows(
                  table,
                  rows,
                  routeKeys(table, index, keys, parentTargets, repeatedKeys, retainedKeys));
            });
      } else if (comparesPartitions) {
        scanColumns(
            table,
            index,
            table.primaryKey(),
            page -> {
              int[] parentTargets = repeatValue(ABSENT, page.rows().rowCount());
              int[] _ =
                  routeKeys(table, index, page.rows(), parentTargets, repeatedKeys, retainedKeys);
            });
      }
    }
  }

  /**
   * Adds the keys of several rows of one partition to {@code repeatedKeys}, and returns whether
   * there are any. They arise if an update moves an outdated copy to the partition of the other.
   */
  private boolean findRepeatedKeys(
      Table table, int partitionIndex, KeyFingerprintSet repeatedKeys) {
    boolean[] hasRepeatedKey = {false};
    try (ScratchMemory scanMemory = new ScratchMemory(context.spoolDirectory())) {
      KeyFingerprintSet keys = new KeyFingerprintSet(scanMemory);
      scanColumns(
          table,
          partitionIndex,
          table.primaryKey(),
          page -> {
            BitSet repeatedRows = new BitSet();
            repeatedRows.set(0, page.rows().rowCount());
            Arrays.stream(keys.addKeys(page.rows())).forEach(repeatedRows::clear);
            repeatedKeys.addKeys(page.rows().selectRows(repeatedRows.stream().toArray()));
            hasRepeatedKey[0] |= !repeatedRows.isEmpty();
          });
    }
    return hasRepeatedKey[0];
  }

  /**
   * Deletes the rows among {@code keys} that a newer partition has too, and all of {@code
   * repeatedKeys}. Returns the partition in which each row must be inserted again, or ABSENT.
   */
  private int[] routeKeys(
      Table table,
      int partitionIndex,
      Batch keys,
      int[] parentTargets,
      KeyFingerprintSet repeatedKeys,
      KeyIndex retainedKeys) {
    int[] newerPartitions =
        createLocator(omitPartitions(state, revertedIndexes)).locateKeysForRepair(table, keys);
    KeyFingerprints fingerprints = KeyFingerprints.hashKeys(keys);
    boolean[] isRepeated = repeatedKeys.markKeys(keys);
    int[] targets = repeatValue(ABSENT, keys.rowCount());
    int[] insertions = repeatValue(ABSENT, keys.rowCount());
    int[] deletions = repeatValue(ABSENT, keys.rowCount());
    for (int rowIndex = 0; rowIndex < targets.length; rowIndex++) {
      boolean leavesWithParent = parentTargets[rowIndex] != ABSENT;
      int target = leavesWithParent ? parentTargets[rowIndex] : partitionIndex;
      if (newerPartitions[rowIndex] == ABSENT) {
        newerPartitions[rowIndex] = retainedKeys.putIfAbsent(fingerprints, rowIndex, target);
      }
      if (newerPartitions[rowIndex] != ABSENT) {
        targets[rowIndex] = newerPartitions[rowIndex];
        removedRowCount++;
      } else if (leavesWithParent || isRepeated[rowIndex]) {
        targets[rowIndex] = target;
        insertions[rowIndex] = target;
      }
      if (isRepeated[rowIndex] || (targets[rowIndex] != ABSENT && !leavesWithParent)) {
        deletions[rowIndex] = partitionIndex;
      }
    }
    sink.addRows(table.id(), RowRole.DELETED_KEY, keys, deletions);
    addRelocations(table, partitionIndex, keys, targets, index -> newerPartitions[index] != ABSENT);
    return insertions;
  }

  private Batch selectParentKeys(Table table, Batch rows) {
    return state
        .catalog()
        .findParentKeyPadding(table)
        .trimKeys(rows.selectColumns(table.findParentKey().orElseThrow().columnIndexes()));
  }

  /**
   * A row without a key is a duplicate if its parent is, and a newer partition has an equal row.
   */
  private void moveKeylessRows(Table table, int partitionIndex, Batch rows) {
    ForeignKey parentKey = table.findParentKey().orElseThrow();
    Batch parentKeys = selectParentKeys(table, rows);
    int[] targets = findParentTargets(table, partitionIndex, rows);
    boolean[] hasDuplicateParent =
        getRelocations(state.catalog().getTable(parentKey.referencedTableId()), partitionIndex)
            .duplicateKeys()
            .markKeys(parentKeys);
    int[] rowIndexes =
        IntStream.range(0, targets.length)
            .filter(index -> targets[index] != ABSENT && hasDuplicateParent[index])
            .toArray();
    try (ScratchMemory pageMemory = new ScratchMemory(context.spoolDirectory())) {
      Batch searchedKeys = parentKeys.selectRows(rowIndexes);
      KeyFingerprintSet newerRows = new KeyFingerprintSet(pageMemory);
      List<Integer> olderIndexes =
          revertedIndexes.subList(revertedIndexes.indexOf(partitionIndex), revertedIndexes.size());
      new ReferenceSearch(
              context,
              omitPartitions(state, olderIndexes),
              table,
              parentKey,
              List.of(DeletedKeys.createOutput(table, listAllColumns(table)).markForRepair()))
          .findRows(
              searchedKeys.selectRows(new KeyFingerprintSet(pageMemory).addKeys(searchedKeys)),
              result ->
                  newerRows.addKeys(
                      result.outputs().getFirst().selectColumns(table.listColumnIndexes())));
      boolean[] hasEqualRow = newerRows.markKeys(rows.selectColumns(table.listColumnIndexes()));
      for (int rowIndex : rowIndexes) {
        if (hasEqualRow[rowIndex]) {
          targets[rowIndex] = ABSENT;
          removedRowCount++;
        }
      }
    }
    insertRows(table, rows, targets);
  }

  private void insertRows(Table table, Batch rows, int[] partitions) {
    sink.addRows(table.id(), RowRole.INSERTED, rows, partitions);
    movedRowCount += Arrays.stream(partitions).filter(index -> index != ABSENT).count();
  }

  private void addRelocations(
      Table table, int partitionIndex, Batch keys, int[] targets, IntPredicate isDuplicate) {
    int[] rowIndexes =
        IntStream.range(0, targets.length).filter(index -> targets[index] != ABSENT).toArray();
    if (rowIndexes.length > 0) {
      Relocations relocated = getRelocations(table, partitionIndex);
      KeyFingerprints fingerprints = KeyFingerprints.hashKeys(keys);
      for (int rowIndex : rowIndexes) {
        int _ = relocated.targetPartitions().putIfAbsent(fingerprints, rowIndex, targets[rowIndex]);
      }
      relocated
          .duplicateKeys()
          .addKeys(keys.selectRows(Arrays.stream(rowIndexes).filter(isDuplicate).toArray()));
    }
  }

  private Relocations getRelocations(Table table, int partitionIndex) {
    return relocations
        .row(table.id())
        .computeIfAbsent(
            partitionIndex,
            _ ->
                new Relocations(
                    new KeyIndex(countRows(table, partitionIndex), memory::allocateZeroes),
                    new KeyFingerprintSet(memory)));
  }

  private boolean hasRelocatedParents(Table table, int partitionIndex) {
    return table
        .findParentKey()
        .filter(key -> relocations.contains(key.referencedTableId(), partitionIndex))
        .isPresent();
  }

  /** Returns the partition in which the parent of each row stays if it is relocated, or ABSENT. */
  private int[] findParentTargets(Table table, int partitionIndex, Batch rows) {
    if (!hasRelocatedParents(table, partitionIndex)) {
      return repeatValue(ABSENT, rows.rowCount());
    }
    ForeignKey parentKey = table.findParentKey().orElseThrow();
    Batch keys = selectParentKeys(table, rows);
    int[] targets =
        getRelocations(state.catalog().getTable(parentKey.referencedTableId()), partitionIndex)
            .targetPartitions()
            .getValues(KeyFingerprints.hashKeys(keys));
    IntStream.range(0, targets.length)
        .filter(index -> keys.columns().stream().anyMatch(column -> column.isNull(index)))
        .forEach(index -> targets[index] = ABSENT);
    return targets;
  }

  private void scanRows(Table table, int partitionIndex, Consumer<ScanRows.Page> consumer) {
    scanColumns(table, partitionIndex, listAllColumns(table), consumer);
  }

  private void scanColumns(
      Table table, int partitionIndex, List<Integer> columns, Consumer<ScanRows.Page> consumer) {
    RowScan.scanRows(
        context, state, partitionIndex, DeletedKeys.createOutput(table, columns), consumer);
  }

  private KeyLocator createLocator(ClusterState searchedState) {
    return new KeyLocator(
        context, searchedState, new DeletedKeys(state.catalog(), Set.of(), memory));
  }

  private long countRows(Table table, int partitionIndex) {
    return state.manifest().getEntry(partitionIndex).statistics().getTable(table.id()).rowCount();
  }

  /** Returns {@code state} as if the partitions were empty, so that no search asks them. */
  private static ClusterState omitPartitions(ClusterState state, Collection<Integer> indexes) {
    return state.replaceEntries(Maps.toMap(indexes, _ -> PartitionEntry.EMPTY));
  }

  private static List<Integer> listAllColumns(Table table) {
    return IntStream.range(0, table.columns().size()).boxed().toList();
  }

  private static int[] repeatValue(int value, int count) {
    int[] values = new int[count];
    Arrays.fill(values, value);
    return values;
  }
}
