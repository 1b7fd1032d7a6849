package dev.cohash.engine.dimension;

import dev.cohash.common.memory.MemoryCache;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.storage.table.TableSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the live row of a table that has a key. NULL matches nothing. Immutable. */
public sealed interface KeyIndex permits DirectKeyIndex, PerfectHashIndex {
  /** The buffers of one thread. */
  final class Buffers {
    long[] hashes = {};
  }

  /**
   * Writes the ordinal of each row's key, or {@code NO_ROW}. Returns true only if every key is
   * present.
   */
  boolean findOrdinals(ColumnSource keys, int rowCount, Buffers buffers, int[] ordinals);

  /** Returns the keys by ordinal, if they are one column of sparse longs. */
  default long @Nullable [] findSparseKeys() {
    return null;
  }

  /**
   * Returns the index of {@code columns}, which are text or have a long encoding of all values. A
   * table in which two live rows have equal keys has none.
   */
  static CachedStructure<KeyIndex> openIndex(
      MemoryCache cache, TableSnapshot table, List<TableColumn> columns) {

    return new CachedStructure<>(
        cache,
        table,
        SourceKey.createKey(table, columns, true),
        allocator ->
            DirectKeyIndex.findBuilder(table, columns, allocator)
                .orElseGet(
                    () -> new PerfectHashBuilder(columns, table.getOrdinalCount(), allocator)));
  }
}
