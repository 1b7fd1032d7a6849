package dev.cohash.load.copy;

import de.siegmar.fastcsv.reader.CsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.RecordType;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.CopyOptions;
import java.io.Reader;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits CSV into fields. As in PostgreSQL, the NULL string is NULL only without quotes. */
final class CsvSplitter extends CsvCallbackHandler<Boolean> {
  /** FastCSV counts lines from the start of the block. */
  private static final Pattern RELATIVE_LINE =
      Pattern.compile(" \\(record starting at line \\d+\\)");

  private final CopyOptions options;
  private final FileHeader header;
  private final RecordBuffer records;
  private final long firstLineNumber;
  private final boolean[] forceNull;
  private final boolean[] forceNotNull;
  private long lineNumber;

  CsvSplitter(CopyOptions options, FileHeader header, RecordBuffer records, long firstLineNumber) {
    List<String> columnNames = records.getColumnNames();
    this.firstLineNumber = firstLineNumber;
    this.options = options;
    this.header = header;
    this.records = records;
    this.forceNull = new boolean[columnNames.size()];
    this.forceNotNull = new boolean[columnNames.size()];
    for (int index = 0; index < columnNames.size(); index++) {
      forceNull[index] = options.forceNullColumns().contains(columnNames.get(index));
      forceNotNull[index] = options.forceNotNullColumns().contains(columnNames.get(index));
    }
  }

  void splitRecords(Reader reader) {
    CsvReader<Boolean> csv =
        CsvReader.builder()
            .fieldSeparator(header.delimiter())
            .quoteCharacter(options.quote())
            .skipEmptyLines(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .allowUnclosedQuote(false)
            .maxBufferSize(CopyParser.MAX_FIELD_CHARS)
            .build(this, reader);
    try {
      var _ = csv.iterator().hasNext(); // Runs to the end of the input.
    } catch (CsvParseException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      if (cause instanceof RuntimeException failure && !(cause instanceof CsvParseException)) {
        throw failure;
      }
      // FastCSV distinguishes its failures only by message.
      if (String.valueOf(cause.getMessage()).contains("maximum buffer size")) {
        throw CopyParser.createFieldLengthError(lineNumber);
      }
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "malformed CSV in the record at line %d: %s"
              .formatted(
                  lineNumber,
                  RELATIVE_LINE.matcher(String.valueOf(cause.getMessage())).replaceAll("")),
          null,
          e);
    }
  }

  @Override
  protected void beginRecord(long startingLineNumber) {
    lineNumber = firstLineNumber - 1 + startingLineNumber;
  }

  @Override
  protected void addField(char[] buffer, int offset, int length, boolean quoted) {
    if (lineNumber <= header.lineCount()) {
      return;
    }
    int fieldIndex = records.getFieldCount();
    boolean nullable =
        fieldIndex < forceNull.length
            && (quoted ? forceNull[fieldIndex] : !forceNotNull[fieldIndex]);
    boolean isNull = nullable && matchesText(buffer, offset, length, options.nullString());
    boolean isBlank =
        !quoted
            && (length == 0
                || (Character.isWhitespace(buffer[offset])
                    && new String(buffer, offset, length).isBlank()));
    records.addField(buffer, offset, length, isNull, isBlank);
  }

  private static boolean matchesText(char[] buffer, int offset, int length, String text) {
    return length == text.length()
        && (length == 0
            || (buffer[offset] == text.charAt(0)
                && text.equals(new String(buffer, offset, length))));
  }

  @Override
  protected void setEmpty() {
    addField(new char[0], 0, 0, false);
  }

  @Override
  protected void setComment(char[] buffer, int offset, int length) {
    throw new IllegalStateException("comments are disabled");
  }

  /** Returns null, which makes the reader continue, for every record. */
  @Override
  protected @Nullable Boolean buildRecord() {
    if (lineNumber > header.lineCount()) {
      records.finishRecord(lineNumber);
    }
    return null;
  }

  @Override
  protected RecordType getRecordType() {
    return RecordType.DATA;
  }

  @Override
  protected int getFieldCount() {
    return records.getFieldCount();
  }
}
