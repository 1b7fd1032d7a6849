package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Converts the values of a flat Parquet column to text, with the meaning that its writer recorded.
 */
final class ParquetColumn {
  /** For a plain numeric. The exact value of the float 0.1 has 55 places, which no user means. */
  private static final int MAX_EXACT_SCALE = 6;

  private final ColumnSchema column;
  private final DataType targetType;
  private final WriterCalendar calendar;
  private final boolean isLocalTimestamp;

  /** The zone whose offset an instant is written with. */
  private final Supplier<ZoneId> zone;

  ParquetColumn(
      ColumnSchema column, DataType targetType, FileMetaData metadata, WriterSchemas schemas) {
    this.column = column;
    this.targetType = targetType;
    String name = column.name();
    boolean isInt96 = column.type() == PhysicalType.INT96;
    boolean hasLogicalType =
        isInt96
            || !(column.logicalType() == null
                || column.logicalType() instanceof LogicalType.IntType);
    String unsupportedType = schemas.findUnsupportedType(name, hasLogicalType).orElse(null);
    if (unsupportedType != null) {
      throw createTypeError(name, "of the " + unsupportedType);
    }
    calendar =
        schemas.isProleptic(name)
            ? WriterCalendar.PROLEPTIC
            : WriterCalendar.readCalendar(metadata, isInt96);
    isLocalTimestamp =
        schemas.isLocalTimestamp(name)
            || (isInt96 && String.valueOf(metadata.createdBy()).startsWith("impala"));
    // Hive converts local timestamps from this zone to UTC.
    String fileZoneName = metadata.keyValueMetadata().getOrDefault("writer.time.zone", "UTC");
    zone =
        targetType.kind() == TypeKind.TIMESTAMP || targetType.kind() == TypeKind.DATE
            ? Suppliers.memoize(
                () -> ZoneId.of(schemas.findZoneName(name).orElse(fileZoneName), ZoneId.SHORT_IDS))
            : () -> ZoneOffset.UTC;
  }

  boolean isText() {
    return column.type() == PhysicalType.BYTE_ARRAY
        && (column.logicalType() == null || column.logicalType() instanceof LogicalType.StringType);
  }

  String formatValue(RowReader rows, int index) {
    if (column.logicalType() instanceof LogicalType.IntType type && !type.isSigned()) {
      return column.type() == PhysicalType.INT64
          ? Long.toUnsignedString(rows.getLong(index))
          : Integer.toUnsignedString(rows.getInt(index));
    }
    if (isText()) {
      return decodeText(rows.getBinary(index));
    }
    Object value = readValue(rows, index);
    return switch (value) {
      case BigDecimal decimal -> decimal.toPlainString();
      case Float number -> formatFloat(DataType.REAL, number, targetType);
      case Double number -> formatFloat(DataType.DOUBLE, number, targetType);
      // The server's format has only microseconds.
      case LocalDateTime timestamp when timestamp.get(ChronoField.NANO_OF_SECOND) % 1000 != 0 ->
          timestamp.toString();
      case Instant instant when instant.get(ChronoField.NANO_OF_SECOND) % 1000 != 0 ->
          instant.atZone(zone.get()).toOffsetDateTime().toString();
      case String _, Number _, Boolean _, UUID _, LocalTime _ -> value.toString();
      case LocalDate _ -> TextFormat.formatValue(DataType.DATE, value, ZoneOffset.UTC);
      case LocalDateTime _ -> TextFormat.formatValue(DataType.TIMESTAMP, value, ZoneOffset.UTC);
      case Instant _ -> TextFormat.formatValue(DataType.TIMESTAMPTZ, value, zone.get());
      case byte[] _ -> throw createTypeError(column.name(), "binary data");
      default -> throw createTypeError(column.name(), "of type " + column.logicalType());
    };
  }

  private Object readValue(RowReader rows, int index) {
    Object value =
        calendar.rebaseValue(
            column.name(),
            column.type() == PhysicalType.INT96 ? rows.getTimestamp(index) : rows.getValue(index));
    return isLocalTimestamp && value instanceof Instant instant
        ? LocalDateTime.ofInstant(instant, ZoneOffset.UTC)
        : value;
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
      int maxScale =
          targetType.scale() == DataType.UNSPECIFIED ? MAX_EXACT_SCALE : targetType.scale();
      if (exactValue.scale() <= maxScale && targetType.kind() != TypeKind.REAL) {
        return exactValue.toPlainString();
      }
      if ((float) value == value && targetType.kind() == TypeKind.REAL) {
        return Float.toString((float) value);
      }
    }
    return TextFormat.formatValue(sourceType, value, ZoneOffset.UTC);
  }

  /** Fails on malformed UTF-8, which the library would replace. */
  private String decodeText(byte[] bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw createTypeError(column.name(), "binary data");
    }
  }

  static SqlException createTypeError(String columnName, String description) {
    return BadRows.createFormatError(
        "column \"%s\" is %s, which no table column can hold".formatted(columnName, description),
        "Convert it, or pass --ignore-column.");
  }
}
