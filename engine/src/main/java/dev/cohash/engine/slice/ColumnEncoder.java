package dev.cohash.engine.slice;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import java.util.List;

/** Encodes chosen rows of a vector as a column of a slice. */
final class ColumnEncoder {
  static final int WITHOUT_NULLS = 0;
  static final int WITH_NULLS = 1;
  static final int BOXED = 2;

  private final SliceOutput output;
  private final ArrayAllocator allocator;
  private int[] nonNullRows = {};
  private long[] values = {};
  private long[] entryLengths = {};
  private int[] entryCodes = {};

  /** By dictionary code, the index of its entry in the slice plus 1. All 0 between calls. */
  private int[] entryNumbers = {};

  ColumnEncoder(SliceOutput output, ArrayAllocator allocator) {
    this.output = output;
    this.allocator = allocator;
  }

  /** Encodes the rows of {@code column} at {@code rows[start, start + count)}. */
  void encodeColumn(DataType type, Vector column, int[] rows, int start, int count) {
    boolean[] nulls = column.nulls();
    if (column instanceof ObjectVector) {
      VectorBuilder builder = new VectorBuilder(type);
      builder.appendSelectedRows(column, rows, start, start + count);
      byte[] bytes = new Batch(List.of(type), List.of(builder.build()), count).toBytes();
      output.writeByte(BOXED);
      output.writeVarint(bytes.length);
      output.writeBytes(bytes, 0, bytes.length);
    } else if (nulls == null) {
      output.writeByte(WITHOUT_NULLS);
      encodeValues(column, rows, start, count);
    } else {
      output.writeByte(WITH_NULLS);
      int valueCount = encodeNulls(nulls, rows, start, count);
      encodeValues(column, nonNullRows, 0, valueCount);
    }
  }

  /** Fills {@link #nonNullRows}, and returns their count. */
  private int encodeNulls(boolean[] nulls, int[] rows, int start, int count) {
    nonNullRows = allocator.growArray(nonNullRows, count);
    int valueCount = 0;
    for (int first = 0; first < count; first += Byte.SIZE) {
      int bits = 0;
      for (int bit = 0; bit < Math.min(Byte.SIZE, count - first); bit++) {
        int row = rows[start + first + bit];
        int nullBit = nulls[row] ? 1 : 0;
        bits |= nullBit << bit;
        nonNullRows[valueCount] = row;
        valueCount += 1 - nullBit;
      }
      output.writeByte(bits);
    }
    return valueCount;
  }

  private void encodeValues(Vector column, int[] rows, int start, int count) {
    values = allocator.growArray(values, count);
    long[] target = values;
    if (column instanceof LongVector longs) {
      long[] source = longs.values();
      for (int index = 0; index < count; index++) {
        target[index] = source[rows[start + index]];
      }
      output.writeLongs(target, count);
    } else if (column instanceof DoubleVector doubles) {
      double[] source = doubles.values();
      for (int index = 0; index < count; index++) {
        target[index] = Double.doubleToRawLongBits(source[rows[start + index]]);
      }
      output.writeLongs(target, count);
    } else {
      encodeText((TextVector) column, rows, start, count);
    }
  }

  private void encodeText(TextVector text, int[] rows, int start, int count) {
    TextDictionary dictionary = text.dictionary();
    entryNumbers = allocator.growArray(entryNumbers, dictionary.getEntryCount());
    entryLengths = allocator.growArray(entryLengths, count);
    entryCodes = allocator.growArray(entryCodes, count);
    int entryCount = 0;
    for (int index = 0; index < count; index++) {
      int code = text.codes()[rows[start + index]];
      if (entryNumbers[code] == 0) {
        entryCodes[entryCount] = code;
        entryLengths[entryCount] = (long) dictionary.getEnd(code) - dictionary.getStart(code);
        entryNumbers[code] = ++entryCount;
      }
      values[index] = entryNumbers[code] - 1L;
    }
    output.writeVarint(entryCount);
    output.writeLongs(entryLengths, entryCount);
    for (int index = 0; index < entryCount; index++) {
      int code = entryCodes[index];
      output.writeBytes(dictionary.getBytes(), dictionary.getStart(code), dictionary.getEnd(code));
      entryNumbers[code] = 0;
    }
    if (entryCount < count) {
      output.writeLongs(values, count);
    }
  }
}
