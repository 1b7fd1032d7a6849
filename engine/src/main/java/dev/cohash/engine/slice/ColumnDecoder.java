package dev.cohash.engine.slice;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ColumnAppender;
import dev.cohash.engine.column.ExecutionLimits;
import java.util.Arrays;

/** Concatenates one column of consecutive slices into the vector of a chunk. */
final class ColumnDecoder {
  private final DataType type;
  private final ExecutionLimits limits;

  /** For text it collects the codes, as bigints, because interning the strings again is slow. */
  private final ColumnAppender appender;

  private long[] values = {};
  private double[] doubles = {};
  private boolean[] nulls = {};
  private int[] codes = {};
  private byte[] entryBytes = {};
  private int[] entryOffsets = {0};
  private int entryCount;

  ColumnDecoder(DataType type, ExecutionLimits limits) {
    this.type = type;
    this.limits = limits;
    appender = new ColumnAppender(type.kind().isText() ? DataType.BIGINT : type, limits);
  }

  void clearRows() {
    appender.clearRows();
    entryCount = 0;
  }

  /** Appends the column at the position of {@code slice}. */
  void decodeColumn(SliceCursor slice) {
    int rowCount = slice.getRowCount();
    int form = slice.readByte();
    if (form == ColumnEncoder.BOXED) {
      byte[] bytes = new byte[(int) slice.readVarint()];
      slice.readBytes(bytes, 0, bytes.length);
      appender.appendRows(Batch.fromBytes(bytes).columns().getFirst(), rowCount);
      return;
    }
    values = limits.growArray(values, rowCount);
    int valueCount = form == ColumnEncoder.WITH_NULLS ? decodeNulls(slice, rowCount) : rowCount;
    LongVector decoded =
        type.kind().isText() ? decodeText(slice, valueCount) : slice.readLongs(values, valueCount);
    // Moves each value to its row, from the last, until no NULL precedes the remaining ones.
    for (int row = rowCount - 1, index = valueCount - 1; index >= 0 && index < row; row--) {
      values[row] = values[index];
      index -= nulls[row] ? 0 : 1;
    }
    boolean[] rowNulls = valueCount < rowCount ? nulls : null;
    if (type.kind().isFloatingPoint()) {
      doubles = limits.growArray(doubles, rowCount);
      for (int row = 0; row < rowCount; row++) {
        doubles[row] = Double.longBitsToDouble(values[row]);
      }
      appender.appendRows(new DoubleVector(doubles, rowNulls), rowCount);
    } else {
      appender.appendRows(new LongVector(values, rowNulls, decoded.min(), decoded.max()), rowCount);
    }
  }

  /** Returns the rows since {@link #clearRows}, valid until its next call. */
  Vector getVector() {
    Vector rows = appender.getVector();
    if (!type.kind().isText()) {
      return rows;
    }
    int rowCount = appender.getRowCount();
    long[] wideCodes = ((LongVector) rows).values();
    codes = limits.growArray(codes, rowCount);
    for (int row = 0; row < rowCount; row++) {
      codes[row] = (int) wideCodes[row];
    }
    // A dictionary is immutable, so it cannot share the reused arrays.
    return new TextVector(
        codes,
        rows.nulls(),
        new TextDictionary(
            Arrays.copyOf(entryBytes, entryOffsets[entryCount]),
            Arrays.copyOf(entryOffsets, entryCount + 1),
            entryCount));
  }

  /** Fills {@link #nulls}, and returns the number of non-NULL rows. */
  private int decodeNulls(SliceCursor slice, int rowCount) {
    nulls = limits.growArray(nulls, (long) rowCount + Byte.SIZE);
    int valueCount = rowCount;
    for (int first = 0; first < rowCount; first += Byte.SIZE) {
      int bits = slice.readByte() & 0xFF;
      valueCount -= Integer.bitCount(bits);
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        nulls[first + bit] = ((bits >> bit) & 1) != 0;
      }
    }
    return valueCount;
  }

  /** Appends the entries of a slice, and returns the codes of its values in {@link #values}. */
  private LongVector decodeText(SliceCursor slice, int valueCount) {
    int firstCode = entryCount;
    int addedCount = (int) slice.readVarint();
    long[] lengths = slice.readLongs(values, addedCount).values();
    entryOffsets = limits.growArray(entryOffsets, entryCount + addedCount + 1L);
    for (int index = 0; index < addedCount; index++, entryCount++) {
      entryOffsets[entryCount + 1] = Math.toIntExact(entryOffsets[entryCount] + lengths[index]);
    }
    entryBytes = limits.growArray(entryBytes, entryOffsets[entryCount]);
    int offset = entryOffsets[firstCode];
    slice.readBytes(entryBytes, offset, entryOffsets[entryCount] - offset);
    boolean hasCodes = addedCount < valueCount;
    long[] sliceCodes = slice.readLongs(values, hasCodes ? valueCount : 0).values();
    for (int index = 0; index < valueCount; index++) {
      values[index] = firstCode + (hasCodes ? sliceCodes[index] : index);
    }
    return new LongVector(values, null);
  }
}
