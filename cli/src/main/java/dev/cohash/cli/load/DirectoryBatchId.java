package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The batch id of a directory, {@code
 * NAME[@HINT.../]@ANCHOR-FINGERPRINT_OIDFINGERPRINT_LOCATION_TABLES}. It records enough to resume a
 * load without state on the client.
 *
 * @param hints start with {@code w} if the batch upserted every file. The others identify a
 *     directory that has changed: {@code s} and the hash of its partition values as the path spells
 *     them; {@code r} and the hashes of a {@link RowSample}; {@code i} and the {@link
 *     OriginalDirectory#hashInode}; and for each next largest file, {@code h} and a hash like
 *     {@code anchor}. The text has those that fit after the name, and none before release 0.5.0.
 * @param anchor a hash of the bytes of the largest file, which a directory retains when it is moved
 *     or gains files; empty in an id of release 0.3.0
 * @param fingerprint a hash of the directory's name, and of the table name and bytes of each file
 * @param oidFingerprint the same with the OID of each table instead of its name. A renamed table
 *     keeps this hash, and a recreated one keeps {@code fingerprint}.
 * @param location a hash of the directory's real path
 * @param tables the ascending OIDs of the files' tables, as differences in base 36; or, if these
 *     are too long, an underscore and their hash
 */
record DirectoryBatchId(
    List<String> hints,
    String anchor,
    String fingerprint,
    String oidFingerprint,
    String location,
    String tables) {
  static final int FINGERPRINT_CHARS = 24;
  static final int ANCHOR_CHARS = 8;

  private static final String WHOLE_UPSERT_TAG = "w";
  private static final String SPELLING_TAG = "s";
  private static final String ROWS_TAG = "r";
  private static final String INODE_TAG = "i";
  private static final String FILE_TAG = "h";
  private static final Splitter HINT_SPLITTER =
      Splitter.onPattern("(?=[hirsw])").omitEmptyStrings();
  private static final int HASH_CHARS = 12;
  private static final int MAX_ID_CHARS = 256;
  private static final int MAX_TABLES_CHARS = 171;
  private static final Pattern FORMAT =
      Pattern.compile(
          "(?:@((?:w|[hirs]\\p{XDigit}{%d,})+)/)?@(?:(\\p{XDigit}{%d})-)?(\\p{XDigit}{%d})_(\\p{XDigit}{%d})_(\\p{XDigit}{%d})_(_\\p{XDigit}+|[0-9a-z]{1,5}(?:_[0-9a-z]{1,5})*+)$"
              .formatted(
                  ANCHOR_CHARS, ANCHOR_CHARS, FINGERPRINT_CHARS, FINGERPRINT_CHARS, HASH_CHARS));

  /**
   * @param anchors those of all files, largest file first
   */
  static DirectoryBatchId createId(
      List<String> anchors,
      String fingerprint,
      String oidFingerprint,
      String path,
      Collection<Integer> tableOids) {
    StringJoiner differences = new StringJoiner("_");
    int previousOid = 0;
    for (int oid : new TreeSet<>(tableOids)) {
      differences.add(Integer.toString(oid - previousOid, Character.MAX_RADIX));
      previousOid = oid;
    }
    String tables = differences.toString();
    return new DirectoryBatchId(
        anchors.stream()
            .distinct()
            .skip(1)
            .limit(MAX_ID_CHARS / ANCHOR_CHARS)
            .map(FILE_TAG::concat)
            .toList(),
        anchors.getFirst(),
        fingerprint,
        oidFingerprint,
        hashText(path),
        tables.length() <= MAX_TABLES_CHARS ? tables : "_" + hashText(tables));
  }

  static Optional<DirectoryBatchId> parseId(String text) {
    Matcher parts = FORMAT.matcher(text);
    return parts.find()
        ? Optional.of(
            new DirectoryBatchId(
                HINT_SPLITTER.splitToList(Objects.requireNonNullElse(parts.group(1), "")),
                Objects.requireNonNullElse(parts.group(2), ""),
                parts.group(3),
                parts.group(4),
                parts.group(5),
                parts.group(6)))
        : Optional.empty();
  }

  DirectoryBatchId withLocation(String otherLocation) {
    return new DirectoryBatchId(hints, anchor, fingerprint, oidFingerprint, otherLocation, tables);
  }

  /** Each argument may be empty. */
  DirectoryBatchId addHints(String spellingHash, List<String> rowHashes, String inodeHash) {
    List<String> allHints = new ArrayList<>();
    if (!spellingHash.isEmpty()) {
      allHints.add(SPELLING_TAG + spellingHash);
    }
    if (!rowHashes.isEmpty()) {
      allHints.add(ROWS_TAG + String.join("", rowHashes));
    }
    if (!inodeHash.isEmpty()) {
      allHints.add(INODE_TAG + inodeHash);
    }
    allHints.addAll(hints);
    return new DirectoryBatchId(allHints, anchor, fingerprint, oidFingerprint, location, tables);
  }

  DirectoryBatchId markWholeUpsert() {
    List<String> allHints = new ArrayList<>(hints);
    allHints.addFirst(WHOLE_UPSERT_TAG);
    return new DirectoryBatchId(allHints, anchor, fingerprint, oidFingerprint, location, tables);
  }

  /** If false, the batch may have omitted files that an earlier one had loaded. */
  boolean isWholeUpsert() {
    return hints.contains(WHOLE_UPSERT_TAG);
  }

  List<String> listFileHashes() {
    return hints.stream()
        .filter(hint -> hint.startsWith(FILE_TAG))
        .map(hint -> hint.substring(FILE_TAG.length()))
        .toList();
  }

  /**
   * A directory retains its largest file, and often its inode, when it is moved and gains files.
   */
  boolean mayBeLaterLoadOf(DirectoryBatchId earlier) {
    return location.equals(earlier.location)
        || (findInodeHash().isPresent() && findInodeHash().equals(earlier.findInodeHash()))
        || anchor.equals(earlier.anchor)
        || listFileHashes().contains(earlier.anchor);
  }

  List<String> listRowHashes() {
    return findHint(ROWS_TAG)
        .map(Splitter.fixedLength(RowSample.HASH_CHARS)::splitToList)
        .orElse(List.of());
  }

  Optional<String> findSpellingHash() {
    return findHint(SPELLING_TAG);
  }

  Optional<String> findInodeHash() {
    return findHint(INODE_TAG);
  }

  private Optional<String> findHint(String tag) {
    return hints.stream()
        .filter(hint -> hint.startsWith(tag))
        .map(hint -> hint.substring(tag.length()))
        .findFirst();
  }

  /** {@code name} is only for people, and is shortened to fit. */
  String formatId(String name) {
    String suffix =
        "@"
            + (anchor.isEmpty() ? "" : anchor + "-")
            + String.join("_", fingerprint, oidFingerprint, location, tables);
    int freeChars = MAX_ID_CHARS - suffix.length();
    StringBuilder hashes = new StringBuilder();
    for (String hint : hints) {
      if ((name + "@" + hashes + hint + "/").length() <= freeChars) {
        hashes.append(hint);
      }
    }
    return Ascii.truncate(name, freeChars, "")
        + (hashes.isEmpty() ? "" : "@" + hashes + "/")
        + suffix;
  }

  /**
   * Returns the {@code cohash.batch_exclusion} for the ids after {@code afterVersion} that have
   * this content and these tables, and none of {@code exemptLocations}.
   */
  String formatExclusion(long afterVersion, Collection<String> exemptLocations) {
    return afterVersion + " _" + oidFingerprint + "_ " + String.join(" ", exemptLocations);
  }

  /** Returns the part that the ids of this content, tables and path share, whatever their hints. */
  String formatRepetitionPart() {
    return "_" + oidFingerprint + "_" + location + "_";
  }

  /** Returns nothing if the id has only their hash. */
  Optional<Set<Integer>> decodeTableOids() {
    if (tables.startsWith("_")) {
      return Optional.empty();
    }
    Set<Integer> oids = new HashSet<>();
    int oid = 0;
    for (String difference : Splitter.on('_').split(tables)) {
      oid += Integer.parseInt(difference, Character.MAX_RADIX);
      oids.add(oid);
    }
    return Optional.of(oids);
  }

  static String hashText(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, HASH_CHARS);
  }
}
