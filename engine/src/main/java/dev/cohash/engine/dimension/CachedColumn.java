package dev.cohash.engine.dimension;

import dev.cohash.common.memory.MemoryCache;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.storage.table.TableSnapshot;
import java.util.List;

/** A decoded column of a table, by ordinal. One with boxed values has none. */
public sealed interface CachedColumn {
  /** Text, whose dictionary has distinct entries, or longs within a narrow range. */
  record Narrow(NarrowColumn column) implements CachedColumn {}

  record Wide(Vector column) implements CachedColumn {}

  static CachedStructure<CachedColumn> openColumn(
      MemoryCache cache, TableSnapshot table, TableColumn column) {
    return new CachedStructure<>(
        cache,
        table,
        SourceKey.createKey(table, List.of(column), false),
        allocator ->
            column.type().kind().isText()
                ? new TextColumnBuilder(column, allocator)
                : new NumberColumnBuilder(column, allocator));
  }
}
