package dev.cohash.load.digest;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.Vector;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Converts the rows of a resend to the types that they had before ALTER COLUMN TYPE. */
final class TypeRestorer {
  private TypeRestorer() {}

  /**
   * Returns {@code rows} with {@code earlierTypes} as the types of its leading columns. A column
   * keeps its type if the conversion would change one of its values.
   */
  static Batch restoreTypes(Batch rows, List<DataType> earlierTypes, ZoneId timeZone) {
    List<DataType> types = new ArrayList<>(rows.types());
    List<Vector> columns = new ArrayList<>(rows.columns());
    for (int index = 0; index < Math.min(types.size(), earlierTypes.size()); index++) {
      DataType earlierType = earlierTypes.get(index);
      if (!earlierType.equals(types.get(index))) {
        Optional<Vector> column = convertColumn(rows, index, earlierType, timeZone);
        if (column.isPresent()) {
          types.set(index, earlierType);
          columns.set(index, column.get());
        }
      }
    }
    return new Batch(types, columns, rows.rowCount());
  }

  private static Optional<Vector> convertColumn(
      Batch rows, int columnIndex, DataType earlierType, ZoneId timeZone) {
    DataType type = rows.types().get(columnIndex);
    List<List<@Nullable Object>> converted = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < rows.rowCount(); rowIndex++) {
      Object value = rows.getValue(rowIndex, columnIndex);
      if (value != null) {
        value = convertValue(value, type, earlierType, timeZone).orElse(null);
        if (value == null) {
          return Optional.empty();
        }
      }
      converted.add(Collections.singletonList(value));
    }
    return Optional.of(Batch.fromRows(List.of(earlierType), converted).columns().getFirst());
  }

  /** Empty unless {@code earlierType} can represent {@code value} exactly. */
  private static Optional<Object> convertValue(
      Object value, DataType type, DataType earlierType, ZoneId timeZone) {
    String text = formatValue(type, value, timeZone);
    try {
      Object earlier = TextFormat.parseValue(earlierType, text, timeZone);
      Object restored =
          TextFormat.parseValue(
              type, TextFormat.formatValue(earlierType, earlier, timeZone), timeZone);
      return formatValue(type, restored, timeZone).equals(text)
          ? Optional.of(earlier)
          : Optional.empty();
    } catch (SqlException _) {
      return Optional.empty();
    }
  }

  private static String formatValue(DataType type, Object value, ZoneId timeZone) {
    return value instanceof BigDecimal decimal
        ? decimal.stripTrailingZeros().toPlainString()
        : TextFormat.formatValue(type, value, timeZone);
  }
}
