package dev.cohash.engine.aggregate;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The addition of SUM on boxed values. Integers are added as numerics, so they cannot overflow. */
public final class BoxedSums {
  private BoxedSums() {}

  /** Returns the sum of the operands that are not NULL. */
  public static @Nullable Object addValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return switch (left) {
      case Double value -> value + (Double) right;
      case Interval value -> addIntervals(value, (Interval) right);
      default -> toNumeric(left).add(toNumeric(right));
    };
  }

  /** Converts a result of {@link #addValues} to the boxed class of {@code type}. */
  public static @Nullable Object convertSum(@Nullable Object sum, DataType type) {
    if (sum instanceof Double value) {
      return type.kind() == TypeKind.REAL ? (double) value.floatValue() : value;
    }
    if (sum == null || sum instanceof Interval) {
      return sum;
    }
    BigDecimal numeric = toNumeric(sum);
    if (type.kind() == TypeKind.NUMERIC) {
      return numeric;
    }
    if (numeric.toBigIntegerExact().bitLength() >= Long.SIZE) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "sum %s is out of range for type %s".formatted(numeric, type));
    }
    return numeric.longValueExact();
  }

  private static BigDecimal toNumeric(Object value) {
    return value instanceof Long integer ? BigDecimal.valueOf(integer) : (BigDecimal) value;
  }

  private static Interval addIntervals(Interval left, Interval right) {
    try {
      return new Interval(
          Math.addExact(left.months(), right.months()),
          Math.addExact(left.days(), right.days()),
          Math.addExact(left.micros(), right.micros()));
    } catch (ArithmeticException e) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "sum of intervals is out of range", null, e);
    }
  }
}
