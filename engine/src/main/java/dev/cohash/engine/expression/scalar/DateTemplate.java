package dev.cohash.engine.expression.scalar;

import static dev.cohash.engine.expression.scalar.DateTimeFunctions.getDateField;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateField;
import dev.cohash.common.format.DateTimeText;
import dev.cohash.common.type.Interval;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.JulianFields;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The date and time templates of to_char. */
public final class DateTemplate {
  /** A keyword in upper case with its spelling, or an empty keyword with literal text. */
  record Token(
      String keyword, String text, boolean isPadded, String ordinalSuffix, boolean isQuoted) {}

  private static final String TIME_KEYWORDS =
      "HH24|HH12|HH|MI|SSSSS?|SS|MS|US|FF[1-6]|AM|PM|A\\.M\\.|P\\.M\\.|TZH|TZM|TZ|OF";
  private static final String DATE_KEYWORDS =
      "MONTH|MON|MM|DAY|DY|DDD|DD|D|Y,YYY|YYYY|YYY|YY|Y|IYYY|IYY|IY|IDDD|ID|IW|I|WW|W|Q|CC|J|RM"
          + "|BC|AD|B\\.C\\.|A\\.D\\.";
  private static final Pattern TIME_KEYWORD = Pattern.compile(TIME_KEYWORDS);
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?<fill>FM|TM|fm|tm)?+(?:(?<keyword>Month|Mon|Day|Dy|FX|fx|%s|%s)(?:(?<suffix>TH|th)|SP)?"
                  .formatted(
                      TIME_KEYWORDS + "|" + DATE_KEYWORDS,
                      Ascii.toLowerCase(TIME_KEYWORDS + "|" + DATE_KEYWORDS))
              + "|\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|(?:\\\\(?=\"))?(?<literal>.)|\\z)",
          Pattern.DOTALL);
  private static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");
  private static final DateTimeFormatter ZONE_NAME = DateTimeFormatter.ofPattern("z", Locale.US);

  /** By the identity of a template, since all rows of a call share the instance of its literal. */
  private static final LoadingCache<String, List<Token>> TOKEN_CACHE =
      CacheBuilder.newBuilder()
          .weakKeys()
          .maximumSize(64)
          .build(CacheLoader.from(DateTemplate::parseTokens));

  private static final int MAX_LENGTH = 10_000;

  private DateTemplate() {}

  /** Returns whether {@code template} gives one text throughout a local day. */
  public static boolean dependsOnlyOnDate(String template) {
    return template.length() <= MAX_LENGTH
        && parseTokens(template).stream()
            .noneMatch(token -> TIME_KEYWORD.matcher(token.keyword()).matches());
  }

  private static void checkLength(String template) {
    if (template.length() > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a date template has %d characters; the limit is %d"
              .formatted(template.length(), MAX_LENGTH));
    }
  }

  static List<Token> parseTokens(String template) {
    checkLength(template);
    List<Token> tokens = new ArrayList<>();
    Matcher matcher = TOKEN.matcher(template);
    while (matcher.find()) {
      String keyword = matcher.group("keyword");
      String quoted = matcher.group("quoted");
      String fill = Ascii.toUpperCase(Strings.nullToEmpty(matcher.group("fill")));
      if (keyword != null) {
        String name = Ascii.toUpperCase(keyword);
        // TM removes the padding only of names.
        boolean isPadded = fill.isEmpty() || (fill.equals("TM") && !name.matches("MONTH|DAY"));
        String suffix = Strings.nullToEmpty(matcher.group("suffix"));
        tokens.add(new Token(name, keyword, isPadded, suffix, false));
      } else if (quoted != null) {
        quoted
            .replaceAll("(?s)\\\\(.)", "$1")
            .codePoints()
            .forEach(item -> tokens.add(new Token("", Character.toString(item), false, "", true)));
      } else if (matcher.group("literal") != null) {
        tokens.add(new Token("", matcher.group("literal"), false, "", false));
      }
    }
    return tokens;
  }

  static @Nullable String formatValue(Object value, String template, ZoneId zone) {
    if (value instanceof Interval) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "to_char of an interval is not supported",
          "Use extract, or cast the interval to text.");
    }
    checkLength(template);
    if (template.isEmpty()) {
      return null;
    }
    ZonedDateTime time =
        value instanceof Instant instant
            ? instant.atZone(zone)
            : Casts.toLocalTime(value, zone).atZone(ZoneOffset.UTC);
    StringBuilder output = new StringBuilder();
    for (Token token : TOKEN_CACHE.getUnchecked(template)) {
      boolean omitsZone = token.keyword().equals("TZ") && !(value instanceof Instant);
      output.append(omitsZone ? "" : formatToken(token, time));
    }
    return output.toString();
  }

  private static String formatToken(Token token, ZonedDateTime time) {
    int offsetMinutes = time.getOffset().getTotalSeconds() / 60;
    return switch (token.keyword()) {
      case "" -> token.text();
      case "FX" -> "";
      case "MONTH" -> formatName(token, time.getMonth().name(), 9);
      case "MON" -> formatName(token, time.getMonth().name().substring(0, 3), 3);
      case "DAY" -> formatName(token, time.getDayOfWeek().name(), 9);
      case "DY" -> formatName(token, time.getDayOfWeek().name().substring(0, 3), 3);
      case "RM" -> formatName(token, ROMAN_MONTHS.get(time.getMonthValue() - 1), 4);
      case "AM", "PM" -> formatName(token, time.getHour() < 12 ? "AM" : "PM", 0);
      case "A.M.", "P.M." -> formatName(token, time.getHour() < 12 ? "A.M." : "P.M.", 0);
      case "BC", "AD" -> formatName(token, time.getYear() > 0 ? "AD" : "BC", 0);
      case "B.C.", "A.D." -> formatName(token, time.getYear() > 0 ? "A.D." : "B.C.", 0);
      case "TZ" -> formatName(token, formatZoneName(time), 0);
      case "OF" ->
          (offsetMinutes < 0 ? "-" : "+")
              + padDigits(token, Math.abs(offsetMinutes) / 60, 2)
              + (offsetMinutes % 60 == 0 ? "" : ":" + padDigits(Math.abs(offsetMinutes) % 60, 2));
      case "TZH" -> DateTimeText.formatOffset(time.getOffset()).substring(0, 3);
      case "TZM" -> padDigits(Math.abs(offsetMinutes) % 60, 2);
      case "Y,YYY" -> {
        long year = Math.abs(getDateField(DateField.YEAR, time.toLocalDate()));
        yield appendOrdinal(token, year / 1000 + "," + padDigits(year % 1000, 3));
      }
      default ->
          TIME_KEYWORD.matcher(token.keyword()).matches()
              ? formatTimeField(token, time.toLocalDateTime())
              : formatDateField(token, time.toLocalDate());
    };
  }

  private static String formatTimeField(Token token, LocalDateTime time) {
    String fraction = Strings.padStart(Integer.toString(time.getNano() / 1000), 6, '0');
    return switch (token.keyword()) {
      case "HH24" -> formatNumber(token, time.getHour(), 2);
      case "HH", "HH12" -> formatNumber(token, (time.getHour() + 11) % 12 + 1, 2);
      case "MI" -> formatNumber(token, time.getMinute(), 2);
      case "SS" -> formatNumber(token, time.getSecond(), 2);
      case "SSSS", "SSSSS" -> formatNumber(token, time.toLocalTime().toSecondOfDay(), 1);
      case "MS" -> appendOrdinal(token, fraction.substring(0, 3));
      case "US" -> appendOrdinal(token, fraction);
      default -> appendOrdinal(token, fraction.substring(0, token.keyword().charAt(2) - '0'));
    };
  }

  private static String formatDateField(Token token, LocalDate date) {
    String keyword = token.keyword();
    return switch (keyword) {
      case "MM" -> formatNumber(token, date.getMonthValue(), 2);
      case "DD" -> formatNumber(token, date.getDayOfMonth(), 2);
      case "DDD" -> formatNumber(token, date.getDayOfYear(), 3);
      case "D" -> formatNumber(token, getDateField(DateField.DOW, date) + 1, 1);
      case "ID" -> formatNumber(token, getDateField(DateField.ISODOW, date), 1);
      case "IW" -> formatNumber(token, getDateField(DateField.WEEK, date), 2);
      case "IDDD" -> {
        long elapsedWeeks = getDateField(DateField.WEEK, date) - 1;
        yield formatNumber(token, elapsedWeeks * 7 + getDateField(DateField.ISODOW, date), 3);
      }
      case "WW" -> formatNumber(token, Math.ceilDiv(date.getDayOfYear(), 7), 2);
      case "W" -> formatNumber(token, Math.ceilDiv(date.getDayOfMonth(), 7), 1);
      case "Q" -> formatNumber(token, getDateField(DateField.QUARTER, date), 1);
      case "CC" -> formatNumber(token, getDateField(DateField.CENTURY, date), 2);
      case "J" -> formatNumber(token, date.getLong(JulianFields.JULIAN_DAY), 1);
      default -> {
        DateField field = keyword.startsWith("I") ? DateField.ISOYEAR : DateField.YEAR;
        long year = Math.abs(getDateField(field, date));
        int width = keyword.length();
        yield formatNumber(token, width == 4 ? year : year % Math.powExact(10, width), width);
      }
    };
  }

  /** Gives the upper-case {@code name} the letter case of the token's spelling. */
  private static String formatName(Token token, String name, int width) {
    String text = name;
    if (!token.text().equals(token.keyword())) {
      int capitalCount = Ascii.isUpperCase(token.text().charAt(0)) ? 1 : 0;
      text = name.substring(0, capitalCount) + Ascii.toLowerCase(name.substring(capitalCount));
    }
    return token.isPadded() ? Strings.padEnd(text, width, ' ') : text;
  }

  private static String formatNumber(Token token, long value, int width) {
    return appendOrdinal(token, (value < 0 ? "-" : "") + padDigits(token, Math.abs(value), width));
  }

  private static String padDigits(Token token, long value, int width) {
    return padDigits(value, token.isPadded() ? width : 0);
  }

  private static String padDigits(long value, int width) {
    return Strings.padStart(Long.toString(value), width, '0');
  }

  private static String appendOrdinal(Token token, String digits) {
    if (token.ordinalSuffix().isEmpty()) {
      return digits;
    }
    boolean isTeen = digits.startsWith("1", digits.length() - 2);
    int lastDigit = isTeen ? 0 : digits.charAt(digits.length() - 1) - '0';
    String suffix =
        lastDigit >= 1 && lastDigit <= 3 ? List.of("st", "nd", "rd").get(lastDigit - 1) : "th";
    return digits + (token.ordinalSuffix().equals("TH") ? Ascii.toUpperCase(suffix) : suffix);
  }

  /** Before its first transition, a zone has local mean time. */
  private static String formatZoneName(ZonedDateTime time) {
    ZoneRules rules = time.getZone().getRules();
    return !rules.isFixedOffset() && rules.previousTransition(time.toInstant().plusNanos(1)) == null
        ? "LMT"
        : ZONE_NAME.format(time);
  }
}
