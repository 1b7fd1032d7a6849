package dev.cohash.common.vector;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Estimates the text of a row, which may be far larger than the batch that it shares values of. */
final class FormattedRows {
  /** The text of each value, that of the row, its bytes, and the buffer of a message. */
  private static final int COPY_COUNT = 4;

  private static final int NUMBER_LENGTH = 20;

  private FormattedRows() {}

  /** Returns about the heap that formatting a row with the widest value of each column takes. */
  static long estimateFormattingBytes(Batch batch) {
    long length = 0;
    for (int columnIndex = 0; columnIndex < batch.columns().size(); columnIndex++) {
      length +=
          findMaxLength(
              batch.columns().get(columnIndex), batch.types().get(columnIndex), batch.rowCount());
    }
    return COPY_COUNT * length;
  }

  private static long findMaxLength(Vector column, DataType type, int rowCount) {
    if (column instanceof LongVector || column instanceof DoubleVector) {
      return NUMBER_LENGTH;
    }
    long maxLength = getPaddedLength(type);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (!column.isNull(rowIndex)) {
        long length =
            column instanceof TextVector(int[] codes, _, TextDictionary dictionary)
                ? dictionary.getEnd(codes[rowIndex]) - dictionary.getStart(codes[rowIndex])
                : estimateLength(column.getValue(type, rowIndex), type);
        maxLength = Math.max(maxLength, length);
      }
    }
    return maxLength;
  }

  private static long estimateLength(@Nullable Object value, DataType type) {
    return switch (value) {
      case String text -> Math.max(text.length(), getPaddedLength(type));
      case BigDecimal number -> number.precision() + Math.abs((long) number.scale());
      case List<?> elements -> {
        DataType elementType = Objects.requireNonNullElse(type.elementType(), type);
        yield elements.stream().mapToLong(element -> estimateLength(element, elementType)).sum();
      }
      case null, default -> NUMBER_LENGTH;
    };
  }

  private static int getPaddedLength(DataType type) {
    return type.kind() == TypeKind.CHAR ? Math.max(0, type.precision()) : 0;
  }
}
