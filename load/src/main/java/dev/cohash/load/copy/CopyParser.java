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
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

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
    List<String> columnNames =
        columnIndexes.stream().map(index -> table.columns().get(index).name()).toList();
    RecordBuffer records = new RecordBuffer(table, columnIndexes, chunkConsumer);
    BufferedReader reader = new BufferedReader(new InputStreamReader(input, UTF_8.newDecoder()));
    try {
      reader.mark(1);
      if (reader.read() != BYTE_ORDER_MARK) {
        reader.reset();
      }
      FileHeader header = FileHeader.findHeader(reader, options, columnNames);
      switch (options.format()) {
        case CSV -> new CsvSplitter(options, header, columnNames, records).splitRecords(reader);
        case TEXT -> new TextSplitter(options.nullString(), header, records).splitRecords(reader);
      }
    } catch (UncheckedIOException e) {
      throw explainFailure(table, Objects.requireNonNull(e.getCause()));
    } catch (IOException e) {
      throw explainFailure(table, e);
    }
    return records.finishInput();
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
