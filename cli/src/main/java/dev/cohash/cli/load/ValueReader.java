package dev.cohash.cli.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks a field against its column, and returns the text to send. It is stricter than COPY, which
 * follows PostgreSQL in dropping digits, times of day and offsets without a word.
 */
final class ValueReader {
  private static final int ISO_DATE_CHARS = "2024-01-31".length();
  private static final int ISO_TIMESTAMP_CHARS = "2024-01-31 23:59:59".length();
  private static final Pattern SUBMICROSECOND_DIGITS = Pattern.compile("\\d\\d[.,]\\d{6}0*+[1-9]");

  /** The usual spelling, which has no offset and so needs no second parse. */
  private static final Pattern ISO_LOCAL_TIMESTAMP =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\d[ T]\\d\\d:\\d\\d:\\d\\d(?:\\.\\d*+)?");

  private static final Pattern TIME_OF_DAY =
      Pattern.compile("(?i)T?[\\d:]++(?:[.,]\\d*+)? *+(?:[AP]M)?");

  /** Neither HHMM nor HHMMSS. */
  private static final String ODD_DIGITS = "\\d{3}(?:\\d\\d)?(?![\\d:])";

  private static final Pattern AMBIGUOUS_TIME = Pattern.compile("(?i)T?" + ODD_DIGITS);

  /** The year is at the start or at the end of the date. */
  private static final Pattern AMBIGUOUS_TIMESTAMP =
      Pattern.compile("(?i)(?:\\d{4}[^:]{4,}|[^:]{4,}\\d{4},?\\s*(?:at\\s*)?)[\\sT]" + ODD_DIGITS);

  private static final Pattern PREFIXED_OFFSET =
      Pattern.compile("(?i)(?<!etc/)(?:utc|gmt)[-+][0:]*+[1-9]");
  private static final Pattern YEAR_LAST_DATE =
      Pattern.compile("(\\d\\d?)[-/. ](\\d\\d?)[-/. ]\\d{4}");
  private static final DateTimeFormatter ZONE_ABBREVIATION =
      DateTimeFormatter.ofPattern("z", Locale.US);

  private final NumberReader numberReader;
  private final ZoneId timeZone;
  private final DateOrder dateOrder;
  private final boolean rounds;
  private final boolean hasExplicitTimeZone;
  private final boolean isTyped;

  /** The first date that is valid only in each order, if {@code --date-order} is not given. */
  private final Map<DateOrder, String> datesByOrder = new EnumMap<>(DateOrder.class);

  ValueReader(FileOptions options, RowSource.NumberStyle numberStyle) {
    numberReader = new NumberReader(options, numberStyle);
    timeZone = options.getTimeZone();
    dateOrder = options.getDateOrder();
    rounds = options.round;
    hasExplicitTimeZone = options.timeZoneName != null;
    isTyped = numberStyle == RowSource.NumberStyle.TYPED;
  }

  @Nullable String readValue(Column column, @Nullable String field) {
    DataType type = column.type();
    String text =
        field == null || type.kind().isString()
            ? field
            : Strings.emptyToNull(CharMatcher.whitespace().trimFrom(field));
    if (text == null) {
      if (!column.nullable()) {
        throw new SqlException(SqlState.NOT_NULL_VIOLATION, "the column is NOT NULL");
      }
      return null;
    }
    if (type.kind().isNumber()) {
      text = numberReader.readNumber(type, text);
    }
    Object value = parseValue(type, text);
    if (type.kind() == TypeKind.VARCHAR && !rounds && !text.equals(value)) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION,
          "type %s would lose spaces at the end of the value".formatted(type),
          "Pass --round to allow that.");
    }
    if (hasAmbiguousTime(type, text)) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "the time is ambiguous: it may lack a leading zero, or be a number of seconds",
          "Write times as HH:MM:SS.");
    }
    if (type.kind() == TypeKind.TIME && !rounds) {
      checkTimeOfDay(text);
    }
    if (type.kind().isTemporal() && dateOrder == DateOrder.UNSPECIFIED) {
      checkDateOrder(text);
    }
    if (type.kind().isTemporal() && text.length() > ISO_TIMESTAMP_CHARS && !rounds) {
      checkMicroseconds(text);
    }
    if (type.kind().isTemporal() && text.length() > ISO_DATE_CHARS) {
      checkZoneSuffix(text);
    }
    if (type.kind() == TypeKind.DATE && text.length() > ISO_DATE_CHARS) {
      return readDate(text, (LocalDate) value);
    } else if (type.kind() == TypeKind.TIMESTAMP && !ISO_LOCAL_TIMESTAMP.matcher(text).matches()) {
      checkOffset(text, (LocalDateTime) value);
    } else if (type.kind() == TypeKind.TIMESTAMPTZ && !timeZone.getRules().isFixedOffset()) {
      checkLocalTime(text);
    } else if (value instanceof Double number) {
      numberReader.checkFloatingPoint(type, text, number);
    }
    return text;
  }

  private static boolean hasAmbiguousTime(DataType type, String text) {
    return switch (type.kind()) {
      case TIME -> AMBIGUOUS_TIME.matcher(text).lookingAt();
      case TIMESTAMP, TIMESTAMPTZ -> AMBIGUOUS_TIMESTAMP.matcher(text).lookingAt();
      default -> false;
    };
  }

  private Object parseValue(DataType type, String text) {
    try {
      return TextFormat.parseValue(type, text, timeZone, dateOrder);
    } catch (SqlException e) {
      throw new SqlException(e.getSqlState(), e.getMessage(), chooseHint(type, text, e));
    }
  }

  private static @Nullable String chooseHint(DataType type, String text, SqlException error) {
    if (text.matches("(?i)null|n/?a|none|nan|-|\\\\N|#.*")) {
      return "If this text means NULL, pass it as --null.";
    }
    if (type.kind().isNumber()) {
      return error.getSqlState() == SqlState.INVALID_TEXT_REPRESENTATION
          ? "Save the column as plain numbers such as -1234.5, without units, signs after the digits or parentheses, and remove rows of totals."
          : null;
    }
    if (!type.kind().isTemporal()) {
      return error.getHint();
    }
    return text.matches("\\d{5}([.,]\\d+)?")
        ? "This looks like a spreadsheet's day number. Format the column as YYYY-MM-DD."
        : "Write dates as YYYY-MM-DD. For 01/02/2024, pass --date-order dmy or mdy.";
  }

  /** Refuses a date whose order of day and month differs from that of an earlier one. */
  private void checkDateOrder(String text) {
    Matcher date = YEAR_LAST_DATE.matcher(text);
    if (!date.lookingAt()) {
      return;
    }
    if (Integer.parseInt(date.group(1)) > Month.DECEMBER.getValue()) {
      datesByOrder.putIfAbsent(DateOrder.DMY, date.group());
    } else if (Integer.parseInt(date.group(2)) > Month.DECEMBER.getValue()) {
      datesByOrder.putIfAbsent(DateOrder.MDY, date.group());
    }
    if (datesByOrder.size() > 1) {
      String message =
          "the file mixes date orders: %s has the day first, and %s the month"
              .formatted(datesByOrder.get(DateOrder.DMY), datesByOrder.get(DateOrder.MDY));
      datesByOrder.values().remove(date.group());
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT, message, "Write dates as YYYY-MM-DD.");
    }
  }

  private static void checkTimeOfDay(String text) {
    if (!TIME_OF_DAY.matcher(text).matches()) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "a time column would lose the date or the time zone",
          "Pass --round to allow that.");
    }
    checkMicroseconds(text);
  }

  private static void checkMicroseconds(String text) {
    if (SUBMICROSECOND_DIGITS.matcher(text).find()) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "the column would lose the digits below a microsecond",
          "Pass --round to allow that.");
    }
  }

  /** Refuses a zone that PostgreSQL's rules read otherwise than the file's writer may mean. */
  private void checkZoneSuffix(String text) {
    if (PREFIXED_OFFSET.matcher(text).find()) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "the offset is ambiguous: after GMT or UTC, most programs count east of Greenwich, and PostgreSQL west",
          "Remove GMT or UTC before the sign, which then counts east.");
    }
    if (hasExplicitTimeZone && Character.isLetter(text.charAt(text.length() - 1))) {
      ZonedDateTime zoned = ((Instant) parseValue(DataType.TIMESTAMPTZ, text)).atZone(timeZone);
      String abbreviation = ZONE_ABBREVIATION.format(zoned);
      if (text.toUpperCase(Locale.ROOT).matches(".*[^A-Z/]" + Pattern.quote(abbreviation))
          && !zoned.toLocalDateTime().equals(parseValue(DataType.TIMESTAMP, text))) {
        throw new SqlException(
            SqlState.INVALID_DATETIME_FORMAT,
            "%s is ambiguous: it has another offset in %s than in PostgreSQL"
                .formatted(abbreviation, timeZone),
            "Remove it from the values, so that --time-zone applies, or write their offset.");
      }
    }
  }

  /** Returns the text to send for a date that may have a time of day and an offset. */
  private String readDate(String text, LocalDate writtenDate) {
    LocalDateTime written = (LocalDateTime) parseValue(DataType.TIMESTAMP, text);
    LocalDateTime zoned =
        hasExplicitTimeZone
            ? LocalDateTime.ofInstant((Instant) parseValue(DataType.TIMESTAMPTZ, text), timeZone)
            : written;
    boolean isSameDay = zoned.toLocalDate().equals(written.toLocalDate());
    // 24:00 is the midnight of the next day.
    boolean endsDay = !written.toLocalDate().equals(writtenDate);
    if (!rounds && (endsDay || (!isMidnight(written) && !isMidnight(zoned)))) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "a date column would lose the time of day",
          "Pass --round to keep only the date, and --time-zone if the days are those of another zone.");
    }
    if (isSameDay) {
      return text;
    }
    // A binary instant has no offset of its own, but midnight in UTC often stands for a date.
    if (!isMidnight(written) && (isMidnight(zoned) || isTyped)) {
      return TextFormat.formatValue(DataType.DATE, zoned.toLocalDate(), timeZone);
    }
    throw new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "the date is ambiguous: it is %s at the value's offset, and %s in %s"
            .formatted(writtenDate, zoned.toLocalDate(), timeZone),
        "Omit --time-zone to keep the date as it is written, or use a timestamptz column.");
  }

  private static boolean isMidnight(LocalDateTime timestamp) {
    return timestamp.toLocalTime().equals(LocalTime.MIDNIGHT);
  }

  /** Refuses a time without an offset that the zone repeats or skips, as when its clocks change. */
  private void checkLocalTime(String text) {
    LocalDateTime localTime = (LocalDateTime) parseValue(DataType.TIMESTAMP, text);
    List<ZoneOffset> offsets = timeZone.getRules().getValidOffsets(localTime);
    if (offsets.size() != 1 && !hasOffset(text)) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "the time %s in %s"
              .formatted(offsets.isEmpty() ? "does not exist" : "occurs twice", timeZone),
          "Write the value with its offset, or use a timestamp column.");
    }
  }

  private boolean hasOffset(String text) {
    return TextFormat.parseValue(DataType.TIMESTAMPTZ, text, ZoneOffset.UTC, dateOrder)
        .equals(
            TextFormat.parseValue(DataType.TIMESTAMPTZ, text, ZoneOffset.ofHours(1), dateOrder));
  }

  private void checkOffset(String text, LocalDateTime value) {
    Object assumed =
        parseValue(
            DataType.TIMESTAMPTZ, TextFormat.formatValue(DataType.TIMESTAMP, value, timeZone));
    Instant instant = (Instant) parseValue(DataType.TIMESTAMPTZ, text);
    // The first test accepts a skipped time without an offset, and the second a repeated one with.
    if (!instant.equals(assumed) && !LocalDateTime.ofInstant(instant, timeZone).equals(value)) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "a timestamp column would lose the offset, which is not that of " + timeZone,
          "Use a timestamptz column, or pass the values' zone as --time-zone.");
    }
  }
}
