package dev.cohash.load.copy;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects the fields of successive records, and passes them on in pages of bounded size. */
final class RecordBuffer {
  /** A page stays in the processor's cache until it is converted. */
  private static final int MAX_PAGE_FIELDS = 1 << 12;

  private static final int MAX_PAGE_CHARS = 1 << 16;

  private final Table table;
  private final List<Integer> columnIndexes;
  private final boolean keepsBlankRows;
  private final Consumer<FieldPage> pageConsumer;
  private final Consumer<SqlException> errorListener;

  private char[] text = new char[256];
  private int[] fieldEnds;
  private long[] lineNumbers = new long[1];
  private int rowCount;
  private int charCount;
  private int fieldCount;
  private int nonEmptyFieldCount;
  private boolean hasExtraData;
  private int recordStart;

  /**
   * A record without any text is skipped if it has the wrong field count. Otherwise it is a row,
   * unless {@code keepsBlankRows} is false and a column is NOT NULL.
   */
  RecordBuffer(
      Table table,
      List<Integer> columnIndexes,
      boolean keepsBlankRows,
      Consumer<FieldPage> pageConsumer,
      Consumer<SqlException> errorListener) {
    this.errorListener = errorListener;
    this.table = table;
    this.columnIndexes = columnIndexes;
    this.keepsBlankRows =
        keepsBlankRows
            || columnIndexes.stream().allMatch(index -> table.columns().get(index).nullable());
    this.pageConsumer = pageConsumer;
    this.fieldEnds = new int[columnIndexes.size()];
  }

  List<String> getColumnNames() {
    return columnIndexes.stream().map(index -> table.columns().get(index).name()).toList();
  }

  int getFieldCount() {
    return fieldCount;
  }

  /** Adds a field to the current record. {@code blank} means that the file has no text for it. */
  void addField(@Nullable String field, boolean blank) {
    char[] characters = field == null ? new char[0] : field.toCharArray();
    addField(characters, 0, characters.length, field == null, blank);
  }

  void addField(char[] buffer, int offset, int length, boolean isNull, boolean blank) {
    if (fieldCount >= columnIndexes.size()) {
      hasExtraData = true;
    } else {
      if (charCount + length > text.length) {
        text = Arrays.copyOf(text, 2 * (charCount + length));
      }
      System.arraycopy(buffer, offset, text, charCount, length);
      charCount += length;
      fieldEnds[rowCount * columnIndexes.size() + fieldCount] = isNull ? ~charCount : charCount;
    }
    nonEmptyFieldCount += blank ? 0 : 1;
    fieldCount++;
  }

  /** Ends the current record. */
  void finishRecord(long lineNumber) {
    boolean skipped =
        nonEmptyFieldCount == 0 && (!keepsBlankRows || fieldCount != columnIndexes.size());
    if (!skipped && fieldCount != columnIndexes.size()) {
      SqlException error = createFieldCountError(lineNumber);
      flushPage();
      errorListener.accept(error);
    } else if (!skipped) {
      lineNumbers[rowCount++] = lineNumber;
      recordStart = charCount;
    }
    charCount = recordStart;
    fieldCount = 0;
    nonEmptyFieldCount = 0;
    hasExtraData = false;
    if (rowCount * columnIndexes.size() >= MAX_PAGE_FIELDS || charCount >= MAX_PAGE_CHARS) {
      flushPage();
    } else if (rowCount == lineNumbers.length) {
      lineNumbers = Arrays.copyOf(lineNumbers, rowCount * 2);
      fieldEnds = Arrays.copyOf(fieldEnds, lineNumbers.length * columnIndexes.size());
    }
  }

  /** Passes on the finished records. */
  void flushPage() {
    if (rowCount == 0) {
      return;
    }
    pageConsumer.accept(
        new FieldPage(columnIndexes.size(), text, fieldEnds, Arrays.copyOf(lineNumbers, rowCount)));
    recordStart = 0;
    rowCount = 0;
    charCount = 0;
  }

  private SqlException createFieldCountError(long lineNumber) {
    String problem =
        hasExtraData
            ? "extra data after the last expected column"
            : "missing data for column \"%s\""
                .formatted(table.columns().get(columnIndexes.get(fieldCount)).name());
    String hint =
        fieldCount == 1
                && new String(text, recordStart, charCount - recordStart)
                    .chars()
                    .anyMatch(character -> FileHeader.COMMON_DELIMITERS.indexOf(character) >= 0)
            ? "The line seems to use another delimiter. Set FORMAT and DELIMITER."
            : "Quote values that contain the delimiter, or list the file's columns after the table name.";
    return new SqlException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "table \"%s\", line %d: %s (%d fields, expected %d)"
            .formatted(table.name(), lineNumber, problem, fieldCount, columnIndexes.size()),
        hint);
  }
}
