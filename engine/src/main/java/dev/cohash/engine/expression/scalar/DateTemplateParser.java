package dev.cohash.engine.expression.scalar;

import com.google.common.base.Strings;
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
import java.util.List;

/** Reads one text according to a template of to_date or to_timestamp. */
final class DateTemplateParser {
  private static final int MAX_FIELD_DIGITS = 9;
  private static final int TWO_DIGIT_YEAR_PIVOT = 70;

  private final String text;
  private final String template;
  private int position;
  private int year = 0;
  private int month = 1;
  private int day = 1;
  private int dayOfYear;
  private int hour;
  private int minute;
  private int second;
  private int micros;
  private boolean isTwelveHourClock;
  private boolean isAfternoon;

  DateTemplateParser(String text, String template) {
    this.text = text;
    this.template = template;
  }

  Object parseValue(TypeKind kind, ZoneId zone) {
    List<Token> tokens = DateTemplate.parseTokens(template);
    for (int index = 0; index < tokens.size() && position < text.length(); index++) {
      boolean isDelimited = index + 1 == tokens.size() || tokens.get(index + 1).keyword().isEmpty();
      readToken(tokens.get(index), isDelimited);
    }
    if (isTwelveHourClock && (hour < 1 || hour > 12)) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "hour \"%d\" is invalid for the 12-hour clock".formatted(hour),
          "Use HH24 in the format.");
    }
    int hourOfDay = isTwelveHourClock ? hour % 12 + (isAfternoon ? 12 : 0) : hour;
    try {
      LocalDate date =
          dayOfYear > 0 ? LocalDate.ofYearDay(year, dayOfYear) : LocalDate.of(year, month, day);
      LocalTime time = LocalTime.of(hourOfDay, minute, second, micros * 1000);
      return Casts.fromLocalTime(date.atTime(time), kind, zone);
    } catch (DateTimeException _) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: \"%s\" with format \"%s\""
              .formatted(text, template));
    }
  }

  private void readToken(Token token, boolean isDelimited) {
    switch (token.keyword()) {
      case "" -> skipLiteral(token.text());
      case "YYYY" -> year = readNumber(token, isDelimited, 4);
      case "YY" -> {
        year = readNumber(token, isDelimited, 2);
        year += year < TWO_DIGIT_YEAR_PIVOT ? 2000 : year < 100 ? 1900 : 0;
      }
      case "MM" -> month = readNumber(token, isDelimited, 2);
      case "MONTH", "MON" -> month = readName(token, Month.values()).getValue();
      case "DAY", "DY" -> readName(token, DayOfWeek.values());
      case "DD" -> day = readNumber(token, isDelimited, 2);
      case "DDD" -> dayOfYear = readNumber(token, isDelimited, 3);
      case "HH", "HH12", "HH24" -> {
        isTwelveHourClock |= !token.keyword().equals("HH24");
        hour = readNumber(token, isDelimited, 2);
      }
      case "MI" -> minute = readNumber(token, isDelimited, 2);
      case "SS" -> second = readNumber(token, isDelimited, 2);
      case "MS", "US" -> {
        String digits = readDigits(token, token.keyword().equals("MS") ? 3 : 6);
        micros = Integer.parseInt(Strings.padEnd(digits, 6, '0'));
      }
      case "AM", "PM" -> {
        isTwelveHourClock = true;
        isAfternoon = consumeWord("PM");
        if (!isAfternoon && !consumeWord("AM")) {
          throw createMismatchError(token);
        }
      }
      default ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "format field \"%s\" is supported only in to_char".formatted(token.text()),
              "Use YYYY, YY, MM, Mon, Month, DD, DDD, HH24, HH12, MI, SS, MS, US or AM.");
    }
  }

  /** A separator matches any one separator or none; a letter or digit skips one character. */
  private void skipLiteral(String literal) {
    for (int index = 0; index < literal.length() && position < text.length(); index++) {
      if (Character.isLetterOrDigit(literal.charAt(index))
          || !Character.isLetterOrDigit(text.charAt(position))) {
        position++;
      }
    }
  }

  private int readNumber(Token token, boolean isDelimited, int width) {
    boolean isGreedy = isDelimited || !token.isPadded();
    int value = Integer.parseInt(readDigits(token, isGreedy ? MAX_FIELD_DIGITS : width));
    position = Math.min(text.length(), position + token.ordinalSuffix().length());
    return value;
  }

  private String readDigits(Token token, int maxLength) {
    skipSpaces();
    int start = position;
    int end = Math.min(text.length(), start + maxLength);
    while (position < end && text.charAt(position) >= '0' && text.charAt(position) <= '9') {
      position++;
    }
    if (position == start) {
      throw createMismatchError(token);
    }
    return text.substring(start, position);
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
    skipSpaces();
    boolean matches = text.regionMatches(true, position, word, 0, word.length());
    position += matches ? word.length() : 0;
    return matches;
  }

  private void skipSpaces() {
    while (position < text.length() && text.charAt(position) == ' ') {
      position++;
    }
  }

  private SqlException createMismatchError(Token token) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value at position %d of \"%s\" for \"%s\""
            .formatted(position + 1, text, token.text()));
  }
}
