package dev.cohash.engine.join;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.GatherBuffer;
import dev.cohash.engine.column.GatherSource;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.dimension.CachedColumn;
import dev.cohash.engine.dimension.CachedStructure;
import dev.cohash.engine.dimension.TableColumn;
import dev.cohash.storage.table.ColumnReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The right columns of a {@link DimensionJoin}, by ordinal. A stored one is read from storage until
 * those reads have paid for caching it. Confined to one thread.
 */
final class DimensionColumns implements GatherSource {
  /** Reading a packed value by its ordinal costs as much as caching this many. */
  private static final int CACHED_ROWS_PER_PACKED_READ = 64;

  /** The same for values that must be copied and interned. */
  private static final int CACHED_ROWS_PER_COPIED_READ = 4;

  private record StoredOutput(CachedStructure<CachedColumn> cached, ColumnReader reader) {}

  private final DimensionJoin join;

  /** By output; null for a computed one. */
  private final @Nullable StoredOutput[] storedOutputs;

  private final GatherBuffer[] buffers;

  DimensionColumns(DimensionJoin join) {
    this.join = join;
    storedOutputs = new StoredOutput[join.plan.right().getOutputs().size()];
    buffers = new GatherBuffer[storedOutputs.length];
    Arrays.setAll(buffers, _ -> new GatherBuffer());
    for (int index = 0; index < storedOutputs.length; index++) {
      TableColumn column = join.findStoredColumn(index);
      storedOutputs[index] =
          column == null ? null : new StoredOutput(join.openColumn(column), column.createReader());
    }
  }

  @Override
  public @Nullable NarrowColumn findNarrowColumn(int columnIndex, int rowCount) {
    StoredOutput stored = storedOutputs[columnIndex];
    if (stored == null) {
      return requireNonNull(join.findEvaluatedRows()).findNarrowColumn(columnIndex);
    }
    return stored.cached.findResult() instanceof CachedColumn.Narrow(NarrowColumn column)
        ? column
        : null;
  }

  @Override
  public Vector gatherRows(int columnIndex, int[] rows, int rowCount) {
    StoredOutput stored = storedOutputs[columnIndex];
    if (stored == null) {
      return requireNonNull(join.findEvaluatedRows())
          .gatherRows(columnIndex, rows, rowCount, buffers[columnIndex]);
    }
    if (stored.cached.findResult() instanceof CachedColumn.Wide(Vector column)) {
      return buffers[columnIndex].gatherAnyRows(column, rows, rowCount);
    }
    Vector values = stored.reader.gatherRows(join.table, rows, rowCount);
    boolean copiesValues = stored.reader.copiesValues(join.table, 0);
    stored.cached.advanceBuild(
        (long) rowCount
            * (copiesValues ? CACHED_ROWS_PER_COPIED_READ : CACHED_ROWS_PER_PACKED_READ));
    return values;
  }

  @Override
  public Vector getColumn(int columnIndex) {
    throw new UnsupportedOperationException("gatherRows returns every column");
  }
}
