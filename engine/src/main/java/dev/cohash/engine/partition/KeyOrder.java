package dev.cohash.engine.partition;

import dev.cohash.common.plan.SortKey;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.scalar.ValueOrder;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.jspecify.annotations.Nullable;

/** Orders the rows of different batches, whose columns are the values of {@code sortKeys}. */
record KeyOrder(List<SortKey> sortKeys) {
  int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
    for (int index = 0; index < sortKeys.size(); index++) {
      SortKey key = sortKeys.get(index);
      Vector leftColumn = left.columns().get(index);
      Vector rightColumn = right.columns().get(index);
      boolean isLeftNull = leftColumn.isNull(leftRow);
      if (isLeftNull != rightColumn.isNull(rightRow)) {
        return isLeftNull == key.nullsFirst() ? -1 : 1;
      }
      if (!isLeftNull) {
        int order =
            compareValues(left.types().get(index), leftColumn, leftRow, rightColumn, rightRow);
        if (order != 0) {
          return (order < 0) == key.descending() ? 1 : -1;
        }
      }
    }
    return 0;
  }

  /**
   * Returns {@link #compareRows} for two batches, which is faster if their first keys are longs.
   */
  IntBinaryOperator bindBatches(Batch left, Batch right) {
    long[][] leftValues = new long[sortKeys.size()][];
    long[][] rightValues = new long[sortKeys.size()][];
    int[] signs = new int[sortKeys.size()];
    int count = 0;
    while (count < signs.length
        && left.columns().get(count) instanceof LongVector leftLongs
        && right.columns().get(count) instanceof LongVector rightLongs
        && leftLongs.nulls() == null
        && rightLongs.nulls() == null) {
      leftValues[count] = leftLongs.values();
      rightValues[count] = rightLongs.values();
      signs[count] = sortKeys.get(count).descending() ? -1 : 1;
      count++;
    }
    int longKeyCount = count;
    return (leftRow, rightRow) -> {
      for (int index = 0; index < longKeyCount; index++) {
        long leftValue = leftValues[index][leftRow];
        long rightValue = rightValues[index][rightRow];
        if (leftValue != rightValue) {
          return leftValue < rightValue ? -signs[index] : signs[index];
        }
      }
      return longKeyCount == signs.length ? 0 : compareRows(left, leftRow, right, rightRow);
    };
  }

  /**
   * Returns an abbreviated key per row. A row with a smaller one precedes the other; equal ones
   * imply nothing.
   */
  long[] abbreviateKeys(Batch keys) {
    SortKey key = sortKeys.getFirst();
    Vector column = keys.columns().getFirst();
    long[] values = abbreviateColumn(keys.types().getFirst(), column, keys.rowCount());
    long complement = key.descending() ? -1 : 0;
    long nullValue = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    long[] abbreviated = new long[keys.rowCount()];
    for (int row = 0; row < abbreviated.length; row++) {
      abbreviated[row] = column.isNull(row) ? nullValue : values[row] ^ complement;
    }
    return abbreviated;
  }

  private static int compareValues(
      DataType type, Vector left, int leftRow, Vector right, int rightRow) {
    if (left instanceof LongVector leftLongs && right instanceof LongVector rightLongs) {
      return Long.compare(leftLongs.values()[leftRow], rightLongs.values()[rightRow]);
    }
    if (left instanceof TextVector leftText && right instanceof TextVector rightText) {
      return leftText
          .dictionary()
          .compareEntries(
              leftText.codes()[leftRow], rightText.dictionary(), rightText.codes()[rightRow]);
    }
    return ValueOrder.compareValues(left.getValue(type, leftRow), right.getValue(type, rightRow));
  }

  private static long[] abbreviateColumn(DataType type, Vector column, int rowCount) {
    return switch (column) {
      case LongVector longs -> longs.values();
      case DoubleVector doubles ->
          LongValues.encodeDoubles(doubles, rowCount, new long[rowCount]).values();
      case TextVector text -> TextReduction.reduceText(text, rowCount, KeyOrder::abbreviateText);
      case ObjectVector objects -> {
        long[] values = new long[rowCount];
        for (int row = 0; type.hasLongEncoding() && row < rowCount; row++) {
          values[row] = encodeSaturated(type, objects.getValue(type, row));
        }
        yield values;
      }
    };
  }

  /** Returns the value that a {@link LongVector} of {@code type} would hold, or the nearest one. */
  private static long encodeSaturated(DataType type, @Nullable Object value) {
    if (!(value instanceof BigDecimal decimal)) {
      return 0;
    }
    if (LongEncoding.canEncode(type, decimal)) {
      return LongEncoding.encodeValue(type, decimal);
    }
    return decimal.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  private static long abbreviateText(byte[] bytes, int start, int end) {
    long prefix = 0;
    for (int index = 0; index < Long.BYTES; index++) {
      prefix = (prefix << Byte.SIZE) | (index < end - start ? bytes[start + index] & 0xFF : 0);
    }
    return prefix ^ Long.MIN_VALUE;
  }
}
