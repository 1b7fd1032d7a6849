package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.CountingInputStream;
import com.google.common.primitives.Bytes;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.load.copy.CopyParser;
import dev.cohash.load.copy.FileHeader;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** A CSV file, split by the same parser as the server's COPY. */
final class CsvSource implements RowSource {
  private static final int GZIP_BUFFER_BYTES = 1 << 16;
  private static final byte[] UTF_8_MARK = "\uFEFF".getBytes(UTF_8);

  private final CountingInputStream input;
  private final BufferedReader reader;
  private final FileHeader.Match match;
  private final String nullString;
  private final @Nullable Character escape;
  private final boolean refusesStrayQuotes;
  private final LongConsumer positionListener;

  CsvSource(
      Path path, boolean gzipped, Table table, FileOptions options, LongConsumer positionListener)
      throws IOException {
    this.nullString = options.nullString;
    char quotedEscape = options.hasBackslashEscapes ? '\\' : '"';
    escape = options.quoting == FileOptions.Quoting.NONE ? null : quotedEscape;
    refusesStrayQuotes = options.quoting == null;
    this.positionListener = positionListener;
    input = new CountingInputStream(Files.newInputStream(path));
    try {
      reader = CopyParser.openReader(gzipped ? openGzip(input) : input, options.encoding);
      checkLeadingText(reader, options.encoding);
      match = findHeader(reader, table, options);
    } catch (IOException | RuntimeException e) {
      input.close();
      throw e;
    }
  }

  @Override
  public List<String> getFieldNames() {
    return match.fields();
  }

  @Override
  public NumberStyle getNumberStyle() {
    return match.header().delimiter() == ',' ? NumberStyle.DECIMAL_POINT : NumberStyle.UNKNOWN;
  }

  @Override
  public void readRows(Table layout, RowListener listener, Consumer<SqlException> errorListener)
      throws IOException {
    checkTitleLines(layout);
    StrayQuoteDetector detector =
        new StrayQuoteDetector(layout.columns(), match.header().delimiter(), nullString);
    List<SqlException> deferredErrors = new ArrayList<>();
    splitRecords(
        reader,
        match.header(),
        layout,
        (lineNumber, fields) -> {
          int fieldIndex = refusesStrayQuotes ? detector.findMergedField(fields) : -1;
          if (fieldIndex >= 0 && !detector.isProseDelimiter()) {
            errorListener.accept(createQuoteError(lineNumber, layout.columns().get(fieldIndex)));
            return;
          }
          // A later record may show that the quotes enclose values.
          if (fieldIndex >= 0 && deferredErrors.isEmpty()) {
            deferredErrors.add(createQuoteError(lineNumber, layout.columns().get(fieldIndex)));
          }
          listener.acceptRow(lineNumber, fields);
        },
        errorListener);
    if (!detector.hasStandardQuoting()) {
      deferredErrors.forEach(errorListener);
    }
  }

  private static SqlException createQuoteError(long lineNumber, Column column) {
    return BadRows.createFormatError(
        "line %d: a quote in column \"%s\" encloses further lines, which may be one value or several rows"
            .formatted(lineNumber, column.name()),
        "Pass --quoting none if the file's quotes are text, or --quoting standard if they enclose values.");
  }

  /** Refuses a line above the header that may be a row, as after sorting the file. */
  private void checkTitleLines(Table layout) throws IOException {
    FileHeader header = match.header();
    splitRecords(
        new BufferedReader(new StringReader(String.join("\n", match.titleLines()))),
        new FileHeader(0, header.delimiter(), header.isPadded()),
        layout,
        (lineNumber, fields) -> {
          if (FileHeader.mayBeRow(Arrays.asList(fields), layout.getColumnTypes())) {
            throw BadRows.createFormatError(
                "line %d may be a row, but it is above the header at line %d"
                    .formatted(lineNumber, header.lineCount()),
                "Move the header to the top, or remove the line if it is a title.");
          }
        },
        _ -> {});
  }

  private void splitRecords(
      BufferedReader text,
      FileHeader header,
      Table layout,
      RowListener listener,
      Consumer<SqlException> errorListener)
      throws IOException {
    @Nullable String[] fields = new String[layout.columns().size()];
    CopyParser.parseCsvFile(
        text,
        header,
        layout,
        nullString,
        escape,
        page -> {
          for (int rowIndex = 0; rowIndex < page.lineNumbers().length; rowIndex++) {
            for (int fieldIndex = 0; fieldIndex < fields.length; fieldIndex++) {
              fields[fieldIndex] = page.getField(rowIndex, fieldIndex);
            }
            listener.acceptRow(page.lineNumbers()[rowIndex], fields);
          }
          positionListener.accept(input.getCount());
        },
        error ->
            errorListener.accept(
                BadRows.createFormatError(
                    error.getMessage(),
                    "Quote values that contain the delimiter, and remove notes and totals from below the data.")));
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  /** The JDK's stream would take a damaged header of a later member for the end of the file. */
  private static InputStream openGzip(InputStream input) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(new BufferedInputStream(input, GZIP_BUFFER_BYTES))
        .setDecompressConcatenated(true)
        .get();
  }

  /**
   * Refuses text that starts with what another {@code encoding} makes of the byte order mark of
   * UTF-8. Such an encoding usually accepts the whole file, and changes its non-ASCII characters.
   */
  private static void checkLeadingText(BufferedReader reader, Charset encoding) throws IOException {
    char[] chars = new char[UTF_8_MARK.length];
    reader.mark(chars.length);
    String text = new String(chars, 0, Math.max(0, reader.read(chars)));
    reader.reset();
    if (!encoding.equals(UTF_8)
        && encoding.canEncode()
        && Bytes.indexOf(text.getBytes(encoding), UTF_8_MARK) == 0) {
      throw BadRows.createFormatError(
          "line 1 starts with the byte order mark of UTF-8, but --encoding is " + encoding,
          "Load this file without --encoding.");
    }
  }

  private static FileHeader.Match findHeader(
      BufferedReader reader, Table table, FileOptions options) throws IOException {
    List<String> columnNames = table.columns().stream().map(Column::name).toList();
    if (options.noHeader) {
      Character delimiter = FileHeader.findOtherDelimiter(reader, columnNames.size()).orElse(null);
      if (delimiter != null) {
        throw BadRows.createFormatError(
            "--no-header reads fields between commas, but the first lines have %d fields between \"%s\""
                .formatted(columnNames.size(), delimiter == '\t' ? "\\t" : delimiter),
            "Add a header, which shows the delimiter.");
      }
      return new FileHeader.Match(new FileHeader(0, ','), columnNames, List.of());
    }
    FileHeader.Match match = FileHeader.findBestMatch(reader, columnNames).orElse(null);
    if (match == null) {
      throw BadRows.createFormatError(
          "no line near the top names the columns %s of table \"%s\""
              .formatted(columnNames, table.name()),
          "Add a header between commas, semicolons, tabs or |, or pass --no-header.");
    }
    return match;
  }
}
