package dev.cohash.engine.expression.scalar;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.type.Interval;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's ordering of boxed values, with byte-order collation. */
public final class ValueOrder {
  private ValueOrder() {}

  /** Compares two values of one type. NULL sorts last. */
  public static int compareValues(@Nullable Object left, @Nullable Object right) {
    Checkpoints.passCheckpoint();
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    return switch (left) {
      case Long value -> value.compareTo((Long) right);
      case BigDecimal value -> value.compareTo((BigDecimal) right);
      case Double value -> compareDoubles(value, (Double) right);
      case String value -> compareStrings(value, (String) right);
      case Boolean value -> value.compareTo((Boolean) right);
      case LocalDate value -> value.compareTo((LocalDate) right);
      case LocalDateTime value -> value.compareTo((LocalDateTime) right);
      case Instant value -> value.compareTo((Instant) right);
      case Interval value -> value.compareTo((Interval) right);
      case List<?> value -> compareArrays(value, (List<?>) right);
      default -> throw new IllegalArgumentException(left.getClass() + " is not a boxed SQL value");
    };
  }

  /** Treats -0 as equal to 0, and NaN as equal to itself and greater than any other value. */
  public static int compareDoubles(double left, double right) {
    return left == right ? 0 : Double.compare(left, right);
  }

  /** Code point order equals UTF-8 byte order; {@code String.compareTo} does not. */
  private static int compareStrings(String left, String right) {
    int commonLength = Math.min(left.length(), right.length());
    for (int index = 0; index < commonLength; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  private static int compareArrays(List<?> left, List<?> right) {
    for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
      int order = compareValues(left.get(index), right.get(index));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(left.size(), right.size());
  }
}
