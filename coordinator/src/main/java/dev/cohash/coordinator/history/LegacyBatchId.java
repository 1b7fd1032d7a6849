package dev.cohash.coordinator.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The id that the file loader gave to a directory before format 6. Releases 0.3.0 to 0.5.0 wrote
 * {@code
 * [VERSION~][PARTITION#]NAME[@HINT.../]@[ANCHOR-]FINGERPRINT_OIDFINGERPRINT_LOCATION_TABLES}, and
 * earlier ones {@code NAME@FINGERPRINT}. An absent part is empty.
 *
 * @param partitionHash a digit for the number of values that the path supplied, and their hash
 * @param name of the directory, after the {@code --batch-id} and a slash if there was one
 * @param hints each is a tag and a hash: {@code s} of the partition values as the path spelled
 *     them, {@code r} of sampled rows, {@code i} of the inode, and {@code h} of a further file
 * @param anchor the start of the content hash of the largest file
 * @param fingerprint a hash of {@code name}, and of the table name and bytes of each file
 * @param oidFingerprint the same with the OID of each table instead of its name
 * @param location the {@link #hashLocation} of the directory
 * @param tableOids empty if the id does not list them
 */
public record LegacyBatchId(
    String partitionHash,
    String name,
    List<String> hints,
    String anchor,
    String fingerprint,
    String oidFingerprint,
    String location,
    List<Long> tableOids) {
  private static final int HASH_CHARS = 12;
  private static final Splitter HINT_SPLITTER =
      Splitter.onPattern("(?=[hirsw])").omitEmptyStrings();
  private static final Pattern FIRST_FORMAT = Pattern.compile("(?s)(.*)@(\\p{XDigit}{24})");
  private static final Pattern FORMAT =
      Pattern.compile(
          """
          (?sx) (?:\\d+~)? (?:(?<partition>\\p{XDigit}{11})\\#)? (?<name>.*?)
          (?:@(?<hints>(?:w|[hirs]\\p{XDigit}{8,}+)++)/)? @ (?:(?<anchor>\\p{XDigit}{8})-)?
          (?<fingerprint>\\p{XDigit}{24}) _ (?<oidFingerprint>\\p{XDigit}{24})
          _ (?<location>\\p{XDigit}{12})
          _ (?:_\\p{XDigit}+|(?<tables>[0-9a-z]{1,5}(?:_[0-9a-z]{1,5})*+))""");

  public static Optional<LegacyBatchId> parseId(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (parts.matches()) {
      return Optional.of(
          new LegacyBatchId(
              requireNonNullElse(parts.group("partition"), ""),
              parts.group("name"),
              HINT_SPLITTER.splitToList(requireNonNullElse(parts.group("hints"), "")),
              requireNonNullElse(parts.group("anchor"), ""),
              parts.group("fingerprint"),
              parts.group("oidFingerprint"),
              parts.group("location"),
              decodeOids(requireNonNullElse(parts.group("tables"), ""))));
    }
    parts = FIRST_FORMAT.matcher(text);
    return parts.matches()
        ? Optional.of(
            new LegacyBatchId("", parts.group(1), List.of(), "", parts.group(2), "", "", List.of()))
        : Optional.empty();
  }

  /** The text has the differences between the ascending OIDs, in base 36. */
  private static List<Long> decodeOids(String text) {
    List<Long> oids = new ArrayList<>();
    for (String difference : Splitter.on('_').omitEmptyStrings().split(text)) {
      oids.add(
          (oids.isEmpty() ? 0 : oids.getLast()) + Long.parseLong(difference, Character.MAX_RADIX));
    }
    return List.copyOf(oids);
  }

  /** Returns the {@code --batch-id} of the command, or an empty string. */
  public String getLabel() {
    return name.substring(0, Math.max(0, name.lastIndexOf('/')));
  }

  public boolean mayHaveTable(long tableOid) {
    return tableOids.isEmpty() || tableOids.contains(tableOid);
  }

  /** Returns the hashes of the hints with {@code tag}. */
  public List<String> listHints(char tag) {
    return hints.stream()
        .filter(hint -> hint.charAt(0) == tag)
        .map(hint -> hint.substring(1))
        .toList();
  }

  /** {@code uri} is the location of a file set. */
  public static String hashLocation(String uri) {
    return hashText(uri.replaceFirst("^file://", ""));
  }

  public static String hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, HASH_CHARS);
  }
}
