package dev.cohash.common.format;

import com.google.common.base.Strings;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;

/**
 * Converts between the boxed value of a {@code time}, which is its output text, and microseconds
 * since midnight.
 */
public final class TimeOfDay {
  private static final int FRACTION_START = "00:00:00.".length();
  private static final int FRACTION_DIGITS = 6;

  private TimeOfDay() {}

  /** Fails with 22008 unless {@code micros} is between 0 and 24 hours, inclusive. */
  public static String fromMicros(long micros) {
    if (micros < 0 || micros > Interval.MICROS_PER_DAY) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "time of %d microseconds is out of range".formatted(micros));
    }
    return IntervalText.formatInterval(new Interval(0, 0, micros));
  }

  /**
   * Fails with 22007 for the empty text. A dictionary can have it as a placeholder for NULL rows,
   * and functions are computed for unused entries too, whose errors are discarded.
   */
  public static long toMicros(String time) {
    if (time.isEmpty()) {
      throw TextFormat.createSyntaxError(DataType.TIME, time);
    }
    long seconds =
        Integer.parseInt(time, 0, 2, 10) * 3600L
            + Integer.parseInt(time, 3, 5, 10) * 60L
            + Integer.parseInt(time, 6, 8, 10);
    String fraction = time.substring(Math.min(FRACTION_START, time.length()));
    return seconds * DateTimeText.MICROS_PER_SECOND
        + Integer.parseInt(Strings.padEnd(fraction, FRACTION_DIGITS, '0'));
  }
}
