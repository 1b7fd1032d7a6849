package dev.cohash.load.copy;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.CopyOptions;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Splits CSV into fields. As in PostgreSQL, a quoted section may start anywhere in a field, and the
 * NULL string is NULL only without quotes. CSV libraries follow RFC 4180, which has neither rule.
 */
final class CsvSplitter {
  /** What a quote means after other text of its field, as in {@code 5" pipe}. */
  enum Dialect {
    /** It starts a quoted section, which must end on the same line so that no rows are merged. */
    POSTGRESQL,
    /** It is text, and only spaces may follow a quoted section. */
    SPREADSHEET,
    /** Every quote is text, also at the start of a field. */
    UNQUOTED
  }

  /**
   * The search for the header reads only the start of a file, and so misses a later closing quote.
   */
  private static final int MAX_HEADER_NAME_CHARS = 4096;

  private final CopyOptions options;
  private final Dialect dialect;
  private final FileHeader header;
  private final RecordBuffer records;
  private final LineBreakChecker lineBreaks = new LineBreakChecker();
  private final boolean[] forceNull;
  private final boolean[] forceNotNull;
  private char[] field = new char[64];
  private int fieldLength;
  private boolean isFieldQuoted;
  private boolean isInQuotes;
  private boolean isQuoteAfterText;

  /** Whether the previous character ended a quoted section. */
  private boolean isAfterQuotes;

  private boolean isAfterEscape;
  private boolean isAfterCarriageReturn;
  private long lineNumber;
  private long recordLineNumber;
  private int fieldCount;

  CsvSplitter(
      CopyOptions options,
      Dialect dialect,
      FileHeader header,
      RecordBuffer records,
      long firstLineNumber) {
    List<String> columnNames = records.getColumnNames();
    this.options = options;
    this.dialect = dialect;
    this.header = header;
    this.records = records;
    lineNumber = firstLineNumber;
    recordLineNumber = firstLineNumber;
    forceNull = new boolean[columnNames.size()];
    forceNotNull = new boolean[columnNames.size()];
    for (int index = 0; index < columnNames.size(); index++) {
      forceNull[index] = options.forceNullColumns().contains(columnNames.get(index));
      forceNotNull[index] = options.forceNotNullColumns().contains(columnNames.get(index));
    }
  }

  void splitRecords(Reader reader) throws IOException {
    char[] buffer = new char[1 << 14];
    char delimiter = header.delimiter();
    char quote = dialect == Dialect.UNQUOTED ? delimiter : options.quote();
    char escape = dialect == Dialect.UNQUOTED ? delimiter : options.escape();
    for (int length; (length = reader.read(buffer)) >= 0; ) {
      int textStart = 0;
      for (int index = 0; index < length; index++) {
        char character = buffer[index];
        if (character == delimiter
            || character == quote
            || character == escape
            || character == '\n'
            || character == '\r') {
          appendText(buffer, textStart, index);
          textStart = index + 1;
          if (!readSyntaxCharacter(character)) {
            appendData(buffer, index, textStart);
          }
          isAfterCarriageReturn = character == '\r';
        }
      }
      appendText(buffer, textStart, length);
    }
    if (isInQuotes) {
      throw createFormatError("a quote is never closed");
    }
    if (!isRecordEmpty()) {
      finishRecord();
    }
    checkLineBreak();
  }

  /**
   * Handles a delimiter, quote, escape or line break, and returns false if it is part of the value.
   */
  private boolean readSyntaxCharacter(char character) {
    if (isAfterEscape) {
      if (character == options.quote() || character == options.escape()) {
        isAfterEscape = false;
        return false;
      }
      appendLoneEscape();
    }
    boolean followsQuotes = isAfterQuotes;
    isAfterQuotes = false;
    if (character == options.quote()) {
      return readQuote(followsQuotes);
    }
    if (character == options.escape() && (isInQuotes || character != header.delimiter())) {
      if (!isInQuotes) {
        checkUnquotedText();
      }
      isAfterEscape = isInQuotes;
      return isInQuotes;
    }
    if (character == header.delimiter()) {
      if (!isInQuotes) {
        finishField();
      }
      return !isInQuotes;
    }
    if (isInQuotes && isQuoteAfterText) {
      throw createFormatError("a quote inside a value is not closed on its line");
    }
    if (dialect == Dialect.SPREADSHEET
        && recordLineNumber == header.lineCount()
        && isInQuotes
        && fieldLength > MAX_HEADER_NAME_CHARS) {
      throw createFormatError("a quote in the header is not closed before the first row");
    }
    boolean startsLine = character == '\r' || !isAfterCarriageReturn;
    lineNumber += startsLine ? 1 : 0;
    if (isInQuotes) {
      return false;
    }
    if (startsLine) {
      finishRecord();
    }
    lineBreaks.recordBreak(character, lineNumber - 1);
    return true;
  }

  private boolean readQuote(boolean followsQuotes) {
    if (isInQuotes || followsQuotes) {
      isAfterQuotes = isInQuotes;
      isInQuotes = !isInQuotes;
      // The second of two quotes is data, unless COPY has another escape.
      return !followsQuotes
          || (dialect == Dialect.POSTGRESQL && options.escape() != options.quote());
    }
    isQuoteAfterText = isFieldQuoted || !isBlank(field, 0, fieldLength);
    if (isQuoteAfterText && dialect == Dialect.SPREADSHEET) {
      checkUnquotedText();
      return false;
    }
    if (header.isPadded()) {
      fieldLength = 0;
    }
    isInQuotes = true;
    isFieldQuoted = true;
    return true;
  }

  private void appendText(char[] buffer, int start, int end) {
    if (start < end) {
      if (isAfterEscape) {
        appendLoneEscape();
      }
      if (isFieldQuoted && !isInQuotes && !isBlank(buffer, start, end)) {
        checkUnquotedText();
      }
      isAfterQuotes = false;
      isAfterCarriageReturn = false;
      if (!header.isPadded() || !isFieldQuoted || isInQuotes) {
        appendData(buffer, start, end);
      }
    }
  }

  /** An escape that precedes neither a quote nor itself is data in PostgreSQL. */
  private void appendLoneEscape() {
    if (dialect == Dialect.SPREADSHEET) {
      throw createEscapeError();
    }
    isAfterEscape = false;
    appendData(new char[] {options.escape()}, 0, 1);
  }

  private void checkUnquotedText() {
    if (isFieldQuoted && dialect == Dialect.SPREADSHEET) {
      throw createFormatError("text follows a closing quote");
    }
  }

  private void appendData(char[] buffer, int start, int end) {
    int newLength = fieldLength + end - start;
    // A code point may take two characters.
    if (newLength > 2 * CopyParser.MAX_FIELD_CHARS) {
      throw CopyParser.createFieldLengthError(recordLineNumber);
    }
    if (newLength > field.length) {
      field = Arrays.copyOf(field, 2 * newLength);
    }
    System.arraycopy(buffer, start, field, fieldLength, end - start);
    fieldLength = newLength;
  }

  private boolean isRecordEmpty() {
    return fieldCount == 0 && fieldLength == 0 && !isFieldQuoted;
  }

  private void finishField() {
    if (fieldLength > CopyParser.MAX_FIELD_CHARS) {
      CopyParser.checkFieldLength(CharBuffer.wrap(field, 0, fieldLength), recordLineNumber);
    }
    if (header.isPadded() && !isFieldQuoted) {
      String text = new String(field, 0, fieldLength).strip();
      fieldLength = text.length();
      text.getChars(0, fieldLength, field, 0);
    }
    if (recordLineNumber > header.lineCount()) {
      boolean nullable =
          fieldCount < forceNull.length
              && (isFieldQuoted ? forceNull[fieldCount] : !forceNotNull[fieldCount]);
      records.addField(
          field,
          0,
          fieldLength,
          nullable && matchesNullString(),
          !isFieldQuoted && isBlank(field, 0, fieldLength));
    }
    fieldCount++;
    fieldLength = 0;
    isFieldQuoted = false;
  }

  private void finishRecord() {
    if (!isRecordEmpty()) {
      checkLineBreak();
    }
    finishField();
    if (recordLineNumber > header.lineCount()) {
      records.finishRecord(recordLineNumber);
    }
    fieldCount = 0;
    recordLineNumber = lineNumber;
  }

  /** COPY splits one block at a time, so its line breaks are checked by {@link BlockCutter}. */
  private void checkLineBreak() {
    if (dialect != Dialect.POSTGRESQL) {
      lineBreaks.checkLastBreak();
    }
  }

  private boolean matchesNullString() {
    String text = options.nullString();
    return fieldLength == text.length()
        && (fieldLength == 0
            || (field[0] == text.charAt(0) && text.equals(new String(field, 0, fieldLength))));
  }

  private static boolean isBlank(char[] buffer, int start, int end) {
    for (int index = start; index < end; index++) {
      if (!Character.isWhitespace(buffer[index])) {
        return false;
      }
    }
    return true;
  }

  /** Writers disagree on other sequences: {@code \n} may be two characters or a line break. */
  private SqlException createEscapeError() {
    return new SqlException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "malformed CSV in the record at line %d: the escape character %s precedes neither a quote nor itself"
            .formatted(recordLineNumber, options.escape()),
        "Inside quotes, write that character twice.");
  }

  private SqlException createFormatError(String problem) {
    return new SqlException(
        SqlState.BAD_COPY_FILE_FORMAT,
        "malformed CSV in the record at line %d: %s".formatted(recordLineNumber, problem),
        "Put quotes around a value that contains a quote, and write the inner one twice."
            + (dialect == Dialect.SPREADSHEET && options.escape() == options.quote()
                ? " If the file has \\\" for it, pass --backslash-escapes. If its quotes are all text, pass --quoting none."
                : ""));
  }
}
