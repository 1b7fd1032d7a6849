package dev.cohash.storage.table;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.segment.RunWriter.ColumnSource;

/** Adapts vectors and stored columns to {@link ColumnSource}. */
public final class ColumnSources {
  private ColumnSources() {}

  public static ColumnSource wrapVector(Vector vector) {
    return new ColumnSource() {
      @Override
      public Vector readRows(int start, int count) {
        return vector;
      }

      @Override
      public int getOffset(int start) {
        return start;
      }

      @Override
      public boolean hasWideValues() {
        return vector instanceof ObjectVector;
      }
    };
  }

  public static ColumnSource createNulls(DataType type) {
    return (_, count) -> {
      VectorBuilder builder = new VectorBuilder(type);
      while (builder.getRowCount() < count) {
        builder.appendNull();
      }
      return builder.build();
    };
  }

  /** Returns a column of {@code table} in ordinal order. */
  public static ColumnSource scanColumn(TableSnapshot table, int columnIndex, DataType type) {
    ColumnReader reader = new ColumnReader(columnIndex, type);
    return new ColumnSource() {
      @Override
      public Vector readRows(int start, int count) {
        return reader.readRange(table, start, count);
      }

      @Override
      public int getChunkRowCount(int start, int count) {
        return RowChunks.limitRowCount(
            count, reader.getMaxValueByteCount(table, start, start + count - 1));
      }
    };
  }

  /** Returns a column of {@code table} in the order of {@code ordinals}. */
  public static ColumnSource gatherColumn(
      TableSnapshot table, int columnIndex, DataType type, IntArray ordinals) {
    ColumnReader reader = new ColumnReader(columnIndex, type);
    int[] buffer = new int[Math.min(ordinals.getLength(), BLOCK_ROW_COUNT)];
    boolean hasFixedSize = type.hasLongEncoding() && !table.hasWideValues(columnIndex);
    return new ColumnSource() {
      @Override
      public Vector readRows(int start, int count) {
        ordinals.copyTo(start, count, buffer);
        return reader.gatherRows(table, buffer, count);
      }

      @Override
      public int getChunkRowCount(int start, int count) {
        if (hasFixedSize) {
          return count;
        }
        ordinals.copyTo(start, count, buffer);
        return RowChunks.limitRowCount(count, reader.getMaxValueByteCount(table, buffer, count));
      }

      @Override
      public boolean hasWideValues() {
        return table.hasWideValues(columnIndex);
      }
    };
  }
}
