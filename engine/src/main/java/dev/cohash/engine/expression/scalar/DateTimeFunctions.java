package dev.cohash.engine.expression.scalar;

import static dev.cohash.engine.expression.scalar.DateTimeArithmetic.toDecimal;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateField;
import dev.cohash.common.format.IntervalBuilder;
import dev.cohash.common.format.TimeZones;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calendar functions, in the proleptic Gregorian calendar, which has no year 0. */
public final class DateTimeFunctions {
  private static final long MICROS_PER_MINUTE = 60_000_000;
  private static final List<DateField> MAKE_INTERVAL_UNITS =
      List.of(
          DateField.YEAR,
          DateField.MONTH,
          DateField.WEEK,
          DateField.DAY,
          DateField.HOUR,
          DateField.MINUTE,
          DateField.SECOND);

  private DateTimeFunctions() {}

  /** Returns whether {@code field} has one value throughout a local day. */
  public static boolean dependsOnlyOnDate(DateField field) {
    return switch (field) {
      case HOUR, MINUTE, SECOND, MILLISECOND, MICROSECOND, EPOCH, TIMEZONE -> false;
      default -> true;
    };
  }

  static @Nullable Object applyFunction(Arguments arguments) {
    Object first = arguments.getValue(0);
    return switch (arguments.getFunction()) {
      case TO_CHAR ->
          first instanceof Number number
              ? new NumberTemplate(arguments.getText(1)).formatNumber(number, arguments.getType(0))
              : DateTemplate.formatValue(first, arguments.getText(1), arguments.getZone(2));
      case TO_DATE, TO_TIMESTAMP ->
          first instanceof String text
              ? new DateTemplateParser(text, arguments.getText(1))
                  .parseValue(arguments.getResultType().kind(), arguments.getZone(2))
              : Instant.EPOCH.plus(toMicros(arguments.getDouble(0)), ChronoUnit.MICROS);
      case DATE_TRUNC -> truncateValue(arguments);
      case DATE_BIN -> findBinStart(arguments);
      case EXTRACT ->
          Casts.castValue(
              extractField(arguments), DataType.NUMERIC, arguments.getResultType(), ZoneOffset.UTC);
      case AGE ->
          DateTimeArithmetic.computeAge(
              (LocalDateTime) first, (LocalDateTime) arguments.getValue(1));
      case AT_TIME_ZONE -> {
        ZoneId zone =
            first instanceof Instant instant
                ? TimeZones.parseZoneAt(arguments.getText(1), instant)
                : TimeZones.parseZoneAt(arguments.getText(1), (LocalDateTime) first);
        yield Casts.castValue(first, arguments.getType(0), arguments.getResultType(), zone);
      }
      default -> throw arguments.createSignatureError();
    };
  }

  private static Object findBinStart(Arguments arguments) {
    Interval stride = (Interval) arguments.getValue(0);
    if (stride.months() != 0) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "timestamps cannot be binned into intervals containing months or years",
          "Use date_trunc.");
    }
    long strideMicros = stride.getComparisonMicros().longValueExact();
    if (strideMicros <= 0) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
    }
    DataType type = arguments.getResultType();
    long sourceMicros = LongEncoding.encodeValue(type, arguments.getValue(1));
    long offsetMicros =
        Math.subtractExact(sourceMicros, LongEncoding.encodeValue(type, arguments.getValue(2)));
    return LongEncoding.decodeValue(
        type, Math.subtractExact(sourceMicros, Math.floorMod(offsetMicros, strideMicros)));
  }

  static Object constructValue(Arguments arguments) {
    TypeKind kind = arguments.getResultType().kind();
    if (kind == TypeKind.INTERVAL) {
      IntervalBuilder builder = new IntervalBuilder();
      for (int index = 0; index < arguments.getCount(); index++) {
        builder.addAmount(toDecimal(arguments.getDouble(index)), MAKE_INTERVAL_UNITS.get(index));
      }
      return builder.build();
    }
    int year = arguments.getInt(0);
    double second = kind == TypeKind.DATE ? 0 : arguments.getDouble(5);
    if (year == 0 || second < 0 || second > 60) {
      throw new DateTimeException("field out of range");
    }
    LocalDate date =
        LocalDate.of(year < 0 ? year + 1 : year, arguments.getInt(1), arguments.getInt(2));
    return kind == TypeKind.DATE
        ? date
        : date.atTime(arguments.getInt(3), arguments.getInt(4))
            .plus(toMicros(second), ChronoUnit.MICROS);
  }

  /** Returns a field for which {@link #dependsOnlyOnDate} is true. */
  static long getDateField(DateField field, LocalDate date) {
    int year = date.getYear();
    return switch (field) {
      case MILLENNIUM -> skipYearZero(Math.ceilDiv(year, 1000));
      case CENTURY -> skipYearZero(Math.ceilDiv(year, 100));
      case DECADE -> Math.floorDiv(year, 10);
      case YEAR -> skipYearZero(year);
      case ISOYEAR -> skipYearZero(date.get(IsoFields.WEEK_BASED_YEAR));
      case QUARTER -> Math.ceilDiv(date.getMonthValue(), 3);
      case MONTH -> date.getMonthValue();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case DAY -> date.getDayOfMonth();
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      default -> throw createUnitError(field, DataType.DATE);
    };
  }

  private static int skipYearZero(int ordinal) {
    return ordinal > 0 ? ordinal : ordinal - 1;
  }

  private static long toMicros(double seconds) {
    return toDecimal(seconds)
        .movePointRight(6)
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValueExact();
  }

  private static BigDecimal extractField(Arguments arguments) {
    DateField field = DateField.parseField(arguments.getText(0));
    Object value = arguments.getValue(1);
    DataType type = arguments.getType(1);
    if (value instanceof Interval interval) {
      return extractFromInterval(field, interval);
    }
    if (field == DateField.EPOCH) {
      long encoded = LongEncoding.encodeValue(type, value);
      return value instanceof LocalDate
          ? BigDecimal.valueOf(encoded * 86_400)
          : BigDecimal.valueOf(encoded, 6);
    }
    ZoneId zone = arguments.getZone(2);
    if (field == DateField.TIMEZONE && value instanceof Instant instant) {
      return BigDecimal.valueOf(zone.getRules().getOffset(instant).getTotalSeconds());
    }
    LocalDateTime localTime = Casts.toLocalTime(value, zone);
    return dependsOnlyOnDate(field)
        ? BigDecimal.valueOf(getDateField(field, localTime.toLocalDate()))
        : extractFromTime(field, localTime.toLocalTime().toNanoOfDay() / 1000, type);
  }

  private static BigDecimal extractFromTime(DateField field, long micros, DataType type) {
    return switch (field) {
      case HOUR -> BigDecimal.valueOf(micros / MICROS_PER_MINUTE / 60);
      case MINUTE -> BigDecimal.valueOf(micros / MICROS_PER_MINUTE % 60);
      case SECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 6);
      case MILLISECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 3);
      case MICROSECOND -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE);
      default -> throw createUnitError(field, type);
    };
  }

  private static BigDecimal extractFromInterval(DateField field, Interval interval) {
    int years = interval.months() / 12;
    int months = interval.months() % 12;
    return switch (field) {
      case MILLENNIUM -> BigDecimal.valueOf(years / 1000);
      case CENTURY -> BigDecimal.valueOf(years / 100);
      case DECADE -> BigDecimal.valueOf(years / 10);
      case YEAR -> BigDecimal.valueOf(years);
      case QUARTER -> BigDecimal.valueOf(months / 3 + 1L);
      case MONTH -> BigDecimal.valueOf(months);
      case DAY -> BigDecimal.valueOf(interval.days());
      case EPOCH -> {
        long days = (long) months * Interval.DAYS_PER_MONTH + interval.days();
        long secondsPerJulianYear = 31_557_600;
        yield BigDecimal.valueOf(years * secondsPerJulianYear + days * 86_400)
            .add(BigDecimal.valueOf(interval.micros(), 6));
      }
      default -> extractFromTime(field, interval.micros(), DataType.INTERVAL);
    };
  }

  private static Object truncateValue(Arguments arguments) {
    DateField field = DateField.parseField(arguments.getText(0));
    Object value = arguments.getValue(1);
    ZoneId zone = arguments.getZone(2);
    if (value instanceof Instant instant && !dependsOnlyOnDate(field)) {
      // Within a day the offset is kept, so that a repeated hour stays two hours.
      zone = zone.getRules().getOffset(instant);
    }
    LocalDateTime localTime = Casts.toLocalTime(value, zone);
    LocalDateTime truncated =
        switch (field) {
          case MICROSECOND -> localTime;
          case MILLISECOND -> localTime.truncatedTo(ChronoUnit.MILLIS);
          case SECOND -> localTime.truncatedTo(ChronoUnit.SECONDS);
          case MINUTE -> localTime.truncatedTo(ChronoUnit.MINUTES);
          case HOUR -> localTime.truncatedTo(ChronoUnit.HOURS);
          default -> truncateDate(field, localTime.toLocalDate()).atStartOfDay();
        };
    return Casts.fromLocalTime(truncated, arguments.getResultType().kind(), zone);
  }

  private static LocalDate truncateDate(DateField field, LocalDate date) {
    int year = date.getYear();
    return switch (field) {
      case MILLENNIUM -> LocalDate.ofYearDay(Math.ceilDiv(year, 1000) * 1000 - 999, 1);
      case CENTURY -> LocalDate.ofYearDay(Math.ceilDiv(year, 100) * 100 - 99, 1);
      case DECADE -> LocalDate.ofYearDay(Math.floorDiv(year, 10) * 10, 1);
      case YEAR -> date.withDayOfYear(1);
      case QUARTER -> LocalDate.of(year, date.getMonth().firstMonthOfQuarter(), 1);
      case MONTH -> date.withDayOfMonth(1);
      case WEEK -> date.with(DayOfWeek.MONDAY);
      case DAY -> date;
      default -> throw createUnitError(field, DataType.TIMESTAMP);
    };
  }

  private static SqlException createUnitError(DateField field, DataType type) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "unit %s is not supported for type %s".formatted(field, type));
  }
}
