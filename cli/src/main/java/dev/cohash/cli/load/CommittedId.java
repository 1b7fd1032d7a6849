package dev.cohash.cli.load;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The id under which a directory has committed, as text and parsed. */
record CommittedId(String text, DirectoryBatchId id) {
  /** Separates a load version from the name, in the id of a directory whose files changed back. */
  static final String VERSION_MARK = "~";

  /** With its separator, the hash fits the shortest name that an id retains. */
  static final int PARTITION_HASH_CHARS = 11;

  /**
   * Precedes the name in the id of a directory whose path supplies column values. The first digit
   * is their number modulo 16, and the others are their hash.
   */
  private static final Pattern PARTITION_PREFIX =
      Pattern.compile(
          "(?:\\d+%s)?(\\p{XDigit}{%d}#)".formatted(VERSION_MARK, PARTITION_HASH_CHARS));

  boolean hasName(String directoryName) {
    String name = getPartitionPrefix() + directoryName;
    String versionPrefix = text.substring(0, text.indexOf(VERSION_MARK) + 1);
    return text.equals(id.formatId(name)) || text.equals(id.formatId(versionPrefix + name));
  }

  /** Returns the name of the directory's batch, or its start if the id has no room for it. */
  String getName() {
    return text.substring(0, text.length() - id.formatId("").length())
        .replaceFirst("^\\d+" + VERSION_MARK, "")
        .substring(getPartitionPrefix().length());
  }

  /** Hashes of different numbers of values do not tell whether the paths supplied the same. */
  boolean mayHavePartitionValues(String otherPrefix) {
    String prefix = getPartitionPrefix();
    return prefix.isEmpty()
        || prefix.equals(otherPrefix)
        || !otherPrefix.startsWith(prefix.substring(0, 1));
  }

  String getPartitionPrefix() {
    Matcher prefix = PARTITION_PREFIX.matcher(text);
    return prefix.lookingAt() ? prefix.group(1) : "";
  }
}
