package dev.cohash.load.spool;

import com.google.common.primitives.Longs;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A {@link RowPage} in a spool file, whose columns can be read separately. Thread-safe. */
public final class SpooledPage {
  private final SpoolFile spool;
  private final Table table;
  private final ConflictAction onConflict;
  private final int rowCount;
  private final SpoolFile.Extent extent;

  /** Where each column starts in {@code extent}, and then the line numbers, and then its end. */
  private final int[] columnOffsets;

  /** Writes {@code page}, which has at least one row, to {@code spool}. */
  public SpooledPage(RowPage page, SpoolFile spool) {
    this.spool = spool;
    table = page.table();
    onConflict = page.onConflict();
    rowCount = page.rows().rowCount();
    List<DataType> types = new ArrayList<>(page.rows().types());
    List<Vector> columns = new ArrayList<>(page.rows().columns());
    types.add(DataType.BIGINT);
    long[] lines = page.lineNumbers();
    columns.add(new LongVector(lines, null, Longs.min(lines), Longs.max(lines)));
    int[] rowIndexes = IntStream.range(0, rowCount).toArray();
    ColumnPacker packer = new ColumnPacker(rowCount * columns.size() * Integer.BYTES);
    columnOffsets = new int[columns.size() + 1];
    for (int index = 0; index < columns.size(); index++) {
      packer.packColumn(types.get(index), columns.get(index), rowIndexes, 0, rowCount);
      columnOffsets[index + 1] = packer.getByteCount();
    }
    extent = packer.writeColumns(spool);
  }

  public Table getTable() {
    return table;
  }

  public ConflictAction getOnConflict() {
    return onConflict;
  }

  public int getRowCount() {
    return rowCount;
  }

  /** Returns at least the heap that {@link #readColumns} takes, except for wide numerics. */
  public long estimateByteCount(List<Integer> columnIndexes) {
    return columnIndexes.stream()
        .mapToLong(
            index ->
                Math.max(
                    (long) Long.BYTES * rowCount, columnOffsets[index + 1] - columnOffsets[index]))
        .sum();
  }

  public long estimateByteCount() {
    return estimateByteCount(IntStream.range(0, table.columns().size()).boxed().toList());
  }

  public Batch readColumns(List<Integer> columnIndexes) {
    List<DataType> types = columnIndexes.stream().map(table.getColumnTypes()::get).toList();
    List<Vector> columns = new ArrayList<>();
    for (int columnIndex : columnIndexes) {
      columns.add(readRange(List.of(types.get(columns.size())), columnIndex).columns().getFirst());
    }
    return new Batch(types, columns, rowCount);
  }

  public Batch readRows() {
    return readRange(table.getColumnTypes(), 0);
  }

  public RowPage readPage() {
    Vector lineNumbers =
        readRange(List.of(DataType.BIGINT), table.columns().size()).columns().getFirst();
    return new RowPage(table, onConflict, readRows(), ((LongVector) lineNumbers).values());
  }

  private Batch readRange(List<DataType> types, int firstColumnIndex) {
    return ColumnPacker.unpackColumns(
        types,
        rowCount,
        spool.readBytes(
            extent.selectRange(
                columnOffsets[firstColumnIndex], columnOffsets[firstColumnIndex + types.size()])));
  }
}
