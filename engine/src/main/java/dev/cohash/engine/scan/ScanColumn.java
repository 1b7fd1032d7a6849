package dev.cohash.engine.scan;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.storage.table.ColumnReader;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;

/** Reads one stored or {@linkplain VirtualColumns virtual} column into reused arrays. */
sealed interface ScanColumn {
  Vector readRange(TableSnapshot table, int start, int rowCount);

  Vector gatherRows(TableSnapshot table, int[] ordinals, int rowCount);

  static ScanColumn createColumn(int columnIndex, DataType type) {
    return switch (columnIndex) {
      case VirtualColumns.ROW_ORDINAL ->
          new RowOrdinals(new int[Chunks.CHUNK_SIZE], new long[Chunks.CHUNK_SIZE]);
      case VirtualColumns.PARENT_ORDINAL -> new Stored(ColumnReader.createParentOrdinalReader());
      default -> new Stored(new ColumnReader(columnIndex, type));
    };
  }

  record Stored(ColumnReader reader) implements ScanColumn {
    @Override
    public Vector readRange(TableSnapshot table, int start, int rowCount) {
      return reader.readRange(table, start, rowCount);
    }

    @Override
    public Vector gatherRows(TableSnapshot table, int[] ordinals, int rowCount) {
      return reader.gatherRows(table, ordinals, rowCount);
    }

    ValueBounds readBounds(TableSnapshot table, int start, int rowCount) {
      return reader.readBounds(table, start, rowCount);
    }
  }

  record RowOrdinals(int[] sequence, long[] values) implements ScanColumn {
    @Override
    public Vector readRange(TableSnapshot table, int start, int rowCount) {
      Chunks.fillSequence(start, rowCount, sequence);
      Kernels.getCurrent().widenInts(sequence, 0, rowCount, values);
      return new LongVector(values, null, start, start + rowCount - 1L);
    }

    @Override
    public Vector gatherRows(TableSnapshot table, int[] ordinals, int rowCount) {
      Kernels.getCurrent().widenInts(ordinals, 0, rowCount, values);
      return LongValues.tightenBounds(new LongVector(values, null), rowCount);
    }
  }
}
