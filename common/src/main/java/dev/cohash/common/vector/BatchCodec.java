package dev.cohash.common.vector;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The little-endian encoding of a {@link Batch} between processes.
 *
 * <pre>
 * batch   = rowCount:i32 columnCount:i32 (type vector)*
 * type    = kind:u8 precision:i32 scale:i32 [elementType]
 * vector  = hasNulls:u8 [null:u8 per row] encoding:u8 payload
 * LONG    = min:i64 max:i64 value:i64 per row
 * DOUBLE  = value:f64 per row
 * TEXT    = offset:i32 per row and one more, then the UTF-8 bytes
 * OBJECT  = per non-NULL row: scale:i32 length:i32 unscaled bytes (numeric),
 *           months:i32 days:i32 micros:i64 (interval), or length:i32 vector (array)
 * </pre>
 *
 * A LONG or DOUBLE vector may instead be packed, with its arrays as {@link PackedLongs}:
 *
 * <pre>
 * vector  = 2:u8 encoding:u8 [min:i64 max:i64] hasNulls:u8 [nullFlags] nonNullValues
 * </pre>
 */
final class BatchCodec {
  private static final byte LONG = 0;
  private static final byte DOUBLE = 1;
  private static final byte TEXT = 2;
  private static final byte OBJECT = 3;
  private static final byte PACKED_VECTOR = 2;

  /** Packing a smaller batch saves too little. */
  private static final int MIN_PACKED_ROW_COUNT = 64;

  private static final List<TypeKind> KINDS = List.of(TypeKind.values());

  private ByteBuffer buffer;

  private BatchCodec(ByteBuffer buffer) {
    this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
  }

  static byte[] encodePackedBatch(Batch batch) {
    byte[] bytes = encodeBatch(batch, batch.rowCount() >= MIN_PACKED_ROW_COUNT);
    // The padding to a bit per row lets the decoder reject a row count before it allocates.
    int minLength = Math.ceilDiv(batch.rowCount(), Byte.SIZE);
    return bytes.length < minLength ? Arrays.copyOf(bytes, minLength) : bytes;
  }

  static long getDecodedByteCount(byte[] bytes) {
    ByteBuffer header = new BatchCodec(ByteBuffer.wrap(bytes)).buffer;
    return Math.max(bytes.length, (long) header.getInt() * header.getInt() * Long.BYTES);
  }

  static byte[] encodeBatch(Batch batch, boolean packsNumbers) {
    int columnCount = batch.columns().size();
    BatchCodec codec =
        new BatchCodec(ByteBuffer.allocate(8 + columnCount * (32 + batch.rowCount() * 8)));
    codec.buffer.putInt(batch.rowCount()).putInt(columnCount);
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      DataType type = batch.types().get(columnIndex);
      codec.writeType(type);
      Vector vector = batch.columns().get(columnIndex);
      if (packsNumbers && (vector instanceof LongVector || vector instanceof DoubleVector)) {
        codec.writePackedVector(vector, batch.rowCount());
      } else {
        codec.writeVector(type, vector, batch.rowCount());
      }
    }
    byte[] bytes = new byte[codec.buffer.position()];
    codec.buffer.get(0, bytes);
    return bytes;
  }

  static Batch decodeBatch(byte[] bytes) {
    BatchCodec codec = new BatchCodec(ByteBuffer.wrap(bytes));
    int rowCount = codec.buffer.getInt();
    int columnCount = codec.buffer.getInt();
    List<DataType> types = new ArrayList<>();
    List<Vector> columns = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      types.add(codec.readType());
      columns.add(codec.readVector(types.getLast(), rowCount));
    }
    return new Batch(types, columns, rowCount);
  }

  @SuppressWarnings("EnumOrdinal") // Processes of one cluster run the same release.
  private void writeType(DataType type) {
    reserveBytes(9).put((byte) type.kind().ordinal()).putInt(type.precision()).putInt(type.scale());
    if (type.elementType() != null) {
      writeType(type.elementType());
    }
  }

  private DataType readType() {
    TypeKind kind = KINDS.get(buffer.get());
    return new DataType(
        kind, buffer.getInt(), buffer.getInt(), kind == TypeKind.ARRAY ? readType() : null);
  }

  private void writeVector(DataType type, Vector vector, int rowCount) {
    boolean[] nulls = vector.nulls();
    reserveBytes(24 + rowCount * 9L).put((byte) (nulls == null ? 0 : 1));
    for (int rowIndex = 0; nulls != null && rowIndex < rowCount; rowIndex++) {
      buffer.put((byte) (nulls[rowIndex] ? 1 : 0));
    }
    switch (vector) {
      case LongVector longs -> {
        buffer.put(LONG).putLong(longs.min()).putLong(longs.max());
        buffer.asLongBuffer().put(longs.values(), 0, rowCount);
        skipBytes(rowCount * Long.BYTES);
      }
      case DoubleVector doubles -> {
        buffer.put(DOUBLE).asDoubleBuffer().put(doubles.values(), 0, rowCount);
        skipBytes(rowCount * Double.BYTES);
      }
      case TextVector text -> writeText(text, rowCount);
      case ObjectVector objects -> {
        buffer.put(OBJECT);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          if (!objects.isNull(rowIndex)) {
            writeObject(type, requireNonNull(objects.values()[rowIndex]));
          }
        }
      }
    }
  }

  private void writePackedVector(Vector vector, int rowCount) {
    reserveBytes(18 + 2 * PackedLongs.getMaxByteCount(rowCount)).put(PACKED_VECTOR);
    long[] values = new long[rowCount];
    if (vector instanceof LongVector longs) {
      buffer.put(LONG).putLong(longs.min()).putLong(longs.max());
      System.arraycopy(longs.values(), 0, values, 0, rowCount);
    } else {
      buffer.put(DOUBLE);
      double[] doubles = ((DoubleVector) vector).values();
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        values[rowIndex] = Double.doubleToRawLongBits(doubles[rowIndex]);
      }
    }
    boolean[] nulls = vector.nulls();
    int valueCount = rowCount;
    if (nulls != null) {
      long[] nullFlags = new long[rowCount];
      valueCount = 0;
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        nullFlags[rowIndex] = nulls[rowIndex] ? 1 : 0;
        values[valueCount] = values[rowIndex];
        valueCount += nulls[rowIndex] ? 0 : 1;
      }
      PackedLongs.writeValues(nullFlags, rowCount, buffer.put((byte) 1));
    } else {
      buffer.put((byte) 0);
    }
    PackedLongs.writeValues(values, valueCount, buffer);
  }

  private Vector readPackedVector(int rowCount) {
    checkArgument(
        rowCount >= 0 && rowCount / Byte.SIZE <= buffer.capacity(),
        "%s rows exceed what %s bytes can hold",
        rowCount,
        buffer.capacity());
    boolean isLong = buffer.get() == LONG;
    long min = isLong ? buffer.getLong() : 0;
    long max = isLong ? buffer.getLong() : 0;
    long[] values = new long[rowCount];
    boolean[] nulls = buffer.get() == 0 ? null : new boolean[rowCount];
    int valueCount = rowCount;
    if (nulls != null) {
      PackedLongs.readValues(buffer, values, rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        nulls[rowIndex] = values[rowIndex] != 0;
        valueCount -= nulls[rowIndex] ? 1 : 0;
      }
    }
    PackedLongs.readValues(buffer, values, valueCount);
    for (int rowIndex = rowCount - 1; nulls != null && rowIndex >= 0; rowIndex--) {
      values[rowIndex] = nulls[rowIndex] ? 0 : values[--valueCount];
    }
    if (isLong) {
      return new LongVector(values, nulls, min, max);
    }
    double[] doubles = new double[rowCount];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      doubles[rowIndex] = Double.longBitsToDouble(values[rowIndex]);
    }
    return new DoubleVector(doubles, nulls);
  }

  private Vector readVector(DataType type, int rowCount) {
    byte header = buffer.get();
    if (header == PACKED_VECTOR) {
      return readPackedVector(rowCount);
    }
    checkRemaining(rowCount);
    boolean[] nulls = header == 0 ? null : new boolean[rowCount];
    for (int rowIndex = 0; nulls != null && rowIndex < rowCount; rowIndex++) {
      nulls[rowIndex] = buffer.get() != 0;
    }
    byte encoding = buffer.get();
    return switch (encoding) {
      case LONG -> {
        LongVector vector =
            new LongVector(new long[rowCount], nulls, buffer.getLong(), buffer.getLong());
        buffer.asLongBuffer().get(vector.values());
        skipBytes(rowCount * Long.BYTES);
        yield vector;
      }
      case DOUBLE -> {
        double[] values = new double[rowCount];
        buffer.asDoubleBuffer().get(values);
        skipBytes(rowCount * Double.BYTES);
        yield new DoubleVector(values, nulls);
      }
      case TEXT -> readText(nulls, rowCount);
      case OBJECT -> {
        @Nullable Object[] values = new Object[rowCount];
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          values[rowIndex] = nulls != null && nulls[rowIndex] ? null : readObject(type);
        }
        yield new ObjectVector(values, nulls);
      }
      default -> throw new IllegalArgumentException("unknown vector encoding " + encoding);
    };
  }

  private void writeText(TextVector text, int rowCount) {
    TextDictionary dictionary = text.dictionary();
    int offset = 0;
    buffer.put(TEXT).putInt(offset);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (!text.isNull(rowIndex)) {
        int code = text.codes()[rowIndex];
        offset = Math.addExact(offset, dictionary.getEnd(code) - dictionary.getStart(code));
      }
      buffer.putInt(offset);
    }
    reserveBytes(offset);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (!text.isNull(rowIndex)) {
        int start = dictionary.getStart(text.codes()[rowIndex]);
        buffer.put(dictionary.getBytes(), start, dictionary.getEnd(text.codes()[rowIndex]) - start);
      }
    }
  }

  private TextVector readText(boolean @Nullable [] nulls, int rowCount) {
    int[] offsets = new int[rowCount + 1];
    buffer.asIntBuffer().get(offsets);
    skipBytes(offsets.length * Integer.BYTES);
    int[] codes = new int[rowCount];
    Arrays.setAll(codes, rowIndex -> rowIndex);
    return new TextVector(
        codes, nulls, new TextDictionary(readBytes(offsets[rowCount]), offsets, rowCount));
  }

  private void writeObject(DataType type, Object value) {
    switch (value) {
      case BigDecimal decimal -> {
        byte[] unscaled = decimal.unscaledValue().toByteArray();
        reserveBytes(8L + unscaled.length)
            .putInt(decimal.scale())
            .putInt(unscaled.length)
            .put(unscaled);
      }
      case Interval interval ->
          reserveBytes(16)
              .putInt(interval.months())
              .putInt(interval.days())
              .putLong(interval.micros());
      case List<?> elements -> {
        DataType elementType = requireNonNull(type.elementType());
        VectorBuilder builder = new VectorBuilder(elementType);
        elements.forEach(builder::appendValue);
        reserveBytes(4).putInt(elements.size());
        writeVector(elementType, builder.build(), elements.size());
      }
      default ->
          throw new IllegalArgumentException(value.getClass() + " is not a value of " + type);
    }
  }

  private Object readObject(DataType type) {
    if (type.kind() == TypeKind.NUMERIC) {
      int scale = buffer.getInt();
      return new BigDecimal(new BigInteger(readBytes(buffer.getInt())), scale);
    }
    if (type.kind() == TypeKind.INTERVAL) {
      return new Interval(buffer.getInt(), buffer.getInt(), buffer.getLong());
    }
    DataType elementType = requireNonNull(type.elementType());
    int elementCount = buffer.getInt();
    Vector vector = readVector(elementType, elementCount);
    List<@Nullable Object> elements = new ArrayList<>(elementCount);
    for (int elementIndex = 0; elementIndex < elementCount; elementIndex++) {
      elements.add(vector.getValue(elementType, elementIndex));
    }
    return elements;
  }

  private byte[] readBytes(int length) {
    checkRemaining(length);
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  /** Rejects a count that the input cannot hold, before an array of that size is allocated. */
  private void checkRemaining(int count) {
    if (count < 0 || count > buffer.remaining()) {
      throw new IllegalArgumentException(
          "count %d exceeds the %d remaining bytes".formatted(count, buffer.remaining()));
    }
  }

  private void skipBytes(int byteCount) {
    buffer.position(buffer.position() + byteCount);
  }

  private ByteBuffer reserveBytes(long byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.toIntExact(buffer.position() + byteCount + buffer.capacity() / 2);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
    return buffer;
  }
}
