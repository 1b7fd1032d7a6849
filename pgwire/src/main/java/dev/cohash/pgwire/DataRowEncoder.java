package dev.cohash.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.format.BinaryFormat;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextDictionary;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the DataRow messages of one result, straight from its vectors. A value that equals the
 * one above it, as in the label columns, or whose column repeats another, as the bounds of an exact
 * answer do, is copied instead of formatted.
 *
 * <pre>
 * DataRow = 'D' length:i32 columnCount:i16 (length:i32 bytes)*     the length of NULL is -1
 * </pre>
 */
final class DataRowEncoder {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int HEADER_BYTES = 7;
  private static final int FLUSH_BYTES = 1 << 16;

  /** A sign, the 19 digits of a long and a decimal point. */
  private static final int MAX_DECIMAL_BYTES = 21;

  private final Column[] columns;
  private final ZoneId timeZone;
  private byte[] buffer = new byte[1024];
  private int size;

  DataRowEncoder(
      List<ResultColumn> descriptions, Batch rows, ValueFormats formats, ZoneId timeZone) {
    this.timeZone = timeZone;
    List<Vector> vectors = rows.columns();
    columns = new Column[descriptions.size()];
    for (int index = 0; index < columns.length; index++) {
      Column column =
          new Column(descriptions.get(index).type(), vectors.get(index), formats.isBinary(index));
      column.original =
          Arrays.stream(columns, 0, index).filter(column::isCopyOf).findFirst().orElse(null);
      columns[index] = column;
    }
  }

  /** Writes rows {@code [start, end)}. After a failure, {@code output} has only whole messages. */
  void writeRows(int start, int end, OutputStream output) throws IOException {
    boolean hasPreviousRow = false;
    for (int rowIndex = start; rowIndex < end; rowIndex++) {
      appendRow(rowIndex, hasPreviousRow);
      hasPreviousRow = size < FLUSH_BYTES;
      if (!hasPreviousRow || rowIndex == end - 1) {
        output.write(buffer, 0, size);
        size = 0;
      }
    }
  }

  private void appendRow(int rowIndex, boolean hasPreviousRow) {
    int rowStart = size;
    reserveBytes(HEADER_BYTES);
    buffer[size] = 'D';
    buffer[size + 5] = (byte) (columns.length >> 8);
    buffer[size + 6] = (byte) columns.length;
    size += HEADER_BYTES;
    for (Column column : columns) {
      int fieldStart = size;
      if (column.original != null) {
        appendBytes(buffer, column.original.fieldStart, column.original.fieldEnd);
      } else if (hasPreviousRow && column.repeatsPreviousRow(rowIndex)) {
        appendBytes(buffer, column.fieldStart, column.fieldEnd);
      } else {
        appendField(column, rowIndex);
      }
      column.fieldStart = fieldStart;
      column.fieldEnd = size;
    }
    INTS.set(buffer, rowStart + 1, size - rowStart - 1);
  }

  private void appendField(Column column, int rowIndex) {
    reserveBytes(Integer.BYTES);
    int lengthOffset = size;
    size += Integer.BYTES;
    if (column.nulls != null && column.nulls[rowIndex]) {
      INTS.set(buffer, lengthOffset, -1);
      return;
    }
    if (column.isDecimalText && column.vector instanceof LongVector longs) {
      appendDecimal(longs.values()[rowIndex], column.type.scale());
    } else if (column.vector instanceof TextVector text && column.isStoredText) {
      TextDictionary dictionary = text.dictionary();
      int code = text.codes()[rowIndex];
      appendBytes(dictionary.getBytes(), dictionary.getStart(code), dictionary.getEnd(code));
    } else {
      Object value = requireNonNull(column.vector.getValue(column.type, rowIndex));
      byte[] bytes =
          column.isBinary
              ? BinaryFormat.encodeValue(column.type, value)
              : TextFormat.formatValue(column.type, value, timeZone).getBytes(UTF_8);
      appendBytes(bytes, 0, bytes.length);
    }
    INTS.set(buffer, lengthOffset, size - lengthOffset - Integer.BYTES);
  }

  /** Appends {@code unscaled / 10^scale} with {@code scale} fractional digits. */
  private void appendDecimal(long unscaled, int scale) {
    reserveBytes(MAX_DECIMAL_BYTES + scale);
    int end = size + MAX_DECIMAL_BYTES + scale;
    int position = end;
    // Negative, because the smallest long has no positive counterpart.
    long remainder = unscaled > 0 ? -unscaled : unscaled;
    for (int digitCount = 0; remainder != 0 || digitCount <= scale; digitCount++) {
      if (digitCount == scale && scale > 0) {
        buffer[--position] = '.';
      }
      long quotient = remainder / 10;
      buffer[--position] = (byte) ('0' + quotient * 10 - remainder);
      remainder = quotient;
    }
    if (unscaled < 0) {
      buffer[--position] = '-';
    }
    System.arraycopy(buffer, position, buffer, size, end - position);
    size += end - position;
  }

  private void appendBytes(byte[] source, int start, int end) {
    reserveBytes(end - start);
    System.arraycopy(source, start, buffer, size, end - start);
    size += end - start;
  }

  private void reserveBytes(int byteCount) {
    if (buffer.length - size < byteCount) {
      buffer = Arrays.copyOf(buffer, Math.addExact(size + buffer.length, byteCount));
    }
  }

  private static final class Column {
    final DataType type;
    final Vector vector;
    final boolean @Nullable [] nulls;
    final boolean isBinary;
    final boolean isDecimalText;

    /** Whether the bytes of a {@link TextVector} are sent as they are. */
    final boolean isStoredText;

    /** An earlier column with the same bytes in every row. */
    @Nullable Column original;

    /** The column's last field in the buffer, with its length. */
    int fieldStart;

    int fieldEnd;

    Column(DataType type, Vector vector, boolean isBinary) {
      this.type = type;
      this.vector = vector;
      this.isBinary = isBinary;
      nulls = vector.nulls();
      isStoredText = type.kind() != TypeKind.CHAR && (!isBinary || type.kind().isString());
      isDecimalText =
          !isBinary
              && type.hasLongEncoding()
              && type.kind() != TypeKind.BOOLEAN
              && !type.kind().isTemporal();
    }

    @SuppressWarnings("ReferenceEquality") // Comparing the values would cost as much as formatting.
    boolean isCopyOf(Column other) {
      return vector == other.vector && isBinary == other.isBinary && type.equals(other.type);
    }

    boolean repeatsPreviousRow(int rowIndex) {
      return vector instanceof LongVector longs
          && longs.values()[rowIndex] == longs.values()[rowIndex - 1]
          && (nulls == null || nulls[rowIndex] == nulls[rowIndex - 1]);
    }
  }
}
