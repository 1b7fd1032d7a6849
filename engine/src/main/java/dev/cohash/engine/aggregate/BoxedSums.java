package dev.cohash.engine.aggregate;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.scalar.DateTimeArithmetic;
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
      case Interval value -> DateTimeArithmetic.addIntervals(value, (Interval) right);
      default -> toNumeric(left).add(toNumeric(right));
    };
  }

  /** Converts a result of {@link #addValues} to the boxed class of {@code type}. */
  public static @Nullable Object convertSum(@Nullable Object sum, DataType type) {
    if (sum == null || sum instanceof Double || sum instanceof Interval) {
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
}
