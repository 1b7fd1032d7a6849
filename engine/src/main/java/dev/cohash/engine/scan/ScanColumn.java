package dev.cohash.engine.scan;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.storage.ColumnReader;
import dev.cohash.storage.ParentReader;
import dev.cohash.storage.TableSnapshot;
import dev.cohash.storage.ValueBounds;

/** Reads one stored or {@linkplain VirtualColumns virtual} column into reused arrays. */
sealed interface ScanColumn {
  Vector readRange(TableSnapshot table, int start, int rowCount);

  Vector gatherRows(TableSnapshot table, int[] ordinals, int rowCount);

  static ScanColumn createColumn(int columnIndex, DataType type) {
    return switch (columnIndex) {
      case VirtualColumns.ROW_ORDINAL -> new RowOrdinals(new OrdinalBuffer());
      case VirtualColumns.PARENT_ORDINAL ->
          new ParentOrdinals(new ParentReader(), new OrdinalBuffer());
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

  record RowOrdinals(OrdinalBuffer buffer) implements ScanColumn {
    @Override
    public Vector readRange(TableSnapshot table, int start, int rowCount) {
      Chunks.fillSequence(start, rowCount, buffer.sequence);
      return buffer.widenOrdinals(buffer.sequence, rowCount);
    }

    @Override
    public Vector gatherRows(TableSnapshot table, int[] ordinals, int rowCount) {
      return buffer.widenOrdinals(ordinals, rowCount);
    }
  }

  record ParentOrdinals(ParentReader reader, OrdinalBuffer buffer) implements ScanColumn {
    @Override
    public Vector readRange(TableSnapshot table, int start, int rowCount) {
      return buffer.widenOrdinals(reader.readRange(table, start, rowCount), rowCount);
    }

    @Override
    public Vector gatherRows(TableSnapshot table, int[] ordinals, int rowCount) {
      return buffer.widenOrdinals(reader.gatherRows(table, ordinals, rowCount), rowCount);
    }
  }

  /** Converts ordinals to a vector with tight bounds, in which -1 is NULL. */
  final class OrdinalBuffer {
    private final int[] sequence = new int[Chunks.CHUNK_SIZE];
    private final long[] values = new long[Chunks.CHUNK_SIZE];
    private final boolean[] nulls = new boolean[Chunks.CHUNK_SIZE];

    private LongVector widenOrdinals(int[] ordinals, int rowCount) {
      int min = Integer.MAX_VALUE;
      int max = 0;
      for (int row = 0; row < rowCount; row++) {
        min = Math.min(min, ordinals[row]);
        max = Math.max(max, ordinals[row]);
      }
      for (int row = 0; row < rowCount; row++) {
        values[row] = ordinals[row];
      }
      if (min >= 0) {
        return new LongVector(values, null, min, max);
      }
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = ordinals[row] < 0;
      }
      return new LongVector(values, nulls, 0, max);
    }
  }
}
