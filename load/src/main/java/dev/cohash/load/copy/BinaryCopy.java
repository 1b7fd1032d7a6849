package dev.cohash.load.copy;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Shorts;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.BinaryFormat;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's binary COPY format.
 *
 * <pre>
 * data   = signature flags:i32 extensionLength:i32 extension record* -1:i16
 * record = fieldCount:i16 (length:i32 bytes)*                  the length of NULL is -1
 * </pre>
 */
final class BinaryCopy {
  private static final byte[] SIGNATURE =
      "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);
  private static final short END_MARKER = -1;
  private static final int NULL_LENGTH = -1;

  /** The heap of a field's array and buffer, and of its share of the record's list. */
  private static final int FIELD_OVERHEAD_BYTES = 96;

  private static final int NULL_OVERHEAD_BYTES = 16;
  private static final int RESERVATION_STEP_BYTES = 1 << 15;

  private final DataInputStream input;
  private final CopyMemory memory;
  private final Table table;
  private final List<Integer> columnIndexes;
  private long rowNumber = 1;
  private long blockBytes;

  /** The heap that the current block takes, and the bytes that are reserved for it. */
  private long heapBytes;

  private long reservedBytes;

  BinaryCopy(InputStream input, Table table, List<Integer> columnIndexes, CopyMemory memory) {
    this.memory = memory;
    this.input = new DataInputStream(new BufferedInputStream(input));
    this.table = table;
    this.columnIndexes = columnIndexes;
  }

  /**
   * Returns a message for each row, and one for the end marker. Clients expect the header inside
   * the first.
   */
  static Stream<byte[]> formatMessages(ResultRows rows) {
    AtomicBoolean isFirst = new AtomicBoolean(true);
    return Stream.concat(
        rows.readPages()
            .flatMap(
                page ->
                    IntStream.range(0, page.rowCount())
                        .mapToObj(
                            rowIndex -> formatMessage(page, rowIndex, isFirst.getAndSet(false)))),
        Stream.of(
            formatMessage(Batch.fromRows(rows.getTypes(), List.of()), 0, rows.getRowCount() == 0)));
  }

  private static byte[] formatMessage(Batch rows, int rowIndex, boolean hasHeader) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    if (hasHeader) {
      output.write(SIGNATURE);
      output.writeLong(0); // No flags or extension.
    }
    if (rowIndex == rows.rowCount()) {
      output.writeShort(END_MARKER);
      return output.toByteArray();
    }
    output.writeShort(rows.types().size());
    for (int columnIndex = 0; columnIndex < rows.types().size(); columnIndex++) {
      Object value = rows.getValue(rowIndex, columnIndex);
      byte[] bytes =
          value == null
              ? new byte[0]
              : BinaryFormat.encodeValue(rows.types().get(columnIndex), value);
      output.writeInt(value == null ? NULL_LENGTH : bytes.length);
      output.write(bytes);
    }
    return output.toByteArray();
  }

  void cutInput(int maxRecordCount) throws IOException {
    try {
      readHeader();
      boolean hasRecord = readFieldCount();
      while (hasRecord) {
        List<List<@Nullable ByteBuffer>> records = new ArrayList<>();
        blockBytes = 0;
        while (hasRecord
            && records.size() < maxRecordCount
            && blockBytes < BlockCutter.BLOCK_BYTES) {
          records.add(readFields());
          rowNumber++;
          hasRecord = readFieldCount();
        }
        long[] rowNumbers = LongStream.range(rowNumber - records.size(), rowNumber).toArray();
        memory.releaseBytes(reservedBytes);
        memory.submitBlock((_, _) -> decodeRecords(records, rowNumbers), heapBytes, blockBytes);
        reservedBytes = 0;
        heapBytes = 0;
      }
    } catch (EOFException e) {
      throw createFormatError("the data ends inside a header or row", e);
    }
  }

  private void readHeader() throws IOException {
    // A reader may ignore only the lower 16 flags.
    int extensionLength =
        Arrays.equals(input.readNBytes(SIGNATURE.length), SIGNATURE)
                && input.readInt() >>> Short.SIZE == 0
            ? input.readInt()
            : -1;
    if (extensionLength < 0) {
      throw createFormatError("the signature or header is not recognized", null);
    }
    input.skipNBytes(extensionLength);
  }

  /** Returns whether a record follows. As in PostgreSQL, the end marker is optional. */
  private boolean readFieldCount() throws IOException {
    int firstByte = input.read();
    short fieldCount =
        firstByte < 0 ? END_MARKER : Shorts.fromBytes((byte) firstByte, input.readByte());
    if (fieldCount == END_MARKER && input.read() >= 0) {
      throw createFormatError("data follows the end marker", null);
    }
    if (fieldCount != END_MARKER && fieldCount != columnIndexes.size()) {
      throw createFormatError(
          "%d fields, expected %d".formatted(fieldCount, columnIndexes.size()), null);
    }
    return fieldCount != END_MARKER;
  }

  private List<@Nullable ByteBuffer> readFields() throws IOException {
    List<@Nullable ByteBuffer> fields = new ArrayList<>(columnIndexes.size());
    int recordBytes = 0;
    while (fields.size() < columnIndexes.size()) {
      int length = input.readInt();
      if (length == NULL_LENGTH) {
        chargeBytes(NULL_OVERHEAD_BYTES);
        fields.add(null);
        continue;
      }
      if (length < 0) {
        throw createFormatError("invalid field length " + length, null);
      }
      if (length > BlockCutter.MAX_RECORD_BYTES - recordBytes) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "row %d has more than %d bytes".formatted(rowNumber, BlockCutter.MAX_RECORD_BYTES));
      }
      chargeBytes(FIELD_OVERHEAD_BYTES + length);
      byte[] bytes = input.readNBytes(length); // Allocates as bytes arrive.
      if (bytes.length < length) {
        throw new EOFException();
      }
      fields.add(ByteBuffer.wrap(bytes));
      recordBytes += length;
    }
    blockBytes += recordBytes;
    return fields;
  }

  private void chargeBytes(int byteCount) {
    heapBytes += byteCount;
    if (heapBytes > reservedBytes) {
      long addedBytes = heapBytes - reservedBytes + RESERVATION_STEP_BYTES;
      memory.reserveBytes(addedBytes);
      reservedBytes += addedBytes;
    }
  }

  private CopyBlock.ParsedRows decodeRecords(
      List<List<@Nullable ByteBuffer>> records, long[] rowNumbers) {
    List<Vector> vectors = new ArrayList<>();
    for (Column column : table.columns()) {
      int fieldIndex = columnIndexes.indexOf(vectors.size());
      VectorBuilder builder = new VectorBuilder(column.type());
      for (int rowIndex = 0; rowIndex < records.size(); rowIndex++) {
        ByteBuffer field = fieldIndex < 0 ? null : records.get(rowIndex).get(fieldIndex);
        builder.appendValue(
            field == null ? null : decodeField(column, field, rowNumbers[rowIndex]));
      }
      vectors.add(builder.build());
    }
    return new CopyBlock.ParsedRows(
        new Batch(table.getColumnTypes(), vectors, records.size()), rowNumbers);
  }

  private Object decodeField(Column column, ByteBuffer field, long lineNumber) {
    try {
      Object value = BinaryFormat.decodeValue(column.type(), field);
      if (value instanceof String text) {
        CopyParser.checkFieldLength(text, lineNumber);
      }
      return value;
    } catch (SqlException e) {
      throw new SqlException(
          e.getSqlState(),
          "table \"%s\", line %d, column \"%s\": %s"
              .formatted(table.name(), lineNumber, column.name(), e.getMessage()),
          null,
          e);
    }
  }

  private SqlException createFormatError(String problem, @Nullable IOException cause) {
    return new SqlException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "binary COPY of table \"%s\", line %d: %s".formatted(table.name(), rowNumber, problem),
        null,
        cause);
  }
}
