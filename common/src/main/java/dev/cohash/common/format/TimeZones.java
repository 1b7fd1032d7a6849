package dev.cohash.common.format;

import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.base.Splitter;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's time zone names, and its reading of local times near a transition. */
public final class TimeZones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:utc|gmt|<[^>]*>)?([-+]?)(\\d{1,2})(?::(\\d\\d)(?::(\\d\\d))?)?");
  private static final Pattern ISO_OFFSET =
      Pattern.compile("([-+]?)(\\d{1,2})(?::?(\\d\\d)(?::?(\\d\\d))?)?");
  private static final Pattern HOUR_COUNT = Pattern.compile("[-+]?\\d{1,2}(?:\\.\\d+)?");
  private static final Map<String, String> OFFSETS_BY_ABBREVIATION =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "z=Z est=-5 edt=-4 cst=-6 cdt=-5 mst=-7 mdt=-6 pst=-8 pdt=-7 akst=-9 akdt=-8 hst=-10"
                  + " wet=Z bst=+1 cet=+1 cest=+2 met=+1 mest=+2 eet=+2 eest=+3 jst=+9 kst=+9 aest=+10"
                  + " aedt=+11 nzst=+12 nzdt=+13");
  private static final Map<String, String> REGIONS_BY_LOWER_CASE_NAME =
      ZoneId.getAvailableZoneIds().stream()
          .collect(toUnmodifiableMap(id -> id.toLowerCase(Locale.ROOT), id -> id));

  private static final ZoneId MOSCOW = ZoneId.of("Europe/Moscow");

  private TimeZones() {}

  /** Reads a skipped local time with the earlier offset and a repeated one with the later. */
  public static Instant toInstant(LocalDateTime localTime, ZoneId zone) {
    return localTime.atZone(zone).withLaterOffsetAtOverlap().toInstant();
  }

  /**
   * Parses the zone of AT TIME ZONE. An abbreviation such as CET is a fixed offset, and an offset
   * counts west of Greenwich, as in POSIX.
   */
  public static ZoneId parseZone(String name) {
    if (isMoscowAbbreviation(name)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "time zone MSK, whose offset has changed, is not supported here",
          "Use Europe/Moscow.");
    }
    return parseZone(name, POSIX_OFFSET, -1);
  }

  /** As {@link #parseZone}, with the meaning that an abbreviation had at {@code localTime}. */
  public static ZoneId parseZoneAt(String name, LocalDateTime localTime) {
    return isMoscowAbbreviation(name)
        ? findMoscowOffset(toInstant(localTime, MOSCOW))
        : parseZone(name);
  }

  /** As {@link #parseZone}, with the meaning that an abbreviation had at {@code instant}. */
  public static ZoneId parseZoneAt(String name, Instant instant) {
    return isMoscowAbbreviation(name) ? findMoscowOffset(instant) : parseZone(name);
  }

  private static boolean isMoscowAbbreviation(String name) {
    return name.strip().equalsIgnoreCase("msk");
  }

  /** MSK is Moscow's standard time, except where that was behind UTC+3 and had another name. */
  private static ZoneOffset findMoscowOffset(Instant instant) {
    ZoneOffset standard = MOSCOW.getRules().getStandardOffset(instant);
    return ZoneOffset.ofTotalSeconds(Math.max(standard.getTotalSeconds(), 3 * 3600));
  }

  /**
   * Parses the setting {@code TimeZone}. Unlike in {@link #parseZone}, CET has daylight saving
   * time, and a plain number counts hours east of Greenwich.
   */
  public static ZoneId parseSessionZone(String name) {
    String key = name.strip().toLowerCase(Locale.ROOT);
    String region = REGIONS_BY_LOWER_CASE_NAME.get(key);
    if (region != null) {
      return ZoneId.of(region);
    }
    if (!HOUR_COUNT.matcher(key).matches()) {
      return parseZone(name);
    }
    try {
      return ZoneOffset.ofTotalSeconds((int) Math.round(Double.parseDouble(key) * 3600));
    } catch (DateTimeException _) {
      throw createUnknownZoneError(name);
    }
  }

  /** Returns the value that PostgreSQL reports for the setting {@code TimeZone = name}. */
  public static String normalizeSessionZone(String name) {
    ZoneId zone = parseSessionZone(name);
    if (!(zone instanceof ZoneOffset offset)) {
      return zone.getId();
    }
    if (!HOUR_COUNT.matcher(name.strip()).matches()) {
      return name;
    }
    String isoOffset = DateTimeText.formatOffset(offset);
    return "<%s>%s%s"
        .formatted(isoOffset, offset.getTotalSeconds() < 0 ? "+" : "-", isoOffset.substring(1));
  }

  /** Parses the zone at the end of a timestamp, in which a bare offset counts east. */
  public static ZoneId parseTimestampSuffix(String name, LocalDateTime localTime) {
    return Character.isLetter(name.charAt(0))
        ? parseZoneAt(name, localTime)
        : parseZone(name, ISO_OFFSET, 1);
  }

  private static ZoneId parseZone(String name, Pattern offsetPattern, int positiveDirection) {
    String key = name.strip().toLowerCase(Locale.ROOT);
    String id = OFFSETS_BY_ABBREVIATION.getOrDefault(key, REGIONS_BY_LOWER_CASE_NAME.get(key));
    if (id != null) {
      return ZoneId.of(id);
    }
    Matcher matcher = offsetPattern.matcher(key);
    if (!matcher.matches()) {
      throw createUnknownZoneError(name);
    }
    int sign = matcher.group(1).equals("-") ? -positiveDirection : positiveDirection;
    try {
      return ZoneOffset.ofHoursMinutesSeconds(
          sign * getNumber(matcher, 2), sign * getNumber(matcher, 3), sign * getNumber(matcher, 4));
    } catch (DateTimeException _) {
      throw createUnknownZoneError(name);
    }
  }

  private static int getNumber(Matcher matcher, int group) {
    return matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group));
  }

  private static SqlException createUnknownZoneError(String name) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE,
        "time zone \"%s\" not recognized".formatted(name),
        "Use a name such as UTC or America/New_York.");
  }
}
