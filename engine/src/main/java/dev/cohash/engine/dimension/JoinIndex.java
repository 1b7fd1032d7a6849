package dev.cohash.engine.dimension;

import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.memory.MemoryCache;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.column.StoredRows;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.storage.segment.StoredColumn;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Probes a {@link KeyIndex}, and remembers the results for each stored row of the probing table. A
 * later query reads those ordinals in sequence, and neither decodes nor hashes the keys. They take
 * four bytes a row, so they are the first entries to be evicted. Confined to one thread.
 */
public final class JoinIndex {
  /** The many streams of small partitions would take more time to find than to probe. */
  private static final int MIN_STREAM_ROW_COUNT = 1 << 14;

  /** A stream gets its array once one row in this many has been probed. */
  private static final int MIN_PROBED_SHARE_DIVISOR = 8;

  /** An element is the ordinal minus this, so that 0 means that the row was not yet probed. */
  private static final int UNKNOWN_ROW = NO_ROW - 1;

  /** The ordinals from an earlier index of the columns are replaced. */
  private record CacheKey(int tableId, List<TableColumn> keyColumns) {}

  /** Threads that race to store an element store the same value. */
  private static final class StreamOrdinals {
    final SourceKey indexKey;
    long probeCount;
    volatile int @Nullable [] elements;

    StreamOrdinals(SourceKey indexKey) {
      this.indexKey = indexKey;
    }
  }

  private final MemoryCache cache;
  private final SourceKey indexKey;
  private final CacheKey cacheKey;
  private final KeyIndex.Buffers buffers = new KeyIndex.Buffers();
  private final IdentityHashMap<StoredColumn, MemoryCache.Entry<StreamOrdinals>> entries =
      new IdentityHashMap<>();

  public JoinIndex(MemoryCache cache, int tableId, CachedStructure<KeyIndex> index) {
    this.cache = cache;
    indexKey = index.getKey();
    cacheKey = new CacheKey(tableId, indexKey.columns());
  }

  /** Like {@link KeyIndex#findOrdinals}. {@code ordinals} has room for a whole chunk. */
  public boolean findOrdinals(KeyIndex index, ColumnSource keys, int rowCount, int[] ordinals) {
    StoredRows stored =
        index instanceof PerfectHashIndex && cacheKey.keyColumns.size() == 1
            ? keys.findStoredRows(0)
            : null;
    int[] elements =
        stored == null || stored.streamRowCount() < MIN_STREAM_ROW_COUNT
            ? null
            : findElements(stored);
    if (stored == null || elements == null) {
      return index.findOrdinals(keys, rowCount, buffers, ordinals);
    }
    stored.rows().copyInts(elements, stored.start(), ordinals);
    Chunks.addToInts(ordinals, UNKNOWN_ROW, rowCount, ordinals);
    long minOrdinal = Kernels.getCurrent().computeIntBounds(ordinals, rowCount).min();
    if (minOrdinal > UNKNOWN_ROW) {
      return minOrdinal > NO_ROW;
    }
    boolean matchesAllRows = index.findOrdinals(keys, rowCount, buffers, ordinals);
    storeOrdinals(ordinals, stored.rows(), stored.start(), elements);
    return matchesAllRows;
  }

  private static void storeOrdinals(int[] ordinals, RowSelection rows, int start, int[] elements) {
    int[] positions = rows.getPositions();
    for (int row = 0, rowCount = rows.getRowCount(); row < rowCount; row++) {
      elements[start + positions[row]] = ordinals[row] - UNKNOWN_ROW;
    }
  }

  private int @Nullable [] findElements(StoredRows stored) {
    MemoryCache.Entry<StreamOrdinals> entry =
        entries.computeIfAbsent(
            stored.stream(),
            stream ->
                cache.getEntry(
                    stream, cacheKey, MemoryCache.Priority.LOW, _ -> new StreamOrdinals(indexKey)));
    StreamOrdinals ordinals = entry.findValue();
    if (ordinals == null || !ordinals.indexKey.equals(indexKey)) {
      entry.evictValue();
      entries.remove(stored.stream());
      return null;
    }
    if (ordinals.elements == null) {
      synchronized (ordinals) {
        ordinals.probeCount += stored.rows().getRowCount();
        if (ordinals.elements == null
            && ordinals.probeCount * MIN_PROBED_SHARE_DIVISOR >= stored.streamRowCount()) {
          ordinals.probeCount = 0;
          if (entry.tryReserveBytes((long) stored.streamRowCount() * Integer.BYTES)) {
            ordinals.elements = new int[stored.streamRowCount()];
          }
        }
      }
    }
    return ordinals.elements;
  }
}
