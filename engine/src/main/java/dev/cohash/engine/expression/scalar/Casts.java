package dev.cohash.engine.expression.scalar;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.format.TimeOfDay;
import dev.cohash.common.format.TimeZones;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Explicit conversions between types. */
final class Casts {
  private static final MathContext REAL_DIGITS = new MathContext(6, RoundingMode.HALF_EVEN);
  private static final MathContext DOUBLE_DIGITS = new MathContext(15, RoundingMode.HALF_EVEN);

  private static final double MAX_UNSATURATED_MAGNITUDE = 1e100;

  private Casts() {}

  static double saturateNumeric(BigDecimal value) {
    double converted = value.doubleValue();
    return Math.abs(converted) > MAX_UNSATURATED_MAGNITUDE
        ? Math.copySign(Double.POSITIVE_INFINITY, converted)
        : converted;
  }

  /** Returns {@code value} in the boxed class of {@code target}; the caller checks its range. */
  static Object castValue(Object value, DataType source, DataType target, ZoneId zone) {
    return castValue(value, source, target, zone, DateOrder.UNSPECIFIED);
  }

  static Object castValue(
      Object value, DataType source, DataType target, ZoneId zone, DateOrder dateOrder) {
    Checkpoints.passCheckpoint();
    TypeKind kind = target.kind();
    if (kind.isString()) {
      String text =
          (value instanceof String && !target.equals(DataType.PADDED_CHAR))
                  || value instanceof Boolean
              ? value.toString()
              : TextFormat.formatValue(source, value, zone);
      return target.precision() == DataType.UNSPECIFIED
          ? text
          : TextFunctions.sliceText(text, 0, target.precision());
    }
    return switch (value) {
      case String time when source.kind() == TypeKind.TIME && kind == TypeKind.INTERVAL ->
          new Interval(0, 0, TimeOfDay.toMicros(time));
      case Interval interval when kind == TypeKind.TIME ->
          TimeOfDay.fromMicros(Math.floorMod(interval.micros(), Interval.MICROS_PER_DAY));
      case Object _ when kind == TypeKind.TIME && source.kind().isTemporal() ->
          TimeOfDay.fromMicros(toLocalTime(value, zone).getLong(ChronoField.MICRO_OF_DAY));
      case String text -> TextFormat.parseValue(target, text, zone, dateOrder);
      case List<?> array when kind == TypeKind.ARRAY ->
          castArray(array, source, target, zone, dateOrder);
      case Object _ when kind == source.kind() -> value;
      case Boolean flag when kind.isInteger() -> flag ? 1L : 0L;
      case Long integer when kind == TypeKind.BOOLEAN -> integer != 0;
      case Number number when kind.isNumber() -> castNumber(number, source, target);
      case Object _ when kind.isTemporal() && source.kind().isTemporal() ->
          fromLocalTime(toLocalTime(value, zone), kind, zone);
      default ->
          throw new SqlException(
              SqlState.CANNOT_COERCE, "cannot cast type %s to %s".formatted(source, target));
    };
  }

  /** Returns the wall-clock time in {@code zone} of a date, timestamp or timestamptz. */
  static LocalDateTime toLocalTime(Object value, ZoneId zone) {
    return switch (value) {
      case LocalDate date -> date.atStartOfDay();
      case Instant instant -> LocalDateTime.ofInstant(instant, zone);
      default -> (LocalDateTime) value;
    };
  }

  static Object fromLocalTime(LocalDateTime localTime, TypeKind kind, ZoneId zone) {
    return switch (kind) {
      case DATE -> localTime.toLocalDate();
      case TIMESTAMPTZ -> TimeZones.toInstant(localTime, zone);
      default -> localTime;
    };
  }

  private static Object castNumber(Number number, DataType source, DataType target) {
    if (target.kind().isFloatingPoint()) {
      double converted =
          target.kind() == TypeKind.REAL ? number.floatValue() : number.doubleValue();
      if (Double.isInfinite(converted) && !number.equals(converted)) {
        throw TypeLimits.createRangeError(target, number);
      }
      return converted;
    }
    if (number instanceof Double value && !Double.isFinite(value)) {
      throw TypeLimits.createRangeError(target, value);
    }
    if (target.kind().isInteger()) {
      return switch (number) {
        case Double value -> new BigDecimal(Math.rint(value)).longValueExact();
        case BigDecimal value -> value.setScale(0, RoundingMode.HALF_UP).longValueExact();
        default -> number;
      };
    }
    return number instanceof Double value
        ? new BigDecimal(value, source.kind() == TypeKind.REAL ? REAL_DIGITS : DOUBLE_DIGITS)
            .stripTrailingZeros()
        : BigDecimal.valueOf(number.longValue());
  }

  private static List<@Nullable Object> castArray(
      List<?> array, DataType source, DataType target, ZoneId zone, DateOrder dateOrder) {
    DataType from = requireNonNull(source.elementType());
    DataType to = requireNonNull(target.elementType());
    List<@Nullable Object> elements = new ArrayList<>(array.size());
    for (Object element : array) {
      elements.add(
          element == null
              ? null
              : TextFormat.fitValue(to, castValue(element, from, to, zone, dateOrder)));
    }
    return elements;
  }
}
