package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.error.SqlException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
   * Returns the checked value of each of {@code columns} that a directory of {@code path} names.
   */
  static Map<Column, Value> readValues(Path path, List<Column> columns, FileOptions options)
      throws IOException {
    ValueReader reader = new ValueReader(options, RowSource.NumberStyle.PATH);
    Map<Column, Value> values = new LinkedHashMap<>();
    // A symbolic link may lead to a partition, or be one. Unlike a path's string, its URI does not
    // depend on the locale.
    Path parent = path.toAbsolutePath().resolveSibling("");
    Matcher directory =
        PARTITION_DIRECTORY.matcher(
            parent.toUri().normalize().getPath() + parent.toRealPath().toUri().getPath());
    while (directory.find()) {
      String name = unescapeText(directory.group(1));
      Column column = TargetCatalog.findColumn(columns, name).orElse(null);
      if (column == null || options.isIgnored(name)) {
        continue;
      }
      try {
        String rawText = decodeValue(directory.group(2), options);
        Value value = new Value(rawText, reader.readValue(column, rawText));
        Value outerValue = values.put(column, value);
        if (outerValue != null && !Objects.equals(outerValue.text(), value.text())) {
          throw BadRows.createFormatError("a directory above it has another value", null);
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
