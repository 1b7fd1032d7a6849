package dev.cohash.cli.load;

import dev.cohash.common.error.SqlException;
import dev.hardwood.metadata.FileMetaData;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.Map;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * The calendar in which a Parquet column counts days. Parquet and SQL use the proleptic Gregorian
 * calendar. Spark and Hive may use the hybrid one of {@link GregorianCalendar}, which is Julian
 * before 1582-10-15, and whose time zones have other offsets before 1900.
 *
 * @param zoneName the time zone in which the writer converted timestamps, if it is recorded
 */
record WriterCalendar(Kind kind, @Nullable String zoneName) {
  static final WriterCalendar PROLEPTIC = new WriterCalendar(Kind.PROLEPTIC, null);

  private static final String SPARK_LEGACY_KEY = "org.apache.spark.legacyDateTime";
  private static final LocalDate FIRST_COMMON_DATE = LocalDate.of(1582, 10, 15);
  private static final Instant FIRST_COMMON_INSTANT = Instant.parse("1900-01-01T00:00:00Z");

  enum Kind {
    PROLEPTIC,
    HYBRID,
    UNKNOWN
  }

  static WriterCalendar readCalendar(FileMetaData metadata, boolean isInt96) {
    Map<String, String> footer = metadata.keyValueMetadata();
    String sparkVersion = footer.get("org.apache.spark.version");
    String hiveProlepticFlag = footer.get("writer.date.proleptic");
    Kind kind;
    if (footer.containsKey(isInt96 ? "org.apache.spark.legacyINT96" : SPARK_LEGACY_KEY)) {
      kind = Kind.HYBRID;
    } else if (sparkVersion != null) {
      String hybridVersions = isInt96 ? "([0-2]|3\\.0)\\..*" : "[0-2]\\..*";
      kind = sparkVersion.matches(hybridVersions) ? Kind.HYBRID : Kind.PROLEPTIC;
    } else if (hiveProlepticFlag != null) {
      kind = Boolean.parseBoolean(hiveProlepticFlag) ? Kind.PROLEPTIC : Kind.HYBRID;
    } else if (footer.containsKey(SPARK_LEGACY_KEY)
        || footer.containsKey(WriterSchemas.SPARK_SCHEMA_KEY)
        || metadata.schema().getFirst().name().equals("hive_schema")) {
      kind = Kind.UNKNOWN;
    } else {
      kind = Kind.PROLEPTIC;
    }
    return new WriterCalendar(kind, footer.get("org.apache.spark.timeZone"));
  }

  /** Returns the value that has the writer's year, month, day and time in the SQL calendar. */
  Object rebaseValue(String columnName, Object value) {
    if (kind == Kind.PROLEPTIC || !dependsOnCalendar(value)) {
      return value;
    }
    if (kind == Kind.UNKNOWN) {
      throw createError(columnName, value, "the file does not record its calendar");
    }
    try {
      if (value instanceof LocalDate date) {
        return convertToHybridTime(date.atStartOfDay().toInstant(ZoneOffset.UTC), ZoneOffset.UTC)
            .toLocalDate();
      }
      if (value instanceof Instant instant && zoneName != null) {
        ZoneId zone = ZoneId.of(zoneName, ZoneId.SHORT_IDS);
        return convertToHybridTime(instant, zone).atZone(zone).toInstant();
      }
    } catch (DateTimeException e) {
      throw createError(columnName, value, String.valueOf(e.getMessage()));
    }
    throw createError(columnName, value, "the file does not record the writer's time zone");
  }

  private static boolean dependsOnCalendar(Object value) {
    return switch (value) {
      case LocalDate date -> date.isBefore(FIRST_COMMON_DATE);
      case LocalDateTime timestamp -> timestamp.toLocalDate().isBefore(FIRST_COMMON_DATE);
      case Instant instant -> instant.isBefore(FIRST_COMMON_INSTANT);
      default -> false;
    };
  }

  private static LocalDateTime convertToHybridTime(Instant instant, ZoneId zone) {
    Calendar calendar = new GregorianCalendar(TimeZone.getTimeZone(zone));
    calendar.setTimeInMillis(instant.toEpochMilli());
    int yearOfEra = calendar.get(Calendar.YEAR);
    return LocalDateTime.of(
        calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - yearOfEra : yearOfEra,
        calendar.get(Calendar.MONTH) + 1,
        calendar.get(Calendar.DAY_OF_MONTH),
        calendar.get(Calendar.HOUR_OF_DAY),
        calendar.get(Calendar.MINUTE),
        calendar.get(Calendar.SECOND),
        instant.get(ChronoField.NANO_OF_SECOND));
  }

  private static SqlException createError(String columnName, Object value, String reason) {
    return BadRows.createFormatError(
        "column \"%s\" has the value %s, which cannot be converted from the legacy calendar of Spark and Hive: %s"
            .formatted(columnName, value, reason),
        "Write the file with spark.sql.parquet.datetimeRebaseModeInWrite and int96RebaseModeInWrite set to CORRECTED, or write the column as text.");
  }
}
