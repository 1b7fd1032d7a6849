package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads the partition columns that Hive and other writers store as directories {@code NAME=VALUE}.
 */
final class PathColumns {
  private static final Pattern PARTITION_DIRECTORY = Pattern.compile("([^/=]+)=([^/]*)(?=/)");
  private static final Pattern ESCAPED_BYTES = Pattern.compile("(%\\p{XDigit}{2})++");
  private static final String NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__";

  /** {@code rawText} is in the path, and {@code text} is valid for the type of the column. */
  record Value(@Nullable String rawText, @Nullable String text) {}

  private PathColumns() {}

  /**
   * Returns the checked value of each of {@code absentColumns} that a directory of {@code path}
   * names. A directory that names no column of {@code table} is an error, unless it is ignored.
   */
  static Map<Column, Value> readValues(
      Path path, Table table, List<Column> absentColumns, FileOptions options) throws IOException {
    Map<Column, Value> values = new LinkedHashMap<>();
    for (MatchResult directory : matchDirectories(path).results().toList()) {
      String name = unescapeText(directory.group(1));
      if (options.isIgnored(name)) {
        continue;
      }
      try {
        Column column =
            TargetCatalog.findColumn(table.columns(), name)
                .orElseThrow(() -> createColumnError(name, table));
        if (absentColumns.contains(column)) {
          Value value = readValue(directory, column, options);
          Value outerValue = values.put(column, value);
          if (outerValue != null && !Objects.equals(outerValue.text(), value.text())) {
            throw BadRows.createFormatError("a directory above it has another value", null);
          }
        }
      } catch (SqlException e) {
        throw new SqlException(
            e.getSqlState(),
            "directory \"%s\": %s".formatted(directory.group(), e.getMessage()),
            e.getHint());
      }
    }
    return values;
  }

  /**
   * Returns the value that {@code path} has for each of {@code fileColumns}. One that is invalid
   * for its column is returned as it is spelled.
   */
  static Map<Column, Value> readOverriddenValues(
      Path path, List<Column> fileColumns, FileOptions options) throws IOException {
    Map<Column, Value> values = new LinkedHashMap<>();
    for (MatchResult directory : matchDirectories(path).results().toList()) {
      Column column =
          TargetCatalog.findColumn(fileColumns, unescapeText(directory.group(1))).orElse(null);
      if (column != null) {
        try {
          values.put(column, readValue(directory, column, options));
        } catch (SqlException _) {
          values.put(column, new Value(directory.group(2), directory.group(2)));
        }
      }
    }
    return values;
  }

  private static Value readValue(MatchResult directory, Column column, FileOptions options) {
    String rawText = decodeValue(directory.group(2), options);
    return new Value(
        rawText, new ValueReader(options, RowSource.NumberStyle.PATH).readValue(column, rawText));
  }

  private static SqlException createColumnError(String name, Table table) {
    return BadRows.createFormatError(
        "the column \"%s\" is not one of the columns %s of table \"%s\""
            .formatted(name, table.columns().stream().map(Column::name).toList(), table.name()),
        "Add the column, or pass --ignore-column '%s'.".formatted(name));
  }

  /** Returns the names of the partition directories in {@code path}. */
  static Set<String> listPartitionNames(Path path) throws IOException {
    return matchDirectories(path).results().map(MatchResult::group).collect(Collectors.toSet());
  }

  private static Matcher matchDirectories(Path path) throws IOException {
    // A symbolic link may lead to a partition, or be one. Unlike a path's string, its URI does not
    // depend on the locale.
    Path parent = path.toAbsolutePath().resolveSibling("");
    return PARTITION_DIRECTORY.matcher(
        parent.toUri().normalize().getPath() + parent.toRealPath().toUri().getPath());
  }

  private static @Nullable String decodeValue(String text, FileOptions options) {
    if (text.equals(NULL_PARTITION) || (!text.isEmpty() && text.equals(options.nullString))) {
      return null;
    }
    if (text.equals("NULL")) {
      throw BadRows.createFormatError(
          "the value is ambiguous: some writers mean NULL, and others the text",
          "Pass --null NULL, or write the text as %4EULL.");
    }
    String value = unescapeText(text);
    if (value.contains("\uFFFD")) {
      throw BadRows.createFormatError("the value is not valid UTF-8", "Rename the directory.");
    }
    return value;
  }

  /** Unlike in a URL, a plus sign and a percent sign without two digits stand for themselves. */
  private static String unescapeText(String text) {
    return ESCAPED_BYTES
        .matcher(text)
        .replaceAll(bytes -> Matcher.quoteReplacement(URLDecoder.decode(bytes.group(), UTF_8)));
  }
}
