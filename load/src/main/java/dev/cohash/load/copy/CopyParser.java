package dev.cohash.load.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.CopyOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Splits the UTF-8 input of COPY FROM into chunks of fields. */
public final class CopyParser {
  static final int MAX_FIELD_CHARS = 1 << 20;

  /** A line with only this text ends the data; psql sends it after data in a script. */
  static final String END_MARKER = "\\.";

  private static final char BYTE_ORDER_MARK = '\uFEFF';

  private CopyParser() {}

  /** Passes the records of {@code input} to {@code chunkConsumer}, and returns their count. */
  public static long parseInput(
      InputStream input,
      Table table,
      List<Integer> columnIndexes,
      CopyOptions options,
      Consumer<FieldChunk> chunkConsumer)
      throws IOException {
    RecordBuffer records =
        new RecordBuffer(
            table,
            columnIndexes,
            chunkConsumer,
            error -> {
              throw error;
            });
    try {
      BufferedReader reader = openReader(input, UTF_8);
      FileHeader header = FileHeader.findHeader(reader, options, records.getColumnNames());
      switch (options.format()) {
        case CSV -> new CsvSplitter(options, header, records, true).splitRecords(reader);
        case TEXT -> new TextSplitter(options.nullString(), header, records).splitRecords(reader);
      }
    } catch (UncheckedIOException e) {
      throw explainFailure(table, Objects.requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw explainFailure(table, e);
    }
    return records.finishInput();
  }

  /**
   * Splits a CSV file, which has a field for each column of {@code layout} and no end marker.
   *
   * @param errorListener receives the error of each record with another field count, in line order
   *     with the chunks; parsing continues if it returns
   */
  public static void parseCsvFile(
      BufferedReader reader,
      FileHeader header,
      Table layout,
      String nullString,
      Consumer<FieldChunk> chunkConsumer,
      Consumer<SqlException> errorListener) {
    List<Integer> columnIndexes = IntStream.range(0, layout.columns().size()).boxed().toList();
    RecordBuffer records = new RecordBuffer(layout, columnIndexes, chunkConsumer, errorListener);
    CopyOptions options =
        new CopyOptions(
            CopyOptions.Format.CSV,
            CopyOptions.Header.PRESENT,
            header.delimiter(),
            nullString,
            '"',
            '"',
            Set.of(),
            Set.of());
    new CsvSplitter(options, header, records, false).splitRecords(reader);
    records.finishInput();
  }

  /** Returns a reader that skips a byte order mark, and fails on malformed input. */
  public static BufferedReader openReader(InputStream input, Charset charset) throws IOException {
    BufferedReader reader = new BufferedReader(new InputStreamReader(input, charset.newDecoder()));
    reader.mark(1);
    if (reader.read() != BYTE_ORDER_MARK) {
      reader.reset();
    }
    return reader;
  }

  static SqlException createFieldLengthError(long lineNumber) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "line %d has a field of more than %d characters".formatted(lineNumber, MAX_FIELD_CHARS),
        "Look for a quote that is never closed.");
  }

  private static IOException explainFailure(Table table, IOException failure) {
    if (failure instanceof CharacterCodingException) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "the data for table \"%s\" is not valid UTF-8".formatted(table.name()),
          "Save the file with the UTF-8 encoding.",
          failure);
    }
    return failure;
  }
}
