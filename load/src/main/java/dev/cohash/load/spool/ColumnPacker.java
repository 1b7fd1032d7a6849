package dev.cohash.load.spool;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes columns for a {@link SpoolFile}, which no other process reads. A long takes the 1, 2, 4
 * or 8 bytes that its vector's bounds require. Not thread-safe.
 *
 * <pre>
 * column = width:u8 min:i64 max:i64 hasNulls:u8 [null:u8 per row] (value - min) per row
 *        | 0:u8 length:i32 a {@link Batch} of one column
 * </pre>
 */
public final class ColumnPacker {
  private static final byte NOT_LONGS = 0;
  private static final int HEADER_BYTES = 2 + 2 * Long.BYTES;

  private ByteBuffer buffer;

  public ColumnPacker(int expectedByteCount) {
    buffer = ByteBuffer.allocate(expectedByteCount).order(ByteOrder.nativeOrder());
  }

  public int getByteCount() {
    return buffer.position();
  }

  public SpoolFile.Extent writeColumns(SpoolFile spool) {
    return spool.appendBytes(buffer.flip());
  }

  /** Appends the rows of {@code vector} at {@code rowIndexes[start, end)}. */
  public void packColumn(DataType type, Vector vector, int[] rowIndexes, int start, int end) {
    if (!(vector instanceof LongVector longs)) {
      byte[] bytes =
          new Batch(List.of(type), List.of(vector), rowIndexes.length)
              .selectRows(rowIndexes, start, end)
              .toBytes();
      reserveBytes(HEADER_BYTES + bytes.length).put(NOT_LONGS).putInt(bytes.length).put(bytes);
      return;
    }
    long span = longs.max() - longs.min();
    int width = span >>> 8 == 0 ? 1 : span >>> 16 == 0 ? 2 : span >>> 32 == 0 ? 4 : 8;
    boolean[] nulls = longs.nulls();
    reserveBytes(HEADER_BYTES + (end - start) * (width + 1))
        .put((byte) width)
        .putLong(longs.min())
        .putLong(longs.max())
        .put((byte) (nulls == null ? 0 : 1));
    for (int position = start; nulls != null && position < end; position++) {
      buffer.put((byte) (nulls[rowIndexes[position]] ? 1 : 0));
    }
    packLongs(longs, width, rowIndexes, start, end);
  }

  /** Decodes consecutive columns of {@code rowCount} rows. */
  public static Batch unpackColumns(List<DataType> types, int rowCount, byte[] bytes) {
    ByteBuffer input = ByteBuffer.wrap(bytes).order(ByteOrder.nativeOrder());
    List<Vector> columns = new ArrayList<>();
    while (columns.size() < types.size()) {
      int width = input.get();
      if (width == NOT_LONGS) {
        byte[] batch = new byte[input.getInt()];
        input.get(batch);
        columns.add(Batch.fromBytes(batch).columns().getFirst());
      } else {
        columns.add(unpackLongs(input, width, rowCount));
      }
    }
    return new Batch(types, columns, rowCount);
  }

  private void packLongs(LongVector longs, int width, int[] rowIndexes, int start, int end) {
    ByteBuffer output = buffer;
    long[] values = longs.values();
    long min = longs.min();
    int offset = output.position();
    for (int index = 0; index < end - start; index++) {
      long difference = values[rowIndexes[start + index]] - min;
      switch (width) {
        case 1 -> output.put(offset + index, (byte) difference);
        case 2 -> output.putShort(offset + 2 * index, (short) difference);
        case 4 -> output.putInt(offset + 4 * index, (int) difference);
        default -> output.putLong(offset + 8 * index, difference);
      }
    }
    output.position(offset + width * (end - start));
  }

  private static LongVector unpackLongs(ByteBuffer input, int width, int rowCount) {
    long min = input.getLong();
    long max = input.getLong();
    boolean[] nulls = input.get() == 0 ? null : new boolean[rowCount];
    for (int rowIndex = 0; nulls != null && rowIndex < rowCount; rowIndex++) {
      nulls[rowIndex] = input.get() != 0;
    }
    long[] values = new long[rowCount];
    int offset = input.position();
    for (int index = 0; index < rowCount; index++) {
      values[index] =
          min
              + switch (width) {
                case 1 -> Byte.toUnsignedLong(input.get(offset + index));
                case 2 -> Short.toUnsignedLong(input.getShort(offset + 2 * index));
                case 4 -> Integer.toUnsignedLong(input.getInt(offset + 4 * index));
                default -> input.getLong(offset + 8 * index);
              };
    }
    input.position(offset + width * rowCount);
    return new LongVector(values, nulls, min, max);
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer =
          ByteBuffer.allocate(Math.max(buffer.position() + byteCount, 2 * buffer.capacity()))
              .order(ByteOrder.nativeOrder())
              .put(buffer.flip());
    }
    return buffer;
  }
}
