package dev.cohash.engine.scan;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.column.RowSelection;
import dev.cohash.engine.column.StoredRows;
import dev.cohash.engine.operator.Operator;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the rows of a table that lie in the ranges of a {@link ScanFilter}. */
public abstract sealed class TableScan implements Operator permits SequentialScan, IndexScan {
  private final int tableId;
  private final List<Integer> columnIndexes;
  private final Supplier<PartitionSnapshot> partitions;
  final ScanChunk chunk;
  PartitionSnapshot partition;
  TableSnapshot table;

  /** {@code partitions} returns the current partition. */
  TableScan(ScanFilter filter, Supplier<PartitionSnapshot> partitions) {
    this.partitions = partitions;
    tableId = filter.scan().tableId();
    columnIndexes = filter.scan().columnIndexes();
    partition = PartitionSnapshot.createEmpty(0);
    table = partition.getTable(tableId);
    chunk = new ScanChunk(filter, table);
  }

  @Override
  public void openCursor() {
    partition = partitions.get();
    table = partition.getTable(tableId, columnIndexes);
  }

  @Override
  public final Vector getColumn(int columnIndex) {
    return chunk.getColumn(columnIndex);
  }

  @Override
  public final @Nullable Offsets findOffsets(int columnIndex) {
    return chunk.findOffsets(columnIndex);
  }

  @Override
  public final void retainRows(int[] selection, int rowCount) {
    chunk.retainRows(selection, rowCount);
  }

  @Override
  public final void retainRows(RowSelection rows) {
    chunk.retainRows(rows);
  }

  @Override
  public final @Nullable ValueBounds findBounds(int columnIndex) {
    return chunk.findBounds(columnIndex);
  }

  @Override
  public final @Nullable StoredRows findStoredRows(int columnIndex) {
    return chunk.findStoredRows(columnIndexes.get(columnIndex));
  }
}
