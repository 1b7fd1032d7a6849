package dev.cohash.common.vector;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends values of one type to a growing vector. Not thread-safe. */
public final class VectorBuilder {
  private static final int MIN_CAPACITY = 8;

  private enum Encoding {
    LONG,
    DOUBLE,
    TEXT,
    OBJECT
  }

  private final DataType type;
  private Encoding encoding;
  private int rowCount;
  private int capacity;
  private boolean @Nullable [] nulls;
  private long[] longs = {};
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  private double[] doubles = {};
  private @Nullable Object[] objects = {};
  private byte[] textBytes = {};
  private int[] textOffsets = {0};

  public VectorBuilder(DataType type) {
    this.type = type;
    if (type.hasLongEncoding()) {
      encoding = Encoding.LONG;
    } else if (type.kind().isFloatingPoint()) {
      encoding = Encoding.DOUBLE;
    } else {
      encoding = type.kind().isText() ? Encoding.TEXT : Encoding.OBJECT;
    }
  }

  public int getRowCount() {
    return rowCount;
  }

  public void appendNull() {
    reserveRows(1);

    if (encoding == Encoding.TEXT) {
      textOffsets[rowCount + 1] = textOffsets[rowCount];
    }
    openNulls()[rowCount++] = true;
  }

  /** Appends a long-encoded value. */
  public void appendLong(long value) {
    reserveRows(1);
    if (encoding == Encoding.OBJECT) {
      objects[rowCount++] = LongEncoding.decodeValue(type, value);
      return;
    }
    longs[rowCount++] = value;
    min = Math.min(min, value);
    max = Math.max(max, value);
  }

  public void appendDouble(double value) {
    reserveRows(1);
    doubles[rowCount++] = value;
  }

  /** Appends the UTF-8 string in {@code bytes[start, end)}. */
  public void appendText(byte[] bytes, int start, int end) {
    reserveRows(1);
    int offset = textOffsets[rowCount];
    int nextOffset = ArrayAllocator.checkLength((long) offset + end - start);
    if (nextOffset > textBytes.length) {
      int length = Math.max(nextOffset, textBytes.length * 2);
      textBytes = QueryComputation.runCharged(() -> length, () -> Arrays.copyOf(textBytes, length));
    }
    System.arraycopy(bytes, start, textBytes, offset, end - start);
    textOffsets[++rowCount] = nextOffset;
  }

  /** Appends a boxed value, or NULL. */
  public void appendValue(@Nullable Object value) {
    if (value == null) {
      appendNull();
    } else if (encoding == Encoding.TEXT) {
      byte[] bytes = ((String) value).getBytes(UTF_8);
      appendText(bytes, 0, bytes.length);
    } else if (encoding == Encoding.DOUBLE) {
      appendDouble((Double) value);
    } else if (encoding == Encoding.LONG && LongEncoding.canEncode(type, value)) {
      appendLong(LongEncoding.encodeValue(type, value));
    } else {
      switchToObjects();
      reserveRows(1);
      objects[rowCount++] = value;
    }
  }

  /** Appends one row of {@code source}, which has this builder's type. */
  public void appendRow(Vector source, int rowIndex) {
    if (source.isNull(rowIndex)) {
      appendNull();
    } else if (source instanceof LongVector vector) {
      appendLong(vector.values()[rowIndex]);
    } else if (source instanceof DoubleVector vector) {
      appendDouble(vector.values()[rowIndex]);
    } else if (source instanceof TextVector vector) {
      TextDictionary dictionary = vector.dictionary();
      int code = vector.codes()[rowIndex];
      appendText(dictionary.getBytes(), dictionary.getStart(code), dictionary.getEnd(code));
    } else {
      appendValue(requireNonNull(source.getValue(type, rowIndex)));
    }
  }

  /** Appends rows {@code [start, end)} of {@code source}, which has this builder's type. */
  public void appendRows(Vector source, int start, int end) {
    reserveRows(end - start);
    if (source instanceof LongVector vector && encoding == Encoding.LONG) {
      boolean[] sourceNulls = vector.nulls();
      System.arraycopy(vector.values(), start, longs, rowCount, end - start);
      for (int rowIndex = start; sourceNulls != null && rowIndex < end; rowIndex++) {
        if (sourceNulls[rowIndex]) {
          openNulls()[rowCount + rowIndex - start] = true;
        }
      }
      commitLongs(end - start);
      return;
    }
    for (int rowIndex = start; rowIndex < end; rowIndex++) {
      appendRow(source, rowIndex);
    }
  }

  /** Appends the rows of {@code source} at {@code rowIndexes[start, end)}. */
  public void appendSelectedRows(Vector source, int[] rowIndexes, int start, int end) {
    reserveRows(end - start);
    int offset = rowCount - start;
    if (source instanceof LongVector vector && encoding == Encoding.LONG) {
      long[] sourceValues = vector.values();
      for (int position = start; position < end; position++) {
        longs[offset + position] = sourceValues[rowIndexes[position]];
      }
      copySelectedNulls(source.nulls(), rowIndexes, start, end);
      commitLongs(end - start);
    } else if (source instanceof DoubleVector vector) {
      double[] sourceValues = vector.values();
      for (int position = start; position < end; position++) {
        doubles[offset + position] = sourceValues[rowIndexes[position]];
      }
      copySelectedNulls(source.nulls(), rowIndexes, start, end);
      rowCount += end - start;
    } else {
      for (int position = start; position < end; position++) {
        appendRow(source, rowIndexes[position]);
      }
    }
  }

  private void copySelectedNulls(
      boolean @Nullable [] sourceNulls, int[] rowIndexes, int start, int end) {
    for (int position = start; sourceNulls != null && position < end; position++) {
      if (sourceNulls[rowIndexes[position]]) {
        openNulls()[rowCount + position - start] = true;
      }
    }
  }

  /** Returns the rows appended so far. Later appends do not change them. */
  public Vector build() {
    return switch (encoding) {
      case LONG ->
          min <= max ? new LongVector(longs, nulls, min, max) : new LongVector(longs, nulls, 0, 0);
      case DOUBLE -> new DoubleVector(doubles, nulls);
      case OBJECT -> new ObjectVector(objects, nulls);
      case TEXT -> {
        int[] codes = new int[rowCount];
        Arrays.setAll(codes, rowIndex -> rowIndex);
        yield new TextVector(codes, nulls, new TextDictionary(textBytes, textOffsets, rowCount));
      }
    };
  }

  /** Counts the longs that were stored after the last row, and widens the bounds by them. */
  private void commitLongs(int addedRowCount) {
    long newMin = min;
    long newMax = max;
    for (int rowIndex = rowCount; rowIndex < rowCount + addedRowCount; rowIndex++) {
      if (nulls == null || !nulls[rowIndex]) {
        newMin = Math.min(newMin, longs[rowIndex]);
        newMax = Math.max(newMax, longs[rowIndex]);
      }
    }
    min = newMin;
    max = newMax;
    rowCount += addedRowCount;
  }

  private boolean[] openNulls() {
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    return nulls;
  }

  private void switchToObjects() {
    if (encoding == Encoding.LONG) {
      Vector narrowRows = build();
      objects = new Object[capacity];
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        objects[rowIndex] = narrowRows.getValue(type, rowIndex);
      }
      encoding = Encoding.OBJECT;
    }
  }

  /** Makes room for {@code addedRowCount} further rows. */
  public void reserveRows(int addedRowCount) {
    if (rowCount + addedRowCount <= capacity) {
      return;
    }
    capacity = Math.max(rowCount + addedRowCount, Math.max(MIN_CAPACITY, capacity * 2));
    switch (encoding) {
      case LONG -> longs = Arrays.copyOf(longs, capacity);
      case DOUBLE -> doubles = Arrays.copyOf(doubles, capacity);
      case TEXT -> textOffsets = Arrays.copyOf(textOffsets, capacity + 1);
      case OBJECT -> objects = Arrays.copyOf(objects, capacity);
    }
    if (nulls != null) {
      nulls = Arrays.copyOf(nulls, capacity);
    }
  }
}
