package dev.cohash.storage.bucket;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.segment.TableLayout;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What determines the buckets of a partition's rows, for each root table. A delta carries the part
 * that concerns its rows, so all replicas of a version agree and need no catalog.
 *
 * <pre>
 * rootKeys = tableCount:i32 (tableId:i32 columnCount:i32 columnIndex:i32*
 *            splitCount:i32 keyHash:i64*)*
 * </pre>
 */
public record RootKeys(Map<Integer, RootKey> keysByTableId) {
  public static final RootKeys EMPTY = new RootKeys(Map.of());

  /**
   * The keys of one root table.
   *
   * @param columnIndexes the distribution key
   * @param splitHashes the {@link PartitionHash#hashKeys} of the keys that the partition knows to
   *     be split. It learns of one with the first child that it receives after the split.
   */
  public record RootKey(List<Integer> columnIndexes, Set<Long> splitHashes) {
    public RootKey {
      columnIndexes = List.copyOf(columnIndexes);
      splitHashes = ImmutableSortedSet.copyOf(splitHashes);
    }
  }

  public RootKeys {
    keysByTableId = ImmutableSortedMap.copyOf(keysByTableId);
  }

  /**
   * Returns the columns on which a row is hashed if it does not take the bucket of a parent; none
   * for a root whose key is unknown.
   */
  public List<Integer> listHashColumns(TableLayout layout) {
    if (layout.hasParent()) {
      return layout.primaryKey().isEmpty()
          ? IntStream.range(0, layout.types().size()).boxed().toList()
          : layout.primaryKey();
    }
    RootKey key = keysByTableId.get(layout.tableId());
    return key == null ? List.of() : key.columnIndexes;
  }

  public Set<Long> getSplitHashes(int tableId) {
    RootKey key = keysByTableId.get(tableId);
    return key == null ? Set.of() : key.splitHashes;
  }

  /** Returns the union of the tables and of their split keys. */
  public RootKeys merge(RootKeys other) {
    Map<Integer, RootKey> keys = new TreeMap<>(keysByTableId);
    other.keysByTableId.forEach(
        (tableId, key) ->
            keys.put(
                tableId,
                new RootKey(
                    key.columnIndexes, Sets.union(key.splitHashes, getSplitHashes(tableId)))));
    return keys.equals(keysByTableId) ? this : new RootKeys(keys);
  }

  public void writeKeys(ByteOutput output) {
    output.writeInt(keysByTableId.size());
    keysByTableId.forEach(
        (tableId, key) -> {
          output.writeInt(tableId).writeInt(key.columnIndexes.size());
          key.columnIndexes.forEach(output::writeInt);
          output.writeInt(key.splitHashes.size());
          key.splitHashes.forEach(output::writeLong);
        });
  }

  /** Reads nothing for {@code formatVersion} 1, which has no root keys. */
  public static RootKeys readKeys(ByteBuffer input, int formatVersion) {
    Map<Integer, RootKey> keys = new TreeMap<>();
    for (int tableCount = formatVersion == 1 ? 0 : input.getInt(); tableCount > 0; tableCount--) {
      keys.put(
          input.getInt(),
          new RootKey(
              IntStream.range(0, input.getInt()).mapToObj(_ -> input.getInt()).toList(),
              IntStream.range(0, input.getInt())
                  .mapToObj(_ -> input.getLong())
                  .collect(Collectors.toSet())));
    }
    return new RootKeys(keys);
  }
}
