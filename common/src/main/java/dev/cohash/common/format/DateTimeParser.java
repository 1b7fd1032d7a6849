package dev.cohash.common.format;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Parses one date or timestamp in any spelling that has exactly one reading. */
final class DateTimeParser {
  private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*+[,.]?\\s++)?";
  private static final String YEAR = "(?<year>\\d{4})";
  private static final String MONTH_NAME = "(?<month>[a-z]{3,9})";
  private static final String DAY = "(?<day>\\d{1,2})(?:st|nd|rd|th)?";
  private static final String SEPARATOR = "[-/., ]";
  private static final String TIME =
      "(?:(?:t|,?\\s*+|\\s++at\\s++)(?<hour>\\d{1,2})(?=[:\\d]|\\s*[ap]m\\b)"
          + "(?:(?<colon>:?)(?<minute>\\d\\d)(?:\\k<colon>(?<second>\\d\\d)"
          + "(?:[.,](?<fraction>\\d++))?)?)?\\h*+(?<meridiem>[ap]m\\b)?)?";
  private static final String SUFFIX =
      TIME
          + "\\s*+(?<earlyEra>(?:bc|ad)\\b)?\\s*+"
          + "(?<zone>(?!(?:bc|ad)$)[a-z][-+\\w/:]*+|[-+][\\d:]++)?\\s*+(?<lateEra>bc|ad)?";

  private static final List<Pattern> UNAMBIGUOUS_FORMS =
      Stream.of(
              "(?<year>\\d{4,7})(?<mark>[-/.])(?<month>\\d{1,2})\\k<mark>" + DAY + "(?!\\d)",
              YEAR + "(?<month>\\d\\d)(?<day>\\d\\d)(?=\\d{6}(?!\\d)|\\D|$)",
              DAY + SEPARATOR + "*+" + MONTH_NAME + SEPARATOR + "*+" + YEAR + "(?!\\d)",
              MONTH_NAME + SEPARATOR + "*+" + DAY + SEPARATOR + "++" + YEAR + "(?!\\d)",
              YEAR + SEPARATOR + "*+" + MONTH_NAME + SEPARATOR + "*+" + DAY + "(?!\\d)")
          .map(DateTimeParser::compileForm)
          .toList();
  private static final Pattern YEAR_LAST_FORM =
      compileForm(
          "(?<first>\\d{1,2})(?<mark>[-/.])(?<middle>\\d{1,2})\\k<mark>" + YEAR + "(?!\\d)");
  private static final Pattern TWO_DIGIT_YEAR_FORM =
      compileForm("\\d{1,2}[-/. ](?:\\d{1,2}|[a-z]{3,9})[-/. ]\\d{1,2}(?!\\d)");

  private static final Pattern TIME_FORM =
      Pattern.compile("(?:\\d{4}-\\d\\d-\\d\\d(?= |t))?" + SUFFIX);

  private final DataType type;
  private final String text;
  private final DateOrder dateOrder;

  DateTimeParser(DataType type, String text, DateOrder dateOrder) {
    this.type = type;
    this.text = text;
    this.dateOrder = dateOrder;
  }

  private static Pattern compileForm(String datePattern) {
    return Pattern.compile(WEEKDAY + datePattern + SUFFIX);
  }

  Object parseValue(ZoneId sessionZone) {
    String input = text.strip().toLowerCase(Locale.ROOT);
    if (input.equals("epoch")) {
      input = "1970-01-01 z";
    }
    Matcher fields = YEAR_LAST_FORM.matcher(input);
    if (fields.matches()) {
      int first = getNumber(fields, "first");
      int middle = getNumber(fields, "middle");
      return isDayFirst(first, middle)
          ? createValue(fields, middle, first, sessionZone)
          : createValue(fields, first, middle, sessionZone);
    }
    for (Pattern form : UNAMBIGUOUS_FORMS) {
      if (fields.usePattern(form).matches()) {
        int month = parseMonth(fields.group("month"));
        return createValue(fields, month, getNumber(fields, "day"), sessionZone);
      }
    }
    throw createUnknownFormError(input);
  }

  /**
   * Returns the boxed value of a time. An ISO date before it, and a zone after it, have no effect.
   */
  String parseTimeOfDay() {
    Matcher fields = TIME_FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
    if (!fields.matches() || fields.group("hour") == null) {
      throw TextFormat.createSyntaxError(type, text);
    }
    long micros = getMicrosOfDay(fields);
    if (fields.group("zone") != null) {
      ZoneId _ = parseZone(fields.group("zone"), LocalDate.EPOCH.atStartOfDay());
    }
    return TimeOfDay.fromMicros(micros);
  }

  private boolean isDayFirst(int first, int middle) {
    if (dateOrder != DateOrder.UNSPECIFIED) {
      return dateOrder == DateOrder.DMY;
    }
    if (first != middle && Math.max(first, middle) <= 12 && Math.min(first, middle) >= 1) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "date \"%s\" is ambiguous: the month may be %d or %d".formatted(text, first, middle),
          "Write it as YYYY-MM-DD, or state the order with SET datestyle = 'ISO, MDY' or"
              + " 'ISO, DMY', or use to_date with a format.");
    }
    return first > 12;
  }

  private Object createValue(Matcher fields, int month, int day, ZoneId sessionZone) {
    int year = getNumber(fields, "year");
    if (year == 0) {
      throw createFieldRangeError();
    }
    boolean isBeforeChrist =
        "bc".equals(fields.group("earlyEra")) || "bc".equals(fields.group("lateEra"));
    LocalDate date;
    try {
      date = LocalDate.of(isBeforeChrist ? 1 - year : year, month, day);
    } catch (DateTimeException _) {
      throw createFieldRangeError();
    }
    LocalDateTime timestamp = date.atStartOfDay().plus(getMicrosOfDay(fields), ChronoUnit.MICROS);
    String zoneName = fields.group("zone");
    // In 20240131-10:30, the hyphen does not start an offset.
    if (fields.group("hour") == null
        && zoneName != null
        && zoneName.startsWith("-")
        && Character.isDigit(fields.group().charAt(fields.start("zone") - 1))) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "\"%s\" is ambiguous: \"%s\" may be a time of day or an offset".formatted(text, zoneName),
          "Put a space between the date and its time, in place of the hyphen.");
    }
    ZoneId zone = zoneName == null ? sessionZone : parseZone(zoneName, timestamp);
    return switch (type.kind()) {
      case DATE -> date;
      case TIMESTAMP -> timestamp;
      default -> TimeZones.toInstant(timestamp, zone);
    };
  }

  private ZoneId parseZone(String name, LocalDateTime localTime) {
    try {
      return TimeZones.parseTimestampSuffix(name, localTime);
    } catch (SqlException exception) {
      throw name.contains("/") ? exception : TextFormat.createSyntaxError(type, text);
    }
  }

  private long getMicrosOfDay(Matcher fields) {
    int hour = getNumber(fields, "hour");
    int minute = getNumber(fields, "minute");
    int second = getNumber(fields, "second");
    String meridiem = fields.group("meridiem");
    if (meridiem != null) {
      if (hour > 12) {
        throw createFieldRangeError();
      }
      hour = hour % 12 + (meridiem.equals("pm") ? 12 : 0);
    }
    long micros = (hour * 3600L + minute * 60L + second) * DateTimeText.MICROS_PER_SECOND;
    String fraction = fields.group("fraction");
    if (fraction != null) {
      micros += (long) Math.rint(Double.parseDouble("." + fraction) * 1e6);
    }
    if (minute > 59 || second > 60 || micros > Interval.MICROS_PER_DAY) {
      throw createFieldRangeError();
    }
    return micros;
  }

  private int parseMonth(String token) {
    if (Character.isDigit(token.charAt(0))) {
      return Integer.parseInt(token);
    }
    for (Month month : Month.values()) {
      if (month.name().regionMatches(true, 0, token, 0, token.length())) {
        return month.getValue();
      }
    }
    throw TextFormat.createSyntaxError(type, text);
  }

  private static int getNumber(Matcher fields, String group) {
    String digits = fields.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private SqlException createFieldRangeError() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: \"%s\"".formatted(text));
  }

  private SqlException createUnknownFormError(String input) {
    if (TWO_DIGIT_YEAR_FORM.matcher(input).matches()) {
      return new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "date \"%s\" is ambiguous: it has no four-digit year".formatted(text),
          "Write it as YYYY-MM-DD, or use to_date with a format.");
    }
    return switch (input) {
      case "infinity", "-infinity", "now", "today", "tomorrow", "yesterday" ->
          new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "the special date/time value \"%s\" is not supported".formatted(text),
              "Use now(), current_date, NULL or an explicit date.");
      default -> TextFormat.createSyntaxError(type, text);
    };
  }
}
