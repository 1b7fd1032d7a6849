package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** A Parquet file. Ignored columns are not read, so they may have any type. */
final class ParquetSource implements RowSource {
  private static final int DECODER_THREAD_COUNT = 2;

  /** Hardwood announces its decoder at level INFO. The field keeps the logger's level alive. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  /** Warns of malformed optional metadata that it skips, as in each column chunk of fastparquet. */
  private static final Logger METADATA_LOG =
      Logger.getLogger("dev.hardwood.internal.thrift.ThriftCompactReader");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
    METADATA_LOG.setLevel(Level.SEVERE);
  }

  private final long byteCount;
  private final LongConsumer positionListener;
  private final HardwoodContext context =
      HadoopLz4Decompressor.installDecompressor(HardwoodContext.create(DECODER_THREAD_COUNT));
  private final ParquetFileReader file;
  private final List<String> fieldNames;

  /** Of the fields, from the start of {@link #readRows}. */
  private List<ColumnSchema> columns = List.of();

  /** Read only if a timestamp or date column would drop the offset of an instant. */
  private final Supplier<Map<String, ZoneId>> zonesByName;

  ParquetSource(Path path, FileOptions options, LongConsumer positionListener) throws IOException {
    this.byteCount = Files.size(path);
    this.positionListener = positionListener;
    try {
      file = PagePaddingRemover.openReader(path, context, name -> !options.isIgnored(name));
    } catch (IOException | RuntimeException e) {
      context.close();
      throw createReadError(e);
    }
    fieldNames =
        file.getFileSchema().getRootNode().children().stream()
            .map(SchemaNode::name)
            .filter(name -> !options.isIgnored(name))
            .toList();
    zonesByName =
        Suppliers.memoize(
            () -> ArrowTimeZones.readZones(file.getFileMetaData().keyValueMetadata()));
  }

  @Override
  public List<String> getFieldNames() {
    return fieldNames;
  }

  @Override
  public NumberStyle getNumberStyle() {
    return NumberStyle.TYPED;
  }

  @Override
  public boolean isTextField(int fieldIndex) {
    return isText(columns.get(fieldIndex));
  }

  private static boolean isText(ColumnSchema column) {
    return column.type() == PhysicalType.BYTE_ARRAY
        && (column.logicalType() == null || column.logicalType() instanceof LogicalType.StringType);
  }

  @Override
  public void readRows(Table layout, RowListener listener, Consumer<SqlException> errorListener)
      throws IOException {
    columns = fieldNames.stream().map(this::getFlatColumn).toList();
    @Nullable String[] fields = new String[columns.size()];
    long rowCount = file.getFileMetaData().numRows();
    long rowNumber = 0;
    // A reader buffers many rows whatever their size, so each gets one row group.
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      if (group.numRows() == 0) {
        continue;
      }
      try (RowReader rows = openRows(rowNumber, group.numRows())) {
        while (readRow(rows, layout, fields)) {
          listener.acceptRow(++rowNumber, fields);
        }
      }
      positionListener.accept((long) ((double) rowNumber / rowCount * byteCount));
    }
    if (rowNumber != rowCount) {
      throw BadRows.createFormatError(
          "the file declares %d rows, but %d were read".formatted(rowCount, rowNumber), null);
    }
  }

  @Override
  public void close() throws IOException {
    try (context) {
      file.close();
    }
  }

  private ColumnSchema getFlatColumn(String name) {
    SchemaNode field =
        file.getFileSchema().getRootNode().children().stream()
            .filter(child -> child.name().equals(name))
            .findFirst()
            .orElseThrow();
    if (field instanceof SchemaNode.PrimitiveNode node) {
      ColumnSchema column = file.getFileSchema().getColumn(node.columnIndex());
      if (column.maxRepetitionLevel() == 0) {
        return column;
      }
    }
    throw createTypeError(name, "a list, map or struct");
  }

  private RowReader openRows(long firstRowIndex, long rowCount) {
    try {
      return file.buildRowReader()
          .projection(ColumnProjection.columns(fieldNames.toArray(String[]::new)))
          .skip(firstRowIndex)
          .head(rowCount)
          .build();
    } catch (IOException | RuntimeException e) {
      throw createReadError(e);
    }
  }

  /** Fills {@code fields}; returns false at the end of the file. */
  private boolean readRow(RowReader rows, Table layout, @Nullable String[] fields) {
    try {
      if (!rows.hasNext()) {
        return false;
      }
      rows.next();
      for (int index = 0; index < fields.length; index++) {
        fields[index] =
            rows.isNull(index)
                ? null
                : formatValue(rows, index, columns.get(index), layout.columns().get(index).type());
      }
      return true;
    } catch (SqlException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw createReadError(e);
    }
  }

  private String formatValue(RowReader rows, int index, ColumnSchema column, DataType targetType) {
    if (column.logicalType() instanceof LogicalType.IntType type && !type.isSigned()) {
      return column.type() == PhysicalType.INT64
          ? Long.toUnsignedString(rows.getLong(index))
          : Integer.toUnsignedString(rows.getInt(index));
    }
    if (isText(column)) {
      return decodeText(column, rows.getBinary(index));
    }
    Object value =
        column.type() == PhysicalType.INT96 ? rows.getTimestamp(index) : rows.getValue(index);
    return switch (value) {
      case BigDecimal decimal -> decimal.toPlainString();
      case Float number -> formatFloat(DataType.REAL, number, targetType);
      case Double number -> formatFloat(DataType.DOUBLE, number, targetType);
      // The server's format has only microseconds.
      case LocalDateTime timestamp when timestamp.get(ChronoField.NANO_OF_SECOND) % 1000 != 0 ->
          timestamp.toString();
      case Instant instant when instant.get(ChronoField.NANO_OF_SECOND) % 1000 != 0 ->
          instant.atZone(getZone(column, targetType)).toOffsetDateTime().toString();
      case String _, Number _, Boolean _, UUID _ -> value.toString();
      case LocalDate _ -> TextFormat.formatValue(DataType.DATE, value, ZoneOffset.UTC);
      case LocalDateTime _ -> TextFormat.formatValue(DataType.TIMESTAMP, value, ZoneOffset.UTC);
      case Instant _ ->
          TextFormat.formatValue(DataType.TIMESTAMPTZ, value, getZone(column, targetType));
      case byte[] _ -> throw createTypeError(column.name(), "binary data");
      default -> throw createTypeError(column.name(), "of type " + column.logicalType());
    };
  }

  private ZoneId getZone(ColumnSchema column, DataType targetType) {
    return targetType.kind() == TypeKind.TIMESTAMP || targetType.kind() == TypeKind.DATE
        ? zonesByName.get().getOrDefault(column.name(), ZoneOffset.UTC)
        : ZoneOffset.UTC;
  }

  /**
   * Returns the exact value if {@code targetType} can hold it. The shortest digits that identify a
   * float may be those of another number: 123456792 is written 1.2345679e+08.
   */
  private static String formatFloat(DataType sourceType, double value, DataType targetType) {
    if (targetType.kind() == TypeKind.DOUBLE) {
      return Double.toString(value);
    }
    if (targetType.kind().isNumber() && Double.isFinite(value) && value != 0) {
      BigDecimal exactValue = new BigDecimal(value);
      if (exactValue.scale() <= targetType.scale() && targetType.kind() != TypeKind.REAL) {
        return exactValue.toPlainString();
      }
      if ((float) value == value && targetType.kind() == TypeKind.REAL) {
        return Float.toString((float) value);
      }
    }
    return TextFormat.formatValue(sourceType, value, ZoneOffset.UTC);
  }

  /** Fails on malformed UTF-8, which the library would replace. */
  private static String decodeText(ColumnSchema column, byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw createTypeError(column.name(), "binary data");
    }
  }

  private static SqlException createTypeError(String columnName, String description) {
    return BadRows.createFormatError(
        "column \"%s\" is %s, which no table column can hold".formatted(columnName, description),
        "Convert it, or pass --ignore-column.");
  }

  private static SqlException createReadError(Exception cause) {
    return BadRows.createFormatError(
        "the Parquet data is unreadable: " + Throwables.getRootCause(cause), null);
  }
}
