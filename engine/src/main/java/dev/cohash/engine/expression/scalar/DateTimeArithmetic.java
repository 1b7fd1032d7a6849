package dev.cohash.engine.expression.scalar;

import static dev.cohash.common.type.Interval.MICROS_PER_DAY;

import dev.cohash.common.error.DivisionByZeroException;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateField;
import dev.cohash.common.format.IntervalBuilder;
import dev.cohash.common.format.TimeZones;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;

/** The operators on dates, timestamps and intervals. */
public final class DateTimeArithmetic {
  private static final int SECONDS_PER_DAY = 86_400;

  private DateTimeArithmetic() {}

  static Object applyOperator(Arguments arguments) {
    Object left = arguments.getValue(0);
    return switch (arguments.getFunction()) {
      case NEGATE -> negateInterval((Interval) left);
      case MULTIPLY, DIVIDE ->
          scaleInterval(
              (Interval) left,
              arguments.getDouble(1),
              arguments.getFunction() == ScalarFunction.DIVIDE);
      case ADD -> addAmount(left, arguments.getValue(1), arguments);
      case SUBTRACT ->
          switch (arguments.getValue(1)) {
            case Long days -> addAmount(left, Math.negateExact(days), arguments);
            case Interval interval -> addAmount(left, negateInterval(interval), arguments);
            case LocalDate date -> ChronoUnit.DAYS.between(date, (LocalDate) left);
            case Object right -> {
              long micros =
                  Math.subtractExact(
                      LongEncoding.encodeValue(arguments.getType(0), left),
                      LongEncoding.encodeValue(arguments.getType(1), right));
              yield Interval.fromDuration(micros);
            }
          };
      default -> throw arguments.createSignatureError();
    };
  }

  /** Subtracts field by field; a borrowed month has the length of the earlier time's month. */
  static Interval computeAge(LocalDateTime end, LocalDateTime start) {
    if (end.isBefore(start)) {
      return negateInterval(computeAge(/* end= */ start, /* start= */ end));
    }
    long micros = ChronoUnit.MICROS.between(start.toLocalTime(), end.toLocalTime());
    int days = end.getDayOfMonth() - start.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (end.getYear() - start.getYear()) * 12 + end.getMonthValue() - start.getMonthValue();
    if (days < 0) {
      days += start.toLocalDate().lengthOfMonth();
      months--;
    }
    return new Interval(months, days, Math.floorMod(micros, MICROS_PER_DAY));
  }

  private static Object addAmount(Object value, Object amount, Arguments arguments) {
    if (!(amount instanceof Interval interval)) {
      return ((LocalDate) value).plusDays((Long) amount);
    }
    return switch (value) {
      case LocalDateTime timestamp ->
          timestamp
              .plusMonths(interval.months())
              .plusDays(interval.days())
              .plus(interval.micros(), ChronoUnit.MICROS);
      case Instant instant -> {
        ZoneId zone = arguments.getZone(2);
        Instant afterMonths = addLocalUnits(instant, interval.months(), ChronoUnit.MONTHS, zone);
        yield addLocalUnits(afterMonths, interval.days(), ChronoUnit.DAYS, zone)
            .plus(interval.micros(), ChronoUnit.MICROS);
      }
      case Interval other -> addIntervals(other, interval);
      default -> throw arguments.createSignatureError();
    };
  }

  public static Interval addIntervals(Interval left, Interval right) {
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

  /** Returns the interval at {@code proportion} of the way from {@code first} to {@code second}. */
  public static Interval interpolateIntervals(Interval first, Interval second, double proportion) {
    Interval difference = addIntervals(second, scaleInterval(first, -1, false));
    return addIntervals(first, scaleInterval(difference, proportion, false));
  }

  private static Instant addLocalUnits(Instant instant, int count, ChronoUnit unit, ZoneId zone) {
    return count == 0
        ? instant
        : TimeZones.toInstant(LocalDateTime.ofInstant(instant, zone).plus(count, unit), zone);
  }

  private static Interval negateInterval(Interval interval) {
    return new Interval(
        Math.negateExact(interval.months()),
        Math.negateExact(interval.days()),
        Math.negateExact(interval.micros()));
  }

  /** Carries the fraction of the months into days, and that of the days into microseconds. */
  private static Interval scaleInterval(Interval interval, double operand, boolean isDivision) {
    if (isDivision && operand == 0) {
      throw new DivisionByZeroException();
    }
    ScalarFunction function = isDivision ? ScalarFunction.DIVIDE : ScalarFunction.MULTIPLY;
    double months = NumberFunctions.computeUnchecked(function, interval.months(), operand);
    double days = NumberFunctions.computeUnchecked(function, interval.days(), operand);
    double micros = NumberFunctions.computeUnchecked(function, (double) interval.micros(), operand);
    double carriedDays = roundToMicros(months % 1 * Interval.DAYS_PER_MONTH);
    double carriedSeconds = roundToMicros((days % 1 + carriedDays % 1) * SECONDS_PER_DAY);
    double wholeDays =
        (double) (long) days + (long) carriedDays + (long) (carriedSeconds / SECONDS_PER_DAY);
    return new IntervalBuilder()
        .addAmount(toDecimal(months).setScale(0, RoundingMode.DOWN), DateField.MONTH)
        .addAmount(toDecimal(wholeDays), DateField.DAY)
        .addAmount(
            toDecimal(micros + carriedSeconds % SECONDS_PER_DAY * 1e6), DateField.MICROSECOND)
        .build();
  }

  static BigDecimal toDecimal(double value) {
    if (!Double.isFinite(value)) {
      throw new ArithmeticException("not finite");
    }
    return BigDecimal.valueOf(value);
  }

  private static double roundToMicros(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
