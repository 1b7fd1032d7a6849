package dev.cohash.cli.load;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a quoted value whose lines would be rows if its quotes were text. In a file without
 * quoting, a field that starts with a quote would otherwise extend to a later one that ends with a
 * quote, in the same column.
 *
 * <p>Commas and semicolons are common in prose, so such lines must also fit the column types, and
 * another record may show that the file uses quoting. Files with other delimiters often do not.
 */
final class StrayQuoteDetector {
  private static final Splitter LINE_SPLITTER = Splitter.onPattern("\r\n?|\n");
  private static final Pattern NUMBER = Pattern.compile("[-+\\d.,'\\h eE]+");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  private final List<Column> columns;
  private final int[] textIndexes;
  private final Splitter fieldSplitter;
  private final String nullString;
  private final char delimiter;
  private boolean hasStandardQuoting;

  StrayQuoteDetector(List<Column> columns, char delimiter, String nullString) {
    this.columns = columns;
    this.nullString = nullString;
    this.delimiter = delimiter;
    fieldSplitter = Splitter.on(delimiter).trimResults();
    textIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> columns.get(index).type().kind().isString())
            .toArray();
  }

  /** Returns the index of such a value among {@code fields}, or -1. */
  int findMergedField(@Nullable String[] fields) {
    boolean needsQuotes = false;
    for (int position = 0; position < textIndexes.length && !hasStandardQuoting; position++) {
      int index = textIndexes[position];
      String field = fields[index];
      if (field == null) {
        continue;
      }
      if (field.indexOf('\n') < 0 && field.indexOf('\r') < 0) {
        needsQuotes |= field.indexOf(delimiter) >= 0;
        continue;
      }
      List<String> lines = LINE_SPLITTER.splitToList(field);
      if (!hasRowShape(index, lines)) {
        needsQuotes = true;
      } else if (!isProseDelimiter() || hasRowTypes(index, lines)) {
        return index;
      }
    }
    hasStandardQuoting |= needsQuotes && isProseDelimiter();
    return -1;
  }

  /** Returns whether a record so far would have the wrong field count if its quotes were text. */
  boolean hasStandardQuoting() {
    return hasStandardQuoting;
  }

  boolean isProseDelimiter() {
    return delimiter == ',' || delimiter == ';';
  }

  /** The first line would be the end of one row, and the last line the start of another. */
  private boolean hasRowShape(int columnIndex, List<String> lines) {
    return fieldSplitter.splitToList(lines.getFirst()).size() == columns.size() - columnIndex
        && fieldSplitter.splitToList(lines.getLast()).size() == columnIndex + 1;
  }

  private boolean hasRowTypes(int columnIndex, List<String> lines) {
    return (fitsColumns(fieldSplitter.splitToList(lines.getFirst()), columnIndex)
            && fitsColumns(fieldSplitter.splitToList(lines.getLast()), 0))
        || lines.subList(1, lines.size() - 1).stream()
            .map(fieldSplitter::splitToList)
            .anyMatch(fields -> fields.size() == columns.size() && fitsColumns(fields, 0));
  }

  private boolean fitsColumns(List<String> fields, int firstColumnIndex) {
    return IntStream.range(0, fields.size())
        .allMatch(
            index -> mayBeValue(fields.get(index), columns.get(firstColumnIndex + index).type()));
  }

  private boolean mayBeValue(String field, DataType type) {
    if (type.kind().isString() || field.isEmpty() || field.equals(nullString)) {
      return true;
    }
    return type.kind().isNumber()
        ? NUMBER.matcher(field).matches()
        : type.equals(DataType.BOOLEAN) || DIGIT.matchesAnyOf(field);
  }
}
