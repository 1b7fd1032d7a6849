package dev.cohash.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.TimeZones;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help;
import picocli.CommandLine.Option;

/** The options that state what a file leaves open. */
final class FileOptions {
  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of CSV files, such as windows-1252 or UTF-16.")
  Charset encoding = UTF_8;

  @Option(
      names = "--decimal-separator",
      paramLabel = ".|,",
      description =
          "Of numbers in CSV files. The other character, a space or an apostrophe may then separate thousands.")
  @Nullable Character decimalSeparator;

  @Option(names = "--date-order", paramLabel = "dmy|mdy", description = "Of dates like 01/02/2024.")
  private @Nullable DateOrder dateOrder;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "Of timestamptz values that have no offset, and of dates that are given as instants. The default is UTC.")
  @Nullable String timeZoneName;

  @Option(
      names = "--null",
      paramLabel = "TEXT",
      showDefaultValue = Help.Visibility.NEVER,
      description = "The unquoted CSV field that means NULL. The default is an empty field.")
  String nullString = "";

  @Option(
      names = "--round",
      description =
          "Rounds numbers and timestamps to their column's precision, and timestamps down to a date column's day.")
  boolean round;

  @Option(
      names = "--ignore-column",
      paramLabel = "NAME",
      showDefaultValue = Help.Visibility.NEVER,
      description = "A column of the files that is not loaded. May be repeated.")
  private List<String> ignoredColumnNames = new ArrayList<>();

  @Option(
      names = "--no-header",
      description = "CSV files have no header, but the table's columns in order, between commas.")
  boolean noHeader;

  @Option(
      names = "--backslash-escapes",
      description = "Inside the quotes of a CSV field, \\\" is a quote and \\\\ a backslash.")
  boolean hasBackslashEscapes;

  enum Quoting {
    STANDARD,
    NONE
  }

  @Option(
      names = "--quoting",
      paramLabel = "standard|none",
      description =
          "Whether quotes enclose the fields of a CSV file, or are text. The default is standard, but refuses a quoted value whose lines may be rows.")
  @Nullable Quoting quoting;

  enum EmptyRowAction {
    SKIP,
    LOAD
  }

  @Option(
      names = "--empty-rows",
      paramLabel = "skip|load",
      description = "What a CSV row without any value means, if the table accepts such a row.")
  @Nullable EmptyRowAction emptyRowAction;

  @Option(
      names = "--load-totals",
      description = "Loads a CSV row even if it looks like the total of other rows.")
  boolean loadsTotals;

  void checkValues() {
    checkArgument(
        decimalSeparator == null || decimalSeparator == '.' || decimalSeparator == ',',
        "--decimal-separator is \"%s\", not \".\" or \",\"",
        decimalSeparator);
    checkArgument(
        !getTimeZoneName().matches("(?i)(utc|gmt)[-+].*|[-+]?\\d+:.*"),
        "--time-zone %s is ambiguous: ISO 8601 counts east of Greenwich, and PostgreSQL west. Pass a name such as Asia/Kolkata, or hours east such as 5.5",
        timeZoneName);
    checkArgument(
        quoting != Quoting.NONE || !hasBackslashEscapes,
        "--backslash-escapes applies inside quotes, which --quoting none does not have");
    var _ = getTimeZone();
  }

  boolean ignoresColumns() {
    return !ignoredColumnNames.isEmpty();
  }

  boolean isIgnored(String fieldName) {
    return ignoredColumnNames.stream()
        .anyMatch(name -> name.strip().equalsIgnoreCase(fieldName.strip()));
  }

  DateOrder getDateOrder() {
    return Objects.requireNonNullElse(dateOrder, DateOrder.UNSPECIFIED);
  }

  String getTimeZoneName() {
    return Objects.requireNonNullElse(timeZoneName, "UTC");
  }

  ZoneId getTimeZone() {
    return TimeZones.parseSessionZone(getTimeZoneName());
  }
}
