package dev.cohash.common.vector;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.QueryComputation;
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
import java.util.function.Supplier;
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
 * A packed batch is smaller, and slower to write:
 *
 * <pre>
 * packed  = -1:i32 decodedByteCount:i64 batch, padded to at least a bit per row
 * vector  = 2:u8 and the format of {@link PackedVectors}, or as above
 * </pre>
 */
final class BatchCodec {
  private static final byte LONG = 0;
  private static final byte DOUBLE = 1;
  private static final byte TEXT = 2;
  private static final byte OBJECT = 3;
  private static final int PACKED_BATCH = -1;
  private static final byte PACKED_VECTOR = 2;

  private static final List<TypeKind> KINDS = List.of(TypeKind.values());

  /** Four times the largest message, since a merge may still shrink a result before it is sent. */
  private static final int MAX_PACKED_BYTES = 256 << 20;

  /** Sizes the first buffer of a packed batch. */
  private static final long EXPECTED_VALUE_BYTES = 2;

  private ByteBuffer buffer;
  private boolean isPacked;

  private BatchCodec(ByteBuffer buffer) {
    this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
  }

  static byte[] encodeBatch(Batch batch) {
    return chargeCopy(batch, () -> writeBatch(batch));
  }

  static byte[] encodePackedBatch(Batch batch) {
    return chargeCopy(batch, () -> writePackedBatch(batch));
  }

  /** Runs {@code copy}, which expands the text and arrays that the rows of {@code batch} share. */
  static <T> T chargeCopy(Batch batch, Supplier<T> copy) {
    return QueryComputation.runCharged(() -> countDecodedBytes(batch), copy);
  }

  private static byte[] writeBatch(Batch batch) {
    int columnCount = batch.columns().size();
    BatchCodec codec =
        new BatchCodec(
            ByteBuffer.allocate(
                ArrayAllocator.checkLength(8 + columnCount * (32 + batch.rowCount() * 8L))));
    codec.buffer.putInt(batch.rowCount()).putInt(columnCount);
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      DataType type = batch.types().get(columnIndex);
      codec.writeType(type);
      codec.writeVector(type, batch.columns().get(columnIndex), batch.rowCount());
    }
    return Arrays.copyOf(codec.buffer.array(), codec.buffer.position());
  }

  private static byte[] writePackedBatch(Batch batch) {
    int rowCount = batch.rowCount();
    long expectedBytes = (long) batch.columns().size() * (64 + EXPECTED_VALUE_BYTES * rowCount);
    BatchCodec codec = new BatchCodec(ByteBuffer.allocate(Math.clamp(expectedBytes, 20, 1 << 20)));
    codec.isPacked = true;
    codec.buffer.putInt(PACKED_BATCH).putLong(0).putInt(rowCount).putInt(batch.columns().size());
    long decodedByteCount = 0;
    for (int columnIndex = 0; columnIndex < batch.columns().size(); columnIndex++) {
      DataType type = batch.types().get(columnIndex);
      Vector vector = batch.columns().get(columnIndex);
      codec.writeType(type);
      int start = codec.buffer.position();
      codec.reserveBytes(1).put(PACKED_VECTOR);
      if (PackedVectors.writeVector(vector, rowCount, codec::reserveBytes)) {
        decodedByteCount += countDecodedBytes(vector, rowCount);
      } else {
        codec.buffer.position(start);
        codec.writeVector(type, vector, rowCount);
        decodedByteCount += codec.buffer.position() - start;
      }
    }
    codec.buffer.putLong(Integer.BYTES, decodedByteCount);
    // The padding lets the decoder reject a row count before it allocates.
    return Arrays.copyOf(
        codec.buffer.array(), Math.max(codec.buffer.position(), rowCount / Byte.SIZE));
  }

  static long getDecodedByteCount(byte[] bytes) {
    ByteBuffer header = new BatchCodec(ByteBuffer.wrap(bytes)).buffer;
    int form = header.getInt();
    return form == PACKED_BATCH || form == SplitBatches.SPLIT_BATCH
        ? header.getLong()
        : bytes.length;
  }

  static long countDecodedBytes(Batch batch) {
    long byteCount = 0;
    for (Vector column : batch.columns()) {
      byteCount += countDecodedBytes(column, batch.rowCount());
    }
    return byteCount;
  }

  /** Counts text and arrays once per row, as a copy of the rows needs them. */
  private static long countDecodedBytes(Vector vector, int rowCount) {
    long byteCount = (long) rowCount * Long.BYTES;
    for (int rowIndex = 0; vector instanceof TextVector text && rowIndex < rowCount; rowIndex++) {
      if (!text.isNull(rowIndex)) {
        int code = text.codes()[rowIndex];
        byteCount += text.dictionary().getEnd(code) - text.dictionary().getStart(code);
      }
    }
    return vector instanceof ObjectVector objects && objects.findUnboxed() == null
        ? byteCount + countObjectBytes(objects, rowCount)
        : byteCount;
  }

  /** Stops early once no array can hold the result. */
  private static long countObjectBytes(ObjectVector objects, int rowCount) {
    long byteCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount && byteCount <= Integer.MAX_VALUE; rowIndex++) {
      byteCount += objects.isNull(rowIndex) ? 0 : countVariableBytes(objects.values()[rowIndex]);
    }
    return byteCount;
  }

  private static long countVariableBytes(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case BigDecimal decimal -> decimal.precision() / 2;
      case List<?> elements -> {
        long byteCount = (long) elements.size() * Long.BYTES;
        for (Object element : elements) {
          if (element instanceof Long || element instanceof Double) {
            break;
          }
          byteCount += countVariableBytes(element);
        }
        yield byteCount;
      }
      case null, default -> 0;
    };
  }

  static Batch decodeBatch(byte[] bytes) {
    BatchCodec codec = new BatchCodec(ByteBuffer.wrap(bytes));
    int rowCount = codec.buffer.getInt();
    if (rowCount == PACKED_BATCH) {
      codec.skipBytes(Long.BYTES);
      rowCount = codec.buffer.getInt();
    }
    int columnCount = codec.buffer.getInt();
    List<DataType> types = new ArrayList<>();
    List<Vector> columns = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      QueryComputation.checkHeap();
      types.add(codec.readType());
      columns.add(codec.readVector(types.getLast(), rowCount));
    }
    return new Batch(types, columns, rowCount);
  }

  @SuppressWarnings("EnumOrdinal") // MessageCompatibilityTest fixes the order of TypeKind.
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

  private Vector readVector(DataType type, int rowCount) {
    byte header = buffer.get();
    if (header == PACKED_VECTOR) {
      checkArgument(
          rowCount >= 0 && rowCount / Byte.SIZE <= buffer.capacity(),
          "%s rows exceed what %s bytes can hold",
          rowCount,
          buffer.capacity());
      return PackedVectors.readVector(buffer, rowCount);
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
          Checkpoints.passCheckpoint();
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
        offset =
            ArrayAllocator.checkLength(
                (long) offset + dictionary.getEnd(code) - dictionary.getStart(code));
      }
      buffer.putInt(offset);
    }
    checkPackedSize(offset);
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
        checkPackedSize(0);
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

  /** Refuses rows that no message could carry, before their text or arrays are copied. */
  private void checkPackedSize(long addedBytes) {
    long byteCount = buffer.position() + addedBytes;
    if (isPacked && byteCount > MAX_PACKED_BYTES) {
      throw MemoryPool.createLimitError(
          "a partial result of at least %d bytes is too large to send".formatted(byteCount));
    }
  }

  private ByteBuffer reserveBytes(long byteCount) {
    if (buffer.remaining() < byteCount) {
      QueryComputation.checkHeap();
      int capacity =
          ArrayAllocator.checkLength(buffer.position() + byteCount + buffer.capacity() / 2);
      buffer = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(buffer.flip());
    }
    return buffer;
  }
}
