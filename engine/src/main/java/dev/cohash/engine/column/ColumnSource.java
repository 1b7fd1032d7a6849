package dev.cohash.engine.column;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.table.ValueBounds;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The input columns of one batch. A column is requested only if an expression needs it. */
@FunctionalInterface
public interface ColumnSource {
  /** Returns the column at {@code columnIndex} of the layout that was compiled against. */
  Vector getColumn(int columnIndex);

  /** Returns the same column as offsets, or null unless that is possible and no slower. */
  default @Nullable Offsets findOffsets(int columnIndex) {
    return null;
  }

  /** Returns the same column as codes, or null unless it comes from a table of values. */
  default @Nullable Codes findCodes(int columnIndex) {
    return null;
  }

  /** Returns bounds of a long-encoded column, or null unless they are known without reading it. */
  default @Nullable ValueBounds findBounds(int columnIndex) {
    return null;
  }

  /** Returns where a column is stored, or null unless it is a range of one stream, unchanged. */
  default @Nullable StoredRows findStoredRows(int columnIndex) {
    return null;
  }

  /** Returns a view of the first {@code types.size()} columns, valid as long as they are. */
  default Batch toBatch(List<DataType> types, int rowCount) {
    return new Batch(
        types, IntStream.range(0, types.size()).mapToObj(this::getColumn).toList(), rowCount);
  }

  /** Returns a view whose column {@code i} is column {@code columnIndexes[i]} of this source. */
  default ColumnSource selectColumns(int[] columnIndexes) {
    ColumnSource source = this;
    return new ColumnSource() {
      @Override
      public Vector getColumn(int index) {
        return source.getColumn(columnIndexes[index]);
      }

      @Override
      public @Nullable Offsets findOffsets(int index) {
        return source.findOffsets(columnIndexes[index]);
      }

      @Override
      public @Nullable Codes findCodes(int index) {
        return source.findCodes(columnIndexes[index]);
      }

      @Override
      public @Nullable StoredRows findStoredRows(int index) {
        return source.findStoredRows(columnIndexes[index]);
      }
    };
  }
}
