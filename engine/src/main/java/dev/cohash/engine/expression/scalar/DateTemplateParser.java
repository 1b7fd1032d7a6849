package dev.cohash.engine.expression.scalar;

import static java.time.temporal.ChronoField.AMPM_OF_DAY;
import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.DAY_OF_WEEK;
import static java.time.temporal.ChronoField.DAY_OF_YEAR;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MICRO_OF_SECOND;
import static java.time.temporal.ChronoField.MILLI_OF_SECOND;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;

import com.google.common.base.CharMatcher;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.scalar.DateTemplate.Token;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.temporal.ChronoField;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads one text according to a template of to_date or to_timestamp. */
final class DateTemplateParser {
  private static final Set<String> NAME_KEYWORDS = Set.of("MONTH", "MON", "DAY", "DY", "AM", "PM");
  private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+");
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\013");
  private static final CharMatcher SEPARATOR =
      CharMatcher.inRange('!', '~')
          .and(CharMatcher.forPredicate(item -> !Character.isLetterOrDigit(item)))
          .or(SPACE);

  private final String text;
  private final String template;

  /** As in PostgreSQL, a field that is 0 counts as absent. */
  private final Map<ChronoField, Integer> fields = new EnumMap<>(ChronoField.class);

  private int position;
  private boolean isTwelveHourClock;

  DateTemplateParser(String text, String template) {
    this.text = text;
    this.template = template;
  }

  Object parseValue(TypeKind kind, ZoneId zone) {
    try {
      readTokens(DateTemplate.parseTokens(template));
      return Casts.fromLocalTime(createDate().atTime(createTime()), kind, zone);
    } catch (DateTimeException | NumberFormatException _) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: \"%s\" with format \"%s\""
              .formatted(text, template));
    }
  }

  /** A separator matches any one separator or none; other text skips one character. */
  private void readTokens(List<Token> tokens) {
    // The spaces that were skipped since the last field, which literal text may stand for.
    int skippedCount = 0;
    for (int index = 0; index < tokens.size() && position < text.length(); index++) {
      Token token = tokens.get(index);
      if (index == 0 || !token.keyword().isEmpty()) {
        skippedCount += skipSpaces();
      }
      if (!token.keyword().isEmpty()) {
        readField(token, index + 1 == tokens.size() || !startsWithDigit(tokens.get(index + 1)));
        skippedCount = skipSpaces();
      } else if (position == text.length()) {
        return;
      } else if (!token.isQuoted() && SEPARATOR.matchesAllOf(token.text())) {
        boolean matches = SEPARATOR.matches(text.charAt(position));
        position += matches ? 1 : 0;
        skippedCount -= matches ? 0 : 1;
      } else if (skippedCount > 0) {
        skippedCount--;
      } else {
        position = text.offsetByCodePoints(position, 1);
      }
    }
  }

  private static boolean startsWithDigit(Token token) {
    return token.keyword().isEmpty()
        ? INTEGER.matcher(token.text()).matches()
        : !NAME_KEYWORDS.contains(token.keyword());
  }

  private LocalDate createDate() {
    int year = fields.getOrDefault(YEAR, 0);
    year += year < 0 ? 1 : 0;
    int month = fields.getOrDefault(MONTH_OF_YEAR, 1);
    int day = fields.getOrDefault(DAY_OF_MONTH, 1);
    Integer dayOfYear = fields.get(DAY_OF_YEAR);
    if (dayOfYear == null || (month > 1 && day > 1)) {
      return LocalDate.of(year, month, day);
    }
    if (year == 0) {
      throw createFormatError("cannot calculate day of year without year information");
    }
    LocalDate date = LocalDate.ofYearDay(year, dayOfYear);
    return LocalDate.of(
        year, month > 1 ? month : date.getMonthValue(), day > 1 ? day : date.getDayOfMonth());
  }

  private LocalTime createTime() {
    int hour = fields.getOrDefault(HOUR_OF_DAY, 0);
    if (isTwelveHourClock && (hour < 1 || hour > 12)) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "hour \"%d\" is invalid for the 12-hour clock".formatted(hour),
          "Use HH24 in the format.");
    }
    long micros =
        fields.getOrDefault(MILLI_OF_SECOND, 0) * 1000L + fields.getOrDefault(MICRO_OF_SECOND, 0);
    return LocalTime.of(
            isTwelveHourClock ? hour % 12 + 12 * fields.getOrDefault(AMPM_OF_DAY, 0) : hour,
            fields.getOrDefault(MINUTE_OF_HOUR, 0),
            fields.getOrDefault(SECOND_OF_MINUTE, 0))
        .with(MICRO_OF_SECOND, micros);
  }

  private void readField(Token token, boolean isDelimited) {
    switch (token.keyword()) {
      case "YYYY" -> setField(YEAR, readNumber(token, isDelimited, 4));
      case "YY" -> {
        int start = position;
        int year = readNumber(token, isDelimited, 2);
        int offset = year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000;
        setField(YEAR, position - start < 4 ? year + offset : year);
      }
      case "MM" -> setField(MONTH_OF_YEAR, readNumber(token, isDelimited, 2));
      case "MONTH", "MON" -> setField(MONTH_OF_YEAR, readName(token, Month.values()).getValue());
      case "DAY", "DY" -> setField(DAY_OF_WEEK, readName(token, DayOfWeek.values()).getValue());
      case "DD" -> setField(DAY_OF_MONTH, readNumber(token, isDelimited, 2));
      case "DDD" -> setField(DAY_OF_YEAR, readNumber(token, isDelimited, 3));
      case "HH", "HH12", "HH24" -> {
        isTwelveHourClock |= !token.keyword().equals("HH24");
        setField(HOUR_OF_DAY, readNumber(token, isDelimited, 2));
      }
      case "MI" -> setField(MINUTE_OF_HOUR, readNumber(token, isDelimited, 2));
      case "SS" -> setField(SECOND_OF_MINUTE, readNumber(token, isDelimited, 2));
      case "MS" -> setField(MILLI_OF_SECOND, readFraction(token, isDelimited, 3));
      case "US" -> setField(MICRO_OF_SECOND, readFraction(token, isDelimited, 6));
      case "AM", "PM" -> {
        isTwelveHourClock = true;
        boolean isAfternoon = consumeWord("PM");
        if (!isAfternoon && !consumeWord("AM")) {
          throw createMismatchError(token);
        }
        setField(AMPM_OF_DAY, isAfternoon ? 1 : 0);
      }
      default ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "format field \"%s\" is supported only in to_char".formatted(token.text()),
              "Use YYYY, YY, MM, Mon, Month, DD, DDD, HH24, HH12, MI, SS, MS, US or AM.");
    }
    if (!NAME_KEYWORDS.contains(token.keyword())) {
      position = Math.min(text.length(), position + token.ordinalSuffix().length());
    }
  }

  private void setField(ChronoField field, int value) {
    if (fields.getOrDefault(field, value) != value) {
      throw createFormatError("conflicting values for " + field);
    }
    if (value != 0) {
      fields.put(field, value);
    }
  }

  private int readFraction(Token token, boolean isDelimited, int width) {
    int start = position;
    int value = readNumber(token, isDelimited, width);
    return value * Math.powExact(10, Math.max(0, width - (position - start)));
  }

  /** A number that another follows directly has exactly {@code width} characters. */
  private int readNumber(Token token, boolean isDelimited, int width) {
    boolean hasFixedWidth = !isDelimited && token.isPadded() && token.ordinalSuffix().isEmpty();
    int end = hasFixedWidth ? position + width : text.length();
    if (end > text.length()) {
      throw createFormatError(
          "source string too short for \"%s\" formatting field".formatted(token.text()));
    }
    Matcher number = INTEGER.matcher(text).region(position, end);
    if (!(hasFixedWidth ? number.matches() : number.lookingAt())) {
      throw createMismatchError(token);
    }
    position = number.end();
    return Integer.parseInt(number.group());
  }

  private <E extends Enum<E>> E readName(Token token, E[] candidates) {
    boolean isAbbreviated = token.keyword().equals("MON") || token.keyword().equals("DY");
    for (E candidate : candidates) {
      if (consumeWord(isAbbreviated ? candidate.name().substring(0, 3) : candidate.name())) {
        return candidate;
      }
    }
    throw createMismatchError(token);
  }

  private boolean consumeWord(String word) {
    boolean matches = text.regionMatches(true, position, word, 0, word.length());
    position += matches ? word.length() : 0;
    return matches;
  }

  /** Returns the count of spaces that it skipped. */
  private int skipSpaces() {
    int start = position;
    while (position < text.length() && SPACE.matches(text.charAt(position))) {
      position++;
    }
    return position - start;
  }

  private SqlException createMismatchError(Token token) {
    return createFormatError(
        "invalid value at position %d for \"%s\"".formatted(position + 1, token.text()));
  }

  private SqlException createFormatError(String problem) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "%s in \"%s\" with format \"%s\"".formatted(problem, text, template));
  }
}
