package dev.cohash.load.copy;

import com.google.common.base.Splitter;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.CopyOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Where the data of a file starts, and how it is delimited. A line near the top that names exactly
 * the expected columns is the header, whatever title precedes it and whichever common delimiter it
 * uses. Without such a line the header is the first line, as in PostgreSQL.
 *
 * @param lineCount the lines to skip, up to and including the header
 */
record FileHeader(int lineCount, char delimiter) {
  static final String COMMON_DELIMITERS = ",;\t|";

  private static final int MAX_TITLE_LINES = 20;
  private static final int MAX_SEARCH_CHARS = 1 << 16;
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

  /** Examines the start of {@code reader} and leaves its position unchanged. */
  static FileHeader findHeader(BufferedReader reader, CopyOptions options, List<String> columnNames)
      throws IOException {
    if (options.header() == CopyOptions.Header.ABSENT) {
      return new FileHeader(0, options.delimiter());
    }
    List<String> expected = columnNames.stream().map(FileHeader::normalizeName).toList();
    List<String> lines = peekText(reader).lines().limit(MAX_TITLE_LINES + 1).toList();
    for (int lineIndex = 0; lineIndex < lines.size(); lineIndex++) {
      for (char delimiter : (options.delimiter() + COMMON_DELIMITERS).toCharArray()) {
        List<String> fields = Splitter.on(delimiter).splitToList(lines.get(lineIndex));
        List<String> names = fields.stream().map(FileHeader::normalizeName).toList();
        // A single column's name could equally be a value, so only the first line counts for it.
        if (names.equals(expected) && (lineIndex == 0 || expected.size() > 1)) {
          return new FileHeader(lineIndex + 1, delimiter);
        }
        if (expected.size() > 1
            && names.size() == expected.size()
            && new HashSet<>(names).equals(new HashSet<>(expected))) {
          throw new SqlException(
              SqlState.BAD_COPY_FILE_FORMAT,
              "line %d names the columns %s, but COPY expects them in the order %s"
                  .formatted(lineIndex + 1, fields, columnNames),
              "List the columns after the table name, in the order of the file.");
        }
      }
    }
    if (options.header() == CopyOptions.Header.MATCH) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "the header does not name the columns " + columnNames);
    }
    return new FileHeader(1, options.delimiter());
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

  private static String normalizeName(String name) {
    return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }
}
