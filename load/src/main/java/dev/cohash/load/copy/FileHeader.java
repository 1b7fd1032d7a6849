package dev.cohash.load.copy;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.CopyOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Where the data of a file starts, and how it is delimited. A line near the top that names exactly
 * the expected columns is the header, whatever title precedes it and whichever common delimiter it
 * uses. Without such a line the header is the first line, as in PostgreSQL.
 *
 * @param lineCount the lines to skip, up to and including the header
 */
public record FileHeader(int lineCount, char delimiter) {
  static final String COMMON_DELIMITERS = ",;\t|";

  private static final int MAX_TITLE_LINES = 20;
  private static final int MAX_SEARCH_CHARS = 1 << 16;
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

  /** A header, and its fields as the file spells them. */
  public record Match(FileHeader header, List<String> fields) {}

  /**
   * Finds the line near the top, and the delimiter, that name the most of {@code columnNames} in
   * any order. Leaves the position of {@code reader} unchanged.
   */
  public static Optional<Match> findBestMatch(BufferedReader reader, List<String> columnNames)
      throws IOException {
    List<String> expected = columnNames.stream().map(FileHeader::normalizeName).toList();
    Match best = null;
    long bestCount = 0;
    for (Match candidate : listCandidates(reader, COMMON_DELIMITERS)) {
      long matchCount =
          candidate.fields().stream()
              .map(FileHeader::normalizeName)
              .filter(expected::contains)
              .distinct()
              .count();
      // One name could equally be a value, so only the first line counts for it.
      if (matchCount > bestCount && (matchCount > 1 || candidate.header().lineCount() == 1)) {
        best = candidate;
        bestCount = matchCount;
      }
    }
    return Optional.ofNullable(best);
  }

  /** Examines the start of {@code reader} and leaves its position unchanged. */
  static FileHeader findHeader(BufferedReader reader, CopyOptions options, List<String> columnNames)
      throws IOException {
    if (options.header() == CopyOptions.Header.ABSENT) {
      return new FileHeader(0, options.delimiter());
    }
    List<String> expected = columnNames.stream().map(FileHeader::normalizeName).toList();
    for (Match candidate : listCandidates(reader, options.delimiter() + COMMON_DELIMITERS)) {
      int lineNumber = candidate.header().lineCount();
      List<String> fields = candidate.fields();
      List<String> names = fields.stream().map(FileHeader::normalizeName).toList();
      // A single column's name could equally be a value, so only the first line counts for it.
      if (names.equals(expected) && (lineNumber == 1 || expected.size() > 1)) {
        return candidate.header();
      }
      if (expected.size() > 1
          && names.size() == expected.size()
          && new HashSet<>(names).equals(new HashSet<>(expected))) {
        throw new SqlException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "line %d names the columns %s, but COPY expects them in the order %s"
                .formatted(lineNumber, fields, columnNames),
            "List the columns after the table name, in the order of the file.");
      }
    }
    if (options.header() == CopyOptions.Header.MATCH) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "the header does not name the columns " + columnNames);
    }
    return new FileHeader(1, options.delimiter());
  }

  private static List<Match> listCandidates(BufferedReader reader, String delimiters)
      throws IOException {
    List<String> lines = peekText(reader).lines().limit(MAX_TITLE_LINES + 1).toList();
    List<Match> candidates = new ArrayList<>();
    for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
      for (char delimiter : Lists.charactersOf(delimiters)) {
        candidates.add(
            new Match(
                new FileHeader(lineIndex + 1, delimiter),
                splitLine(lines.get(lineIndex), delimiter)));
      }
    }
    return candidates;
  }

  /** Splits at each delimiter that is outside double quotes, and removes the quotes. */
  private static List<String> splitLine(String line, char delimiter) {
    List<String> fields = new ArrayList<>();
    boolean quoted = false;
    for (String part : Splitter.on(delimiter).split(line)) {
      fields.add((quoted ? fields.removeLast() + delimiter : "") + part.replace("\"", ""));
      quoted ^= CharMatcher.is('"').countIn(part) % 2 == 1;
    }
    return fields;
  }

  private static String peekText(BufferedReader reader) throws IOException {
    reader.mark(MAX_SEARCH_CHARS + 1);
    StringBuilder text = new StringBuilder();
    for (int character; text.length() < MAX_SEARCH_CHARS && (character = reader.read()) >= 0; ) {
      text.append((char) character);
    }
    reader.reset();
    return text.toString();
  }

  /** Returns {@code name} without case, spaces and punctuation. */
  public static String normalizeName(String name) {
    return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
