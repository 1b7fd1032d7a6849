package dev.cohash.metadata.backup;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a backup's files. Backups are ordered by load version, and only then by time.
 *
 * @param time when it began; later than that of the latest and of every running backup at that
 *     moment
 */
record BackupName(long loadVersion, Instant time) implements Comparable<BackupName> {
  static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Pattern NAME_PATTERN = Pattern.compile("(.+)-version-(\\d{1,18})");
  private static final Comparator<BackupName> ORDER =
      Comparator.comparingLong(BackupName::loadVersion).thenComparing(BackupName::time);

  /** Returns empty unless {@code text} is a result of {@link #formatName}. */
  static Optional<BackupName> parseName(String text) {
    Matcher matcher = NAME_PATTERN.matcher(text);
    try {
      return matcher.matches()
          ? Optional.of(
              new BackupName(
                  Long.parseLong(matcher.group(2)),
                  TIME_FORMAT.parse(matcher.group(1), Instant::from)))
          : Optional.empty();
    } catch (DateTimeParseException _) {
      return Optional.empty();
    }
  }

  String formatName() {
    return "%s-version-%s".formatted(TIME_FORMAT.format(time), loadVersion);
  }

  /** Returns the next name of the same load version. */
  BackupName getSuccessor() {
    return new BackupName(loadVersion, time.plusMillis(1));
  }

  @Override
  public int compareTo(BackupName other) {
    return ORDER.compare(this, other);
  }
}
