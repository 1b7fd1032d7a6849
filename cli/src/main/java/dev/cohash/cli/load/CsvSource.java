package dev.cohash.cli.load;

import com.google.common.io.CountingInputStream;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.load.copy.CopyParser;
import dev.cohash.load.copy.FileHeader;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** A CSV file, split by the same parser as the server's COPY. */
final class CsvSource implements RowSource {
  private static final int GZIP_BUFFER_BYTES = 1 << 16;

  private final CountingInputStream input;
  private final BufferedReader reader;
  private final FileHeader.Match match;
  private final String nullString;
  private final LongConsumer positionListener;

  CsvSource(
      Path path, boolean gzipped, Table table, FileOptions options, LongConsumer positionListener)
      throws IOException {
    this.nullString = options.nullString;
    this.positionListener = positionListener;
    input = new CountingInputStream(Files.newInputStream(path));
    try {
      reader =
          CopyParser.openReader(
              gzipped ? new GZIPInputStream(input, GZIP_BUFFER_BYTES) : input, options.encoding);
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
    @Nullable String[] fields = new String[layout.columns().size()];
    CopyParser.parseCsvFile(
        reader,
        match.header(),
        layout,
        nullString,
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

  private static FileHeader.Match findHeader(
      BufferedReader reader, Table table, FileOptions options) throws IOException {
    List<String> columnNames = table.columns().stream().map(Column::name).toList();
    if (options.noHeader) {
      return new FileHeader.Match(new FileHeader(0, ','), columnNames);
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
