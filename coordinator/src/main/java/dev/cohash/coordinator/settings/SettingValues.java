package dev.cohash.coordinator.settings;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Longs;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.history.FileRequest;
import dev.cohash.sql.context.SearchPath;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The syntax of setting values. An {@link IllegalArgumentException} says what was expected. */
public final class SettingValues {
  static final String OFF = "off";
  static final String LATEST = "latest";

  static final Duration MAX_DEADLINE = Duration.ofHours(1);
  private static final int MAX_BATCH_ID_LENGTH = 256;
  private static final Pattern DURATION =
      Pattern.compile("\\s*(?<amount>\\d{1,9}(?:\\.\\d{1,9})?)\\s*(?<unit>[a-z]*)\\s*");
  private static final Map<String, Long> UNIT_MILLIS =
      Map.of("", 1L, "ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L);

  private SettingValues() {}

  /** As in PostgreSQL, a number without a unit is in milliseconds. */
  public static Duration parseDuration(String text) {
    Matcher matcher = DURATION.matcher(text);
    Long unitMillis = matcher.matches() ? UNIT_MILLIS.get(matcher.group("unit")) : null;
    if (unitMillis == null) {
      throw new IllegalArgumentException("expected a number and one of the units ms, s, min and h");
    }
    return Duration.ofMillis(Math.round(Double.parseDouble(matcher.group("amount")) * unitMillis));
  }

  static String normalizeDeadline(String text) {
    Duration deadline = parseDuration(text);
    checkArgument(
        deadline.isPositive() && deadline.compareTo(MAX_DEADLINE) <= 0, "expected 1ms to 1h");
    for (String unit : List.of("h", "min", "s")) {
      long unitMillis = parseDuration("1" + unit).toMillis();
      if (deadline.toMillis() % unitMillis == 0) {
        return deadline.toMillis() / unitMillis + unit;
      }
    }
    return deadline.toMillis() + "ms";
  }

  static String normalizeSamplePercent(String text) {
    Double percent = Doubles.tryParse(text.strip());
    checkArgument(
        percent != null && percent >= 1 && percent <= 100, "expected a number from 1 to 100");
    return text.strip();
  }

  static String normalizeMaxError(String text) {
    String value = text.strip();
    if (value.equalsIgnoreCase(OFF)) {
      return OFF;
    }
    Double percent =
        value.endsWith("%")
            ? Doubles.tryParse(value.substring(0, value.length() - 1).strip())
            : null;
    checkArgument(
        percent != null && percent > 0 && percent <= 100,
        "expected off, or a percentage such as '1%'");
    return percent + "%";
  }

  static String normalizeSearchPath(String text) {
    SearchPath _ = SearchPath.parseText(text);
    return text;
  }

  static String normalizeLoadVersion(String text) {
    return text.isEmpty() || text.equalsIgnoreCase(LATEST)
        ? LATEST
        : requireInteger(0, Long.MAX_VALUE).apply(text);
  }

  static String normalizeBatchId(String text) {
    checkArgument(
        !text.isEmpty() && text.length() <= MAX_BATCH_ID_LENGTH,
        "expected 1 to %s characters",
        MAX_BATCH_ID_LENGTH);
    return text;
  }

  static String normalizeBatchFiles(String text) {
    FileRequest _ = FileRequest.parseRequest(text);
    return text;
  }

  static String normalizeOids(String text) {
    checkArgument(parseOids(text).stream().allMatch(oid -> oid > 0), "expected positive OIDs");
    return text;
  }

  static Set<Long> parseOids(String text) {
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToStream(text)
        .map(Long::valueOf)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** YMD, the default, refuses a date such as 01/02/2024 instead of guessing its order. */
  static String normalizeDateStyle(String text) {
    String order = "YMD";
    for (String word : Splitter.on(',').trimResults().split(text.toUpperCase(Locale.ROOT))) {
      checkArgument(
          List.of("ISO", "YMD", "MDY", "DMY").contains(word),
          "expected ISO and one of YMD, MDY and DMY");
      order = word.equals("ISO") ? order : word;
    }
    return "ISO, " + order;
  }

  /** SQL_ASCII, which psql requests in the C locale, means that bytes are not converted. */
  static String normalizeEncoding(String text) {
    String name = text.toUpperCase(Locale.ROOT).replaceAll("[^A-Z0-9]", "");
    checkArgument(List.of("UTF8", "UNICODE", "SQLASCII").contains(name), "expected UTF8");
    return "UTF8";
  }

  static String normalizeBoolean(String text) {
    return (Boolean) TextFormat.parseValue(DataType.BOOLEAN, text, ZoneOffset.UTC) ? "on" : "off";
  }

  static UnaryOperator<String> requireChoice(String... choices) {
    return text -> {
      String choice = text.toLowerCase(Locale.ROOT);
      checkArgument(List.of(choices).contains(choice), "expected %s", String.join(" or ", choices));
      return choice;
    };
  }

  static UnaryOperator<String> requireInteger(long min, long max) {
    return text -> {
      Long value = Longs.tryParse(text.strip());
      checkArgument(
          value != null && value >= min && value <= max,
          "expected an integer from %s to %s",
          min,
          max);
      return String.valueOf(value);
    };
  }
}
