package dev.cohash.common.format;

import static dev.cohash.common.format.DateField.DAY;
import static dev.cohash.common.format.DateField.HOUR;
import static dev.cohash.common.format.DateField.MINUTE;
import static dev.cohash.common.format.DateField.MONTH;
import static dev.cohash.common.format.DateField.SECOND;
import static dev.cohash.common.format.DateField.WEEK;
import static dev.cohash.common.format.DateField.YEAR;

import com.google.common.collect.ImmutableMap;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads intervals in PostgreSQL's, SQL's and ISO 8601's forms, and writes PostgreSQL's. */
final class IntervalText {
  private static final String NUMBER = "([-+]?(?:\\d{1,20}(?:\\.\\d{0,20})?|\\.\\d{1,20}))";

  /** The date and the time each have designators, the basic format or the extended format. */
  private static final Pattern ISO_FORM =
      Pattern.compile(
          ("p(?=.)(?:(?:#y)?(?:#m)?(?:#w)?(?:#d)?|(\\d{4})(\\d\\d)(\\d\\d)"
                  + "|(?![-+]?\\d{8}(?:\\.\\d*)?(?:t|$))#(?:-#(?:-#)?)?)"
                  + "(?:t(?:(?:#h)?(?:#m)?(?:#s)?|(\\d\\d)(\\d\\d)(\\d\\d)"
                  + "|(?![-+]?\\d{6}(?:\\.\\d*)?$)#(?::#(?::#)?)?))?")
              .replace("#", NUMBER));

  /** The unit of each group of {@link #ISO_FORM}. */
  private static final List<DateField> ISO_UNITS =
      List.of(
          YEAR, MONTH, WEEK, DAY, YEAR, MONTH, DAY, YEAR, MONTH, DAY, HOUR, MINUTE, SECOND, HOUR,
          MINUTE, SECOND, HOUR, MINUTE, SECOND);

  private static final Pattern DETACHED_SIGN = Pattern.compile("(?<!\\d)([-+])\\s++(?=\\d)");
  private static final Pattern CLOCK =
      Pattern.compile("([-+]?)(\\d{1,20}):([0-5]?\\d)(?::([0-5]?\\d(?:\\.\\d{0,20})?))?[\\s,]*+");
  private static final Pattern MINUTES_AND_SECONDS =
      Pattern.compile("([-+]?)([0-5]?\\d):([0-5]?\\d\\.\\d{0,20})[\\s,]*+");
  private static final Pattern YEARS_AND_MONTHS =
      Pattern.compile("([-+]?)(\\d{1,20})-(1[01]|0?\\d)?(?:\\s++|$)");
  private static final Pattern AMOUNT = Pattern.compile(NUMBER + "\\s*+([a-z]*+)[\\s,]*+");

  /** The signed terms that have several fields, in the order in which they are tried. */
  private static final ImmutableMap<Pattern, List<DateField>> COMPOUND_TERMS =
      ImmutableMap.of(
          MINUTES_AND_SECONDS,
          List.of(MINUTE, SECOND),
          CLOCK,
          List.of(HOUR, MINUTE, SECOND),
          YEARS_AND_MONTHS,
          List.of(YEAR, MONTH));

  /** Parsing takes quadratic time. PostgreSQL reads 256 characters besides whitespace. */
  private static final int MAX_LENGTH = 4_096;

  private IntervalText() {}

  static Interval parseInterval(String text) {
    String input = text.strip().toLowerCase(Locale.ROOT).replaceFirst("^@\\s*", "");
    if (input.length() > MAX_LENGTH) {
      throw TextFormat.createSyntaxError(DataType.INTERVAL, text);
    }
    IntervalBuilder builder = new IntervalBuilder();
    Matcher fields = ISO_FORM.matcher(input);
    if (fields.matches()) {
      addGroups(builder, fields, 1, BigDecimal.ONE, ISO_UNITS);
      return builder.build(SqlState.INTERVAL_FIELD_OVERFLOW);
    }
    input = DETACHED_SIGN.matcher(input).replaceAll("$1");
    boolean isPast = input.endsWith(" ago");
    BigDecimal direction = BigDecimal.valueOf(isPast ? -1 : 1);
    String remainder = isPast ? input.substring(0, input.length() - "ago".length()) : input;
    do {
      remainder = remainder.substring(addLeadingTerm(builder, remainder, direction, text));
    } while (!remainder.isEmpty());
    return builder.build(SqlState.INTERVAL_FIELD_OVERFLOW);
  }

  static String formatInterval(Interval interval) {
    StringBuilder output = new StringBuilder();
    int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] units = {" year", " mon", " day"};
    boolean followsNegative = false;
    for (int index = 0; index < amounts.length; index++) {
      int amount = amounts[index];
      if (amount != 0) {
        output.append(followsNegative && amount > 0 ? "+" : "").append(amount);
        output.append(units[index]).append(amount == 1 ? " " : "s ");
        followsNegative = amount < 0;
      }
    }
    if (interval.micros() != 0 || output.isEmpty()) {
      output.append(interval.micros() < 0 ? "-" : followsNegative ? "+" : "");
      DateTimeText.appendTime(output, interval.micros());
    }
    return output.toString().strip();
  }

  /** Adds the first term of {@code remainder}, a suffix of {@code text}; returns its length. */
  private static int addLeadingTerm(
      IntervalBuilder builder, String remainder, BigDecimal direction, String text) {
    for (Map.Entry<Pattern, List<DateField>> form : COMPOUND_TERMS.entrySet()) {
      Matcher term = form.getKey().matcher(remainder);
      if (term.lookingAt()) {
        BigDecimal sign = term.group(1).equals("-") ? direction.negate() : direction;
        addGroups(builder, term, 2, sign, form.getValue());
        return term.end();
      }
    }
    Matcher term = AMOUNT.matcher(remainder);
    if (term.lookingAt()) {
      DateField unit = DateField.findField(term.group(2));
      String rest = remainder.substring(term.end());
      if (term.group(2).isEmpty()) {
        unit = rest.isEmpty() ? SECOND : CLOCK.matcher(rest).lookingAt() ? DAY : null;
      }
      if (unit != null) {
        addGroups(builder, term, 1, direction, List.of(unit));
        return term.end();
      }
    }
    throw TextFormat.createSyntaxError(DataType.INTERVAL, text);
  }

  private static void addGroups(
      IntervalBuilder builder,
      Matcher matcher,
      int firstGroup,
      BigDecimal sign,
      List<DateField> units) {
    for (int index = 0; index < units.size(); index++) {
      String amount = matcher.group(firstGroup + index);
      if (amount != null) {
        builder.addAmount(new BigDecimal(amount).multiply(sign), units.get(index));
      }
    }
  }
}
