package dev.cohash.common.vector;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.cohash.common.codec.EncodedBy;
import dev.cohash.common.codec.TypeCodec;
import dev.cohash.common.codec.WireReader;
import dev.cohash.common.codec.WireWriter;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.type.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable table of any row count, in which modules and processes exchange rows. */
@EncodedBy(Batch.Codec.class)
public record Batch(List<DataType> types, List<Vector> columns, int rowCount) {
  private static final long BOXED_VALUE_BYTES = 48;

  /** Packing a single smaller batch saves too little. */
  private static final int MIN_PACKED_ROW_COUNT = 256;

  @JsonCreator(mode = JsonCreator.Mode.DISABLED)
  public Batch {
    checkArgument(
        types.size() == columns.size(), "%s types for %s columns", types.size(), columns.size());
  }

  /** Returns a batch of the boxed values in {@code rows}. */
  public static Batch fromRows(List<DataType> types, List<? extends List<?>> rows) {
    BatchBuilder builder = new BatchBuilder(types);
    rows.forEach(builder::appendValues);
    return builder.build();
  }

  /** Returns the rows of all {@code batches}, in order. */
  public static Batch concatenateBatches(List<DataType> types, List<Batch> batches) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    return QueryComputation.runCharged(
        () -> batches.stream().mapToLong(Batch::countExpandedBytes).sum(),
        () -> {
          BatchBuilder builder = new BatchBuilder(types);
          batches.forEach(batch -> builder.appendRows(batch, 0, batch.rowCount));
          return builder.build();
        });
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Batch fromBytes(byte[] bytes) {
    return BatchCodec.decodeBatch(bytes);
  }

  /** Returns about the heap that the batch keeps reachable. Columns may share their arrays. */
  public long estimateHeapBytes() {
    IdentityHashMap<Object, Long> arrayBytes = new IdentityHashMap<>();
    for (Vector column : columns) {
      boolean[] nulls = column.nulls();
      if (nulls != null) {
        arrayBytes.put(nulls, (long) nulls.length);
      }
      switch (column) {
        case LongVector longs ->
            arrayBytes.put(longs.values(), (long) Long.BYTES * longs.values().length);
        case DoubleVector doubles ->
            arrayBytes.put(doubles.values(), (long) Double.BYTES * doubles.values().length);
        case TextVector(int[] codes, _, TextDictionary dictionary) -> {
          arrayBytes.put(codes, (long) Integer.BYTES * codes.length);
          arrayBytes.put(
              dictionary,
              dictionary.getBytes().length + (long) Integer.BYTES * dictionary.getEntryCount());
        }
        case ObjectVector objects ->
            arrayBytes.computeIfAbsent(
                objects.values(), _ -> estimateObjectBytes(objects.values()));
      }
    }
    return arrayBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Rows may share large arrays, so this stops once the sum exceeds the heap. */
  private static long estimateObjectBytes(@Nullable Object[] values) {
    long maxBytes = Runtime.getRuntime().maxMemory();
    long byteCount = 0;
    for (int index = 0; index < values.length && byteCount <= maxBytes; index++) {
      byteCount += estimateValueBytes(values[index]);
    }
    return byteCount;
  }

  /** Returns about the heap of the batch, and of formatting its widest row for a client. */
  public long estimateSendBytes() {
    long heapBytes = estimateHeapBytes();
    return heapBytes > Runtime.getRuntime().maxMemory()
        ? heapBytes
        : heapBytes + FormattedRows.estimateFormattingBytes(this);
  }

  /** Returns about the size of a copy in which no rows share their text or arrays. */
  public long countExpandedBytes() {
    return BatchCodec.countDecodedBytes(this);
  }

  /** Returns about the heap of a boxed value, with its elements. */
  public static long estimateValueBytes(@Nullable Object value) {
    return switch (value) {
      case null -> Integer.BYTES;
      case List<?> elements ->
          BOXED_VALUE_BYTES + elements.stream().mapToLong(Batch::estimateValueBytes).sum();
      case String text -> BOXED_VALUE_BYTES + text.length();
      case BigDecimal number -> BOXED_VALUE_BYTES + number.precision();
      default -> BOXED_VALUE_BYTES;
    };
  }

  @JsonValue
  public byte[] toBytes() {
    return BatchCodec.encodeBatch(this);
  }

  /** Like {@link #toBytes}, but smaller and slower, for the network. */
  public byte[] toPackedBytes() {
    return toPackedBytes(MIN_PACKED_ROW_COUNT);
  }

  /** Like {@link #toPackedBytes()}, and packs only a batch of at least {@code minRowCount} rows. */
  public byte[] toPackedBytes(int minRowCount) {
    return rowCount < minRowCount ? toBytes() : BatchCodec.encodePackedBatch(this);
  }

  /** Returns about how much memory {@link #fromBytes} needs for the result. */
  public static long getDecodedByteCount(byte[] bytes) {
    return BatchCodec.getDecodedByteCount(bytes);
  }

  /** Returns a copy of the rows at {@code rowIndexes[start, end)}, in that order. */
  public Batch selectRows(int[] rowIndexes, int start, int end) {
    List<Vector> selected = new ArrayList<>(columns.size());
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      VectorBuilder builder = new VectorBuilder(types.get(columnIndex));
      builder.appendSelectedRows(columns.get(columnIndex), rowIndexes, start, end);
      selected.add(builder.build());
    }
    return new Batch(types, selected, end - start);
  }

  public Batch selectRows(int[] rowIndexes) {
    return selectRows(rowIndexes, 0, rowIndexes.length);
  }

  /** Returns a view of the columns at {@code columnIndexes}. */
  public Batch selectColumns(List<Integer> columnIndexes) {
    return new Batch(
        columnIndexes.stream().map(types::get).toList(),
        columnIndexes.stream().map(columns::get).toList(),
        rowCount);
  }

  public @Nullable Object getValue(int rowIndex, int columnIndex) {
    return columns.get(columnIndex).getValue(types.get(columnIndex), rowIndex);
  }

  /** Returns the boxed values of one row. */
  public List<@Nullable Object> getRow(int rowIndex) {
    List<@Nullable Object> row = new ArrayList<>(columns.size());
    for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
      row.add(getValue(rowIndex, columnIndex));
    }
    return row;
  }

  public List<List<@Nullable Object>> toRows() {
    return IntStream.range(0, rowCount).mapToObj(this::getRow).toList();
  }

  static final class Codec implements TypeCodec<Batch> {
    @Override
    public void writeValue(WireWriter writer, Batch batch) {
      writer.writeBytes(batch.toBytes());
    }

    @Override
    public Batch readValue(WireReader reader) {
      return fromBytes(reader.readBytes());
    }
  }
}
