package dev.cohash.common.format;

import static dev.cohash.common.format.TextFormat.NOT_CANONICAL;

import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.Year;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** The ISO forms of dates and timestamps: PostgreSQL's output, and the fast path of input. */
public final class DateTimeText {
  static final long MICROS_PER_SECOND = 1_000_000;

  private static final int DATE_LENGTH = "2024-01-31".length();
  private static final int TIMESTAMP_LENGTH = "2024-01-31 12:00:00".length();
  private static final int FRACTION_DIGITS = 6;

  private DateTimeText() {}

  /** Returns an offset as +HH, with minutes and seconds only where they are not zero. */
  public static String formatOffset(ZoneOffset offset) {
    String id = offset.getTotalSeconds() == 0 ? "+00" : offset.getId();
    return id.endsWith(":00") ? id.substring(0, id.length() - 3) : id;
  }

  static String formatDate(LocalDate date) {
    return appendEra(appendDate(date), date.getYear());
  }

  static String formatTimestamp(LocalDateTime timestamp) {
    return appendEra(appendTimestamp(timestamp), timestamp.getYear());
  }

  static String formatInstant(Instant instant, ZoneId zone) {
    ZoneOffset offset = zone.getRules().getOffset(instant);
    LocalDateTime timestamp = LocalDateTime.ofInstant(instant, offset);
    return appendEra(appendTimestamp(timestamp).append(formatOffset(offset)), timestamp.getYear());
  }

  /** Appends the magnitude of {@code micros} as HH:MM:SS, with a fraction if there is one. */
  static void appendTime(StringBuilder output, long micros) {
    long seconds = Math.abs(micros / MICROS_PER_SECOND);
    appendPadded(output, seconds / 3600, 2).append(':');
    appendPadded(output, seconds / 60 % 60, 2).append(':');
    appendPadded(output, seconds % 60, 2);
    long fraction = Math.abs(micros % MICROS_PER_SECOND);
    if (fraction != 0) {
      appendPadded(output.append('.'), fraction, FRACTION_DIGITS);
      while (output.charAt(output.length() - 1) == '0') {
        output.setLength(output.length() - 1);
      }
    }
  }

  /** Returns the long encoding of YYYY-MM-DD[( |T)HH:MM:SS[.ffffff][Z|+HH[:MM]]]. */
  static long parseCanonical(TypeKind kind, String text, ZoneId zone) {
    long epochDay = parseEpochDay(text);
    int length = text.length();
    if (epochDay == NOT_CANONICAL || kind == TypeKind.DATE) {
      return length == DATE_LENGTH ? epochDay : NOT_CANONICAL;
    }
    int secondOfDay = length == DATE_LENGTH ? 0 : parseSecondOfDay(text);
    if (secondOfDay < 0) {
      return NOT_CANONICAL;
    }
    long micros = epochDay * Interval.MICROS_PER_DAY + secondOfDay * MICROS_PER_SECOND;
    int index = Math.min(length, TIMESTAMP_LENGTH);
    if (index + 1 < length && text.charAt(index) == '.') {
      index++;
      for (long unit = MICROS_PER_SECOND / 10; unit > 0 && index < length; unit /= 10) {
        int digit = parseDigits(text, index, 1);
        if (digit < 0) {
          break;
        }
        micros += digit * unit;
        index++;
      }
    }
    long offsetSeconds = index == length ? 0 : parseOffsetSeconds(text, index);
    if (offsetSeconds == NOT_CANONICAL || kind == TypeKind.TIMESTAMP) {
      return offsetSeconds == NOT_CANONICAL ? NOT_CANONICAL : micros;
    }
    if (index == length) {
      long localSecond = Math.floorDiv(micros, MICROS_PER_SECOND);
      LocalDateTime localTime = LocalDateTime.ofEpochSecond(localSecond, 0, ZoneOffset.UTC);
      offsetSeconds = localSecond - TimeZones.toInstant(localTime, zone).getEpochSecond();
    }
    return micros - offsetSeconds * MICROS_PER_SECOND;
  }

  private static long parseEpochDay(String text) {
    if (text.length() < DATE_LENGTH || text.charAt(4) != '-' || text.charAt(7) != '-') {
      return NOT_CANONICAL;
    }
    int year = parseDigits(text, 0, 4);
    int month = parseDigits(text, 5, 2);
    int day = parseDigits(text, 8, 2);
    boolean isValid =
        year >= 1
            && month >= 1
            && month <= 12
            && day >= 1
            && day <= Month.of(month).length(Year.isLeap(year));
    return isValid ? LocalDate.of(year, month, day).toEpochDay() : NOT_CANONICAL;
  }

  /** Returns -1 if {@code text} has no canonical time after its date. */
  private static int parseSecondOfDay(String text) {
    if (text.length() < TIMESTAMP_LENGTH
        || (text.charAt(10) != ' ' && text.charAt(10) != 'T')
        || text.charAt(13) != ':'
        || text.charAt(16) != ':') {
      return -1;
    }
    int hour = parseDigits(text, 11, 2);
    int minute = parseDigits(text, 14, 2);
    int second = parseDigits(text, 17, 2);
    boolean isValid = (hour | minute | second) >= 0 && hour < 24 && minute < 60 && second < 60;
    return isValid ? hour * 3600 + minute * 60 + second : -1;
  }

  private static long parseOffsetSeconds(String text, int start) {
    int length = text.length() - start;
    char sign = text.charAt(start);
    if (length == 1 && sign == 'Z') {
      return 0;
    }
    boolean hasMinutes = length == "+00:00".length() && text.charAt(start + 3) == ':';
    if ((sign != '+' && sign != '-') || (length != "+00".length() && !hasMinutes)) {
      return NOT_CANONICAL;
    }
    int hours = parseDigits(text, start + 1, 2);
    int minutes = hasMinutes ? parseDigits(text, start + 4, 2) : 0;
    if ((hours | minutes) < 0 || hours > 15 || minutes > 59) {
      return NOT_CANONICAL;
    }
    return (sign == '-' ? -60L : 60L) * (hours * 60 + minutes);
  }

  /** Returns -1 unless all {@code count} characters are digits. */
  private static int parseDigits(String text, int start, int count) {
    int value = 0;
    for (int index = start; index < start + count; index++) {
      int digit = text.charAt(index) - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = value * 10 + digit;
    }
    return value;
  }

  private static StringBuilder appendDate(LocalDate date) {
    StringBuilder output = new StringBuilder(32);
    int year = date.getYear();
    appendPadded(output, year > 0 ? year : 1 - year, 4).append('-');
    appendPadded(output, date.getMonthValue(), 2).append('-');
    return appendPadded(output, date.getDayOfMonth(), 2);
  }

  private static StringBuilder appendTimestamp(LocalDateTime timestamp) {
    StringBuilder output = appendDate(timestamp.toLocalDate()).append(' ');
    appendTime(output, timestamp.toLocalTime().toNanoOfDay() / 1000);
    return output;
  }

  private static String appendEra(StringBuilder output, int year) {
    return output.append(year > 0 ? "" : " BC").toString();
  }

  private static StringBuilder appendPadded(StringBuilder output, long value, int width) {
    String digits = Long.toString(value);
    return output.repeat('0', Math.max(0, width - digits.length())).append(digits);
  }
}
