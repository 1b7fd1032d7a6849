package dev.cohash.common.format;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.Interval;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** Sums amounts of units. As in PostgreSQL, a fraction carries into the next smaller field. */
public final class IntervalBuilder {
  private BigDecimal months = BigDecimal.ZERO;
  private BigDecimal days = BigDecimal.ZERO;
  private BigDecimal micros = BigDecimal.ZERO;

  public IntervalBuilder addAmount(BigDecimal amount, DateField unit) {
    switch (unit) {
      case MILLENNIUM -> addYears(multiplyAmount(amount, 1000));
      case CENTURY -> addYears(multiplyAmount(amount, 100));
      case DECADE -> addYears(multiplyAmount(amount, 10));
      case YEAR -> addYears(amount);
      case QUARTER -> addMonths(multiplyAmount(amount, 3));
      case MONTH -> addMonths(amount);
      case WEEK -> addDays(multiplyAmount(amount, 7));
      case DAY -> addDays(amount);
      case HOUR -> addMicros(amount, 3600 * DateTimeText.MICROS_PER_SECOND);
      case MINUTE -> addMicros(amount, 60 * DateTimeText.MICROS_PER_SECOND);
      case SECOND -> addMicros(amount, DateTimeText.MICROS_PER_SECOND);
      case MILLISECOND -> addMicros(amount, 1000);
      case MICROSECOND -> addMicros(amount, 1);
      default ->
          throw new SqlException(
              SqlState.INVALID_DATETIME_FORMAT, "%s is not a unit of intervals".formatted(unit));
    }
    return this;
  }

  public Interval build() {
    return build(SqlState.DATETIME_FIELD_OVERFLOW);
  }

  Interval build(SqlState overflowState) {
    try {
      return new Interval(
          months.intValueExact(),
          days.intValueExact(),
          micros.setScale(0, RoundingMode.HALF_EVEN).longValueExact());
    } catch (ArithmeticException _) {
      throw new SqlException(
          overflowState,
          "interval of %s months, %s days and %s microseconds is out of range"
              .formatted(months, days, micros));
    }
  }

  private void addYears(BigDecimal amount) {
    addMonths(multiplyAmount(amount, 12).setScale(0, RoundingMode.HALF_EVEN));
  }

  private void addMonths(BigDecimal amount) {
    BigDecimal whole = amount.setScale(0, RoundingMode.DOWN);
    months = months.add(whole);
    addDays(multiplyAmount(amount.subtract(whole), Interval.DAYS_PER_MONTH));
  }

  private void addDays(BigDecimal amount) {
    BigDecimal whole = amount.setScale(0, RoundingMode.DOWN);
    days = days.add(whole);
    addMicros(amount.subtract(whole), Interval.MICROS_PER_DAY);
  }

  private void addMicros(BigDecimal amount, long microsPerUnit) {
    micros = micros.add(multiplyAmount(amount, microsPerUnit));
  }

  private static BigDecimal multiplyAmount(BigDecimal amount, long factor) {
    return amount.multiply(BigDecimal.valueOf(factor));
  }
}
