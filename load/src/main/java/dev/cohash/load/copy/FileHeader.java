package dev.cohash.load.copy;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.type.DataType;
import java.io.BufferedReader;
import java.io.IOException;
import java.text.Normalizer;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where the data of a file starts, and how it is delimited.
 *
 * @param lineCount the line at which the header starts; each record that starts up to there is
 *     skipped
 * @param isPadded whether spaces around a field, outside its quotes, belong to the delimiters
 */
public record FileHeader(int lineCount, char delimiter, boolean isPadded) {
  static final String COMMON_DELIMITERS = ",;\t|";

  private static final int MAX_TITLE_LINES = 20;
  private static final int MAX_SEARCH_CHARS = 1 << 16;
  private static final Pattern DIGITS_WITHOUT_LETTERS =
      Pattern.compile("[^\\p{L}\\d]*+\\d\\P{L}*+");
  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{M}\\p{N}]\\p{M}*");

  public FileHeader(int lineCount, char delimiter) {
    this(lineCount, delimiter, false);
  }

  /** A header, its fields as the file spells them, and the lines above it. */
  public record Match(FileHeader header, List<String> fields, List<String> titleLines) {}

  /**
   * Finds the line near the top, and the delimiter, that name the most of {@code columnNames} in
   * any order. Leaves the position of {@code reader} unchanged.
   */
  public static Optional<Match> findBestMatch(BufferedReader reader, List<String> columnNames)
      throws IOException {
    List<String> expected = columnNames.stream().map(FileHeader::normalizeName).toList();
    Match best = null;
    long bestCount = 0;
    for (Match candidate : listCandidates(reader, COMMON_DELIMITERS, true)) {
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
    return Optional.ofNullable(best).map(FileHeader::detectPadding);
  }

  /**
   * Returns a delimiter other than the comma that divides each line near the top into {@code
   * fieldCount} fields. Leaves the position of {@code reader} unchanged.
   */
  public static Optional<Character> findOtherDelimiter(BufferedReader reader, int fieldCount)
      throws IOException {
    String text = peekText(reader);
    // The last line may be incomplete.
    int lineCount =
        Math.max(1, (int) text.lines().count() - (text.length() < MAX_SEARCH_CHARS ? 0 : 1));
    List<String> lines =
        text.lines()
            .limit(Math.min(lineCount, MAX_TITLE_LINES))
            .filter(line -> !line.isBlank())
            .toList();
    return Lists.charactersOf(COMMON_DELIMITERS).stream()
        .filter(delimiter -> delimiter != ',' && fieldCount > 1 && !lines.isEmpty())
        .filter(
            delimiter ->
                lines.stream().allMatch(line -> splitLine(line, delimiter).size() == fieldCount))
        .findFirst();
  }

  /**
   * Returns whether {@code fields}, of a line above the header, may be values of {@code types}. A
   * single text is taken for a title, and so is a word in place of a number or date, unless another
   * is valid and most fields are filled.
   */
  public static boolean mayBeRow(List<? extends @Nullable String> fields, List<DataType> types) {
    if (fields.size() != types.size()) {
      return false;
    }
    int textCount = 0;
    int validCount = 0;
    int invalidCount = 0;
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index);
      if (field == null || field.isBlank()) {
        continue;
      }
      if (types.get(index).kind().isString()) {
        textCount++;
      } else if (mayBeValue(types.get(index), field.strip())) {
        validCount++;
      } else {
        invalidCount++;
      }
    }
    boolean isMostlyFilled = 2 * (textCount + validCount + invalidCount) > fields.size();
    return invalidCount == 0 ? validCount > 0 || textCount > 1 : validCount > 0 && isMostlyFilled;
  }

  /**
   * Finds the header of COPY, and leaves the position of {@code reader} unchanged. As in PostgreSQL
   * it is the first line, unless a later one names the columns and no line before it may be a row.
   */
  static FileHeader findHeader(BufferedReader reader, CopyOptions options, List<Column> columns)
      throws IOException {
    if (options.header() == CopyOptions.Header.ABSENT) {
      return new FileHeader(0, options.delimiter());
    }
    List<String> columnNames = columns.stream().map(Column::name).toList();
    // Only their punctuation or case may tell some columns apart.
    UnaryOperator<String> normalizer =
        columnNames.stream().map(FileHeader::normalizeName).distinct().count() == columns.size()
            ? FileHeader::normalizeName
            : name -> CharMatcher.anyOf("\"\\" + options.quote()).removeFrom(name).strip();
    List<String> expected = columnNames.stream().map(normalizer).toList();
    List<Match> candidates =
        listCandidates(
            reader,
            options.delimiter() + COMMON_DELIMITERS,
            options.format() == CopyOptions.Format.CSV && options.quote() == '"');
    for (Match candidate : candidates) {
      List<String> names = candidate.fields().stream().map(normalizer).toList();
      if (!HashMultiset.create(names).equals(HashMultiset.create(expected))
          || !hasOnlyTitles(candidate, options, columns)
          || !acceptsDelimiter(candidate.header(), candidates, options, columns.size())) {
        continue;
      }
      if (!names.equals(expected)) {
        throw new SqlException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "line %d names the columns %s, but COPY expects them in the order %s"
                .formatted(candidate.header().lineCount(), candidate.fields(), columnNames),
            "List the columns after the table name, in the order of the file.");
      }
      return candidate.header();
    }
    if (options.header() == CopyOptions.Header.MATCH) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "the header does not name the columns " + columnNames);
    }
    return new FileHeader(1, options.delimiter());
  }

  /** Returns whether COPY can skip the lines above {@code match} without losing a row. */
  private static boolean hasOnlyTitles(Match match, CopyOptions options, List<Column> columns) {
    List<String> lines = match.titleLines();
    if (lines.isEmpty()) {
      return true;
    }
    char delimiter = match.header().delimiter();
    return options.header() != CopyOptions.Header.MATCH
        && columns.size() > 1
        && lines.stream().allMatch(line -> CharMatcher.is(options.quote()).countIn(line) % 2 == 0)
        && !mayBeRow(
            splitLine(lines.getFirst(), delimiter), columns.stream().map(Column::type).toList())
        && lines.stream()
            .skip(1)
            .allMatch(
                line ->
                    CharMatcher.anyOf("" + delimiter + options.delimiter()).countIn(line)
                            < columns.size() - 1
                        || isPaddedTitle(line, delimiter, options, columns));
  }

  /**
   * Returns whether {@code line} is at most one field and then only delimiters, as a spreadsheet
   * writes a title, and a type or NOT NULL constraint of {@code columns} rejects it as a row.
   */
  private static boolean isPaddedTitle(
      String line, char delimiter, CopyOptions options, List<Column> columns) {
    String title = CharMatcher.is(delimiter).trimTrailingFrom(line);
    List<String> fields = splitLine(title, delimiter);
    if (fields.size() > 1
        || line.length() - title.length() < columns.size() - 1
        || (delimiter != options.delimiter() && title.indexOf(options.delimiter()) >= 0)) {
      return false;
    }
    DataType firstType = columns.getFirst().type();
    if (!title.isBlank() && !firstType.kind().isString()) {
      return !mayBeValue(firstType, fields.getFirst().strip());
    }
    return options.nullString().isEmpty()
        && options.forceNotNullColumns().isEmpty()
        && columns.stream().skip(title.isEmpty() ? 0 : 1).anyMatch(column -> !column.nullable());
  }

  /**
   * The header's delimiter replaces the default one of the format, unless a row fits the latter.
   */
  private static boolean acceptsDelimiter(
      FileHeader header, List<Match> candidates, CopyOptions options, int columnCount) {
    if (header.delimiter() == options.delimiter()) {
      return true;
    }
    char defaultDelimiter = options.format() == CopyOptions.Format.CSV ? ',' : '\t';
    if (options.delimiter() != defaultDelimiter || columnCount == 1) {
      return false;
    }
    List<Match> rows =
        candidates.stream()
            .filter(row -> row.header().delimiter() == defaultDelimiter)
            .filter(row -> row.header().lineCount() > header.lineCount())
            .filter(row -> !row.fields().equals(List.of("")))
            .toList();
    if (!rows.isEmpty() && rows.stream().allMatch(row -> row.fields().size() == columnCount)) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the header is delimited by \"%s\", but the rows fit the delimiter \"%s\""
              .formatted(header.delimiter(), defaultDelimiter),
          "Use one delimiter in all lines, and set it as DELIMITER.");
    }
    return true;
  }

  /** Digits without letters count too, since options may give them a meaning. */
  private static boolean mayBeValue(DataType type, String text) {
    try {
      var _ = TextFormat.parseValue(type, text, ZoneOffset.UTC);
      return true;
    } catch (SqlException _) {
      return DIGITS_WITHOUT_LETTERS.matcher(text).matches();
    }
  }

  /** Spaces around the names, and beside each delimiter, show that the file pads its fields. */
  private static Match detectPadding(Match match) {
    List<String> names = match.fields();
    // Delimiters at either end of the line separate no names.
    int start = (int) names.stream().takeWhile(String::isEmpty).count();
    int end = names.size() - (int) names.reversed().stream().takeWhile(String::isEmpty).count();
    boolean isPadded =
        end - start > 1 || (start > 0 && start < end && names.get(start).startsWith(" "));
    for (int index = start + 1; index < end; index++) {
      String previousName = names.get(index - 1);
      String name = names.get(index);
      isPadded &= !name.equals(name.strip());
      isPadded &=
          !previousName.equals(previousName.stripTrailing()) || !name.equals(name.stripLeading());
    }
    FileHeader header = match.header();
    return new Match(
        new FileHeader(header.lineCount(), header.delimiter(), isPadded),
        isPadded ? names.stream().map(String::strip).toList() : names,
        match.titleLines());
  }

  /** If {@code isCsv}, a candidate continues past the line breaks inside its quoted fields. */
  private static List<Match> listCandidates(BufferedReader reader, String delimiters, boolean isCsv)
      throws IOException {
    List<String> lines = peekText(reader).lines().toList();
    List<Match> candidates = new ArrayList<>();
    for (int lineIndex = 0; lineIndex < Math.min(lines.size(), MAX_TITLE_LINES + 1); lineIndex++) {
      for (char delimiter : Lists.charactersOf(delimiters)) {
        candidates.add(
            new Match(
                new FileHeader(lineIndex + 1, delimiter),
                splitLine(
                    isCsv ? readRecord(lines, lineIndex, delimiter) : lines.get(lineIndex),
                    delimiter),
                lines.subList(0, lineIndex)));
      }
    }
    return candidates;
  }

  /** Returns only the first line, unless it opens a quoted field that a later line closes. */
  private static String readRecord(List<String> lines, int firstIndex, char delimiter) {
    String firstLine = lines.get(firstIndex);
    boolean isQuoted = false;
    String lastField = "";
    for (String part : Splitter.on(delimiter).split(firstLine)) {
      lastField = isQuoted ? lastField : part;
      isQuoted ^= hasOddQuoteCount(part);
    }
    if (isQuoted && lastField.stripLeading().startsWith("\"")) {
      for (int index = firstIndex + 1; index < lines.size(); index++) {
        if (hasOddQuoteCount(lines.get(index))) {
          return String.join("\n", lines.subList(firstIndex, index + 1));
        }
      }
    }
    return firstLine;
  }

  private static boolean hasOddQuoteCount(String text) {
    return CharMatcher.is('"').countIn(text) % 2 == 1;
  }

  /** Splits at each delimiter that is outside double quotes, and removes the quotes. */
  private static List<String> splitLine(String line, char delimiter) {
    List<String> fields = new ArrayList<>();
    boolean quoted = false;
    for (String part : Splitter.on(delimiter).split(line)) {
      fields.add((quoted ? fields.removeLast() + delimiter : "") + part.replace("\"", ""));
      quoted ^= hasOddQuoteCount(part);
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
    return PUNCTUATION
        .matcher(Normalizer.normalize(name, Normalizer.Form.NFC))
        .replaceAll("")
        .toLowerCase(Locale.ROOT);
  }
}
