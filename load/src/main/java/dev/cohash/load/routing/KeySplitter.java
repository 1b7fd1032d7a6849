package dev.cohash.load.routing;

import static dev.cohash.load.key.KeyIndex.ABSENT;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.spool.PageSizes;
import dev.cohash.load.spool.SpooledPage;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the split keys of one root table during one routing of a batch: adds the keys that have
 * become heavy, and repeats each change of a split key's root row in every partition. The calls are
 * {@link #deleteCopies}, {@link #detectKeys}, {@link #captureRows}, {@link #writeCopies}, and then
 * the getters.
 */
final class KeySplitter {
  /** Every query of the table carries its split keys and their rows. */
  private static final int MAX_SPLIT_KEY_COUNT = 100;

  /** A key stays whole if the copies of its root row would have more bytes. */
  private static final long MAX_COPIED_BYTE_COUNT = 256 << 20;

  /** Written by each batch that changes the split rows, so that any two of them conflict. */
  private static final KeyRanges SPLIT_ROWS_LOCK =
      KeyRanges.coverValues(new long[] {Long.MIN_VALUE});

  private final LoadContext context;
  private final ClusterState state;
  private final Table root;
  private final KeyLocator locator;
  private final Map<Object, List<@Nullable Object>> rowsByKey = new LinkedHashMap<>();
  private final Set<Object> newKeys = new LinkedHashSet<>();

  /** The rows that the batch writes for split and new keys. */
  private final Map<Object, List<@Nullable Object>> writtenRows = new ConcurrentHashMap<>();

  private KeyRanges changedKeys = KeyRanges.EMPTY;

  KeySplitter(LoadContext context, ClusterState state, Table root, KeyLocator locator) {
    this.context = context;
    this.state = state;
    this.root = root;
    this.locator = locator;
    state.manifest().findSplitKeys(root).map(SplitKeys::getRowsByKey).ifPresent(rowsByKey::putAll);
  }

  /** Deletes the copies of the split keys among {@code keys}, which makes those keys regular. */
  void deleteCopies(Batch keys, BatchRouter.RowSink sink) {
    for (int rowIndex : findSplitRows(keys)) {
      if (rowsByKey.remove(keys.getValue(rowIndex, 0)) != null) {
        Batch key = keys.selectRows(new int[] {rowIndex});
        copyRow(key, key, RowRole.DELETED_KEY, sink);
      }
    }
  }

  /**
   * Finds the keys that the child rows among {@code pages} make heavy, alone or with stored rows.
   */
  void detectKeys(List<SpooledPage> pages, boolean countsStoredRows) {
    if (Objects.equals(root.splitThreshold(), Table.SPLITTING_DISABLED)
        || state.catalog().partitionCount() == 1) {
      return;
    }
    for (Table child : state.catalog().tables()) {
      if (child.distribution() instanceof Distribution.Colocated(ForeignKey parentKey)
          && parentKey.referencedTableId() == root.id()) {
        List<SpooledPage> childPages =
            pages.stream().filter(page -> page.getTable().id() == child.id()).toList();
        if (!childPages.isEmpty()) {
          newKeys.addAll(
              new HeavyKeyDetector(context, state, root, parentKey.columnIndexes(), childPages)
                  .findHeavyKeys(
                      rowsByKey.keySet(),
                      MAX_SPLIT_KEY_COUNT - rowsByKey.size() - newKeys.size(),
                      keys -> countsStoredRows ? readStoredRows(keys).keySet() : Set.of()));
        }
      }
    }
  }

  /** Returns a sink that passes root rows on to {@code sink}, and records those to be copied. */
  BatchRouter.RowSink captureRows(BatchRouter.RowSink sink) {
    if (rowsByKey.isEmpty() && newKeys.isEmpty()) {
      return sink;
    }
    return (tableId, role, rows, partitions) -> {
      for (int rowIndex = 0; rowIndex < partitions.length; rowIndex++) {
        Object key = Objects.requireNonNull(rows.getValue(rowIndex, root.primaryKey().getFirst()));
        if (partitions[rowIndex] != ABSENT
            && (rowsByKey.containsKey(key) || newKeys.contains(key))) {
          writtenRows.put(key, rows.getRow(rowIndex));
        }
      }
      sink.addRows(tableId, role, rows, partitions);
    };
  }

  /** Copies the root rows of new keys, and the replaced ones of split keys, with {@code role}. */
  void writeCopies(RowRole role, BatchRouter.RowSink sink) {
    Map<Object, List<@Nullable Object>> rows =
        readStoredRows(newKeys.stream().filter(key -> !writtenRows.containsKey(key)).toList());
    rows.putAll(writtenRows);
    List<Object> keys = new ArrayList<>(rowsByKey.keySet());
    keys.addAll(newKeys);
    // A new key without a root row fails the foreign key check of its children.
    keys.retainAll(rows.keySet());
    for (Object key : keys) {
      List<@Nullable Object> row = Objects.requireNonNull(rows.get(key));
      Batch copy = Batch.fromRows(root.getColumnTypes(), List.of(row));
      if (!rowsByKey.containsKey(key)
          && PageSizes.measureRows(copy) * state.catalog().partitionCount()
              > MAX_COPIED_BYTE_COUNT) {
        continue;
      }
      rowsByKey.put(key, row);
      copyRow(copy, copy.selectColumns(root.primaryKey()), role, sink);
    }
  }

  /** Returns the indexes of the split keys in {@code keys}. */
  int[] findSplitRows(Batch keys) {
    return IntStream.range(0, rowsByKey.isEmpty() ? 0 : keys.rowCount())
        .filter(rowIndex -> rowsByKey.containsKey(keys.getValue(rowIndex, 0)))
        .toArray();
  }

  boolean hasChanges() {
    return changedKeys.bounds().length > 0;
  }

  /** Returns the root keys that no concurrent batch may write. */
  KeyRanges getChangedKeys() {
    return changedKeys;
  }

  /** Returns a hash of the new split rows and of which of them were copied. */
  long hashChanges() {
    Hasher hasher = Hashing.murmur3_128().newHasher();
    Arrays.stream(changedKeys.bounds()).forEach(hasher::putLong);
    return hasher.putBytes(getSplitRows().toBytes()).hash().asLong();
  }

  Batch getSplitRows() {
    return Batch.fromRows(root.getColumnTypes(), List.copyOf(rowsByKey.values()));
  }

  /** Sends {@code row} to every partition but the home partition of {@code key}. */
  private void copyRow(Batch row, Batch key, RowRole role, BatchRouter.RowSink sink) {
    int partitionCount = state.catalog().partitionCount();
    int homePartition = PartitionHash.computePartitions(key, partitionCount)[0];
    int[] partitions =
        IntStream.range(0, partitionCount).filter(index -> index != homePartition).toArray();
    int pageRowCount =
        Math.clamp(PageSizes.MAX_BYTE_COUNT / PageSizes.measureRows(row), 1, partitionCount);
    for (int start = 0; start < partitions.length; start += pageRowCount) {
      int[] pagePartitions =
          Arrays.copyOfRange(partitions, start, Math.min(partitions.length, start + pageRowCount));
      sink.addRows(root.id(), role, row.selectRows(new int[pagePartitions.length]), pagePartitions);
    }
    changedKeys = changedKeys.computeUnion(SPLIT_ROWS_LOCK).computeUnion(KeyRanges.coverKeys(key));
  }

  private Map<Object, List<@Nullable Object>> readStoredRows(List<Object> keys) {
    Map<Object, List<@Nullable Object>> rows = new HashMap<>();
    if (!keys.isEmpty()) {
      try {
        locator.readRows(
            root,
            Batch.fromRows(
                root.primaryKey().stream().map(root.getColumnTypes()::get).toList(),
                keys.stream().map(key -> List.of(key)).toList()),
            (keyIndex, values, rowIndex) -> rows.put(keys.get(keyIndex), values.getRow(rowIndex)));
      } catch (SqlException e) {
        // The load continues without splitting a key whose row is disputed.
        if (e.getSqlState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
          throw e;
        }
      }
    }
    return rows;
  }
}
