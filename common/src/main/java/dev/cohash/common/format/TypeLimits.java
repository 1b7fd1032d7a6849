package dev.cohash.common.format;

import com.google.common.base.CharMatcher;
import com.google.common.math.LongMath;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;

/** The range, precision and length that each type allows. */
public final class TypeLimits {
  public static final int MAX_LONG_DIGITS = 18;
  public static final int MAX_NUMERIC_INTEGER_DIGITS = 131_072;
  public static final int MAX_NUMERIC_SCALE = 16_383;

  private static final long MIN_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  private static final long MAX_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();

  /** PostgreSQL reaches 30 years further, because it counts microseconds from 2000. */
  private static final long MAX_TIMESTAMP_DAY = LocalDate.of(294_246, 12, 31).toEpochDay();

  private static final int SECONDS_PER_DAY = 86_400;
  private static final CharMatcher SPACE = CharMatcher.is(' ');

  private TypeLimits() {}

  /** Returns the least valid long encoding of {@code type}. */
  public static long getMinEncoded(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> 0;
      case DATE -> MIN_DAY;
      case TIMESTAMP, TIMESTAMPTZ -> MIN_DAY * Interval.MICROS_PER_DAY;
      case NUMERIC -> -getMaxEncoded(type);
      default -> type.equals(DataType.OID) ? 0 : -getMaxEncoded(type) - 1;
    };
  }

  /** Returns the greatest valid long encoding of {@code type}. */
  public static long getMaxEncoded(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> 1;
      case SMALLINT -> Short.MAX_VALUE;
      case INTEGER -> Integer.MAX_VALUE;
      case BIGINT -> type.equals(DataType.OID) ? Integer.toUnsignedLong(-1) : Long.MAX_VALUE;
      case DATE -> MAX_DAY;
      case TIMESTAMP, TIMESTAMPTZ -> (MAX_TIMESTAMP_DAY + 1) * Interval.MICROS_PER_DAY - 1;
      default ->
          type.precision() == DataType.UNSPECIFIED || type.precision() > MAX_LONG_DIGITS
              ? Long.MAX_VALUE
              : LongMath.pow(10, type.precision()) - 1;
    };
  }

  /** Returns the error for a value outside the range of {@code type}. */
  public static SqlException createRangeError(DataType type, Object value) {
    return new SqlException(
        type.kind().isNumber()
            ? SqlState.NUMERIC_VALUE_OUT_OF_RANGE
            : SqlState.DATETIME_FIELD_OVERFLOW,
        "value \"%s\" is out of range for type %s".formatted(value, type));
  }

  /** Returns whether {@code error} reports a value that a double cannot hold. */
  public static boolean isDoubleRangeError(SqlException error) {
    return error.getSqlState() == SqlState.NUMERIC_VALUE_OUT_OF_RANGE
        && String.valueOf(error.getMessage()).contains(DataType.DOUBLE.toString());
  }

  static Object fitValue(DataType type, Object value) {
    boolean isInRange =
        switch (value) {
          case Long integer -> integer >= getMinEncoded(type) && integer <= getMaxEncoded(type);
          case LocalDate date -> date.toEpochDay() >= MIN_DAY && date.toEpochDay() <= MAX_DAY;
          case LocalDateTime timestamp -> isTimestampDay(timestamp.toLocalDate().toEpochDay());
          case Instant instant ->
              isTimestampDay(Math.floorDiv(instant.getEpochSecond(), SECONDS_PER_DAY));
          default -> true;
        };
    if (!isInRange) {
      throw createRangeError(type, value);
    }
    return switch (value) {
      case BigDecimal decimal -> fitNumeric(type, decimal);
      case String text -> fitText(type, text);
      case Double number when type.kind() == TypeKind.REAL -> fitReal(number);
      default -> value;
    };
  }

  private static boolean isTimestampDay(long epochDay) {
    return epochDay >= MIN_DAY && epochDay <= MAX_TIMESTAMP_DAY;
  }

  private static double fitReal(double value) {
    float narrowed = (float) value;
    if (Float.isInfinite(narrowed) && Double.isFinite(value)) {
      throw createRangeError(DataType.REAL, value);
    }
    return narrowed;
  }

  private static BigDecimal fitNumeric(DataType type, BigDecimal value) {
    if ((long) value.precision() - value.scale() > MAX_NUMERIC_INTEGER_DIGITS) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric value has more than %d integer digits".formatted(MAX_NUMERIC_INTEGER_DIGITS));
    }
    int scale =
        type.scale() == DataType.UNSPECIFIED
            ? Math.clamp(value.scale(), 0, MAX_NUMERIC_SCALE)
            : type.scale();
    BigDecimal rounded = value.setScale(scale, RoundingMode.HALF_UP);
    if (type.precision() != DataType.UNSPECIFIED && rounded.precision() > type.precision()) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric field overflow: type %s requires an absolute value less than 10^%d, but got %s"
              .formatted(type, type.precision() - scale, value));
    }
    return rounded;
  }

  private static String fitText(DataType type, String text) {
    if (text.indexOf('\0') >= 0) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": 0x00");
    }
    String value =
        type.kind() == TypeKind.CHAR && !type.equals(DataType.PADDED_CHAR)
            ? SPACE.trimTrailingFrom(text)
            : text;
    int maxLength = type.precision();
    if (maxLength == DataType.UNSPECIFIED || value.codePointCount(0, value.length()) <= maxLength) {
      return value;
    }
    int end = value.offsetByCodePoints(0, maxLength);
    if (!SPACE.matchesAllOf(value.substring(end))) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION,
          "value too long for type %s: it has %d characters"
              .formatted(type, value.codePointCount(0, value.length())));
    }
    return value.substring(0, end);
  }
}
