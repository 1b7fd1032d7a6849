package dev.cohash.load.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.memory.SessionMemory;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the UTF-8 input of COPY FROM, and CSV files. */
public final class CopyParser {
  /** In code points, without quotes and escapes. */
  public static final int MAX_FIELD_CHARS = 1 << 20;

  /** A line with only this text ends the data; psql sends it after data in a script. */
  static final String END_MARKER = "\\.";

  static final char BYTE_ORDER_MARK = '\uFEFF';
  private static final byte[] BYTE_ORDER_MARK_BYTES =
      String.valueOf(BYTE_ORDER_MARK).getBytes(UTF_8);

  /**
   * More than {@link FileHeader} examines and its reader reads ahead, at three bytes a character.
   */
  private static final int HEADER_SEARCH_BYTES = 1 << 18;

  private static final int MAX_BLOCK_VALUE_COUNT = 1 << 18;

  private CopyParser() {}

  /**
   * Passes the records of {@code input} to {@code blockConsumer}, which must have each block parsed
   * on any thread, or throw. Until then they are charged to {@code account}.
   */
  public static void cutInput(
      InputStream input,
      Table table,
      List<Integer> columnIndexes,
      CopyOptions options,
      SessionMemory account,
      Consumer<CopyBlock> blockConsumer)
      throws IOException {
    try (CopyMemory memory = new CopyMemory(account, blockConsumer)) {
      submitBlocks(input, table, columnIndexes, options, memory);
    }
  }

  private static void submitBlocks(
      InputStream input,
      Table table,
      List<Integer> columnIndexes,
      CopyOptions options,
      CopyMemory memory)
      throws IOException {
    int maxRecordCount = Math.ceilDiv(MAX_BLOCK_VALUE_COUNT, table.columns().size());
    if (options.isBinary()) {
      new BinaryCopy(input, table, columnIndexes, memory).cutInput(maxRecordCount);
      return;
    }
    byte[] prefix = input.readNBytes(HEADER_SEARCH_BYTES);
    memory.reserveBytes(prefix.length);
    FileHeader header;
    try {
      header =
          FileHeader.findHeader(
              openReader(new ByteArrayInputStream(prefix), UTF_8),
              options,
              columnIndexes.stream().map(table.columns()::get).toList());
    } catch (CharacterCodingException e) {
      throw createEncodingError(table, e);
    }
    int markLength = BYTE_ORDER_MARK_BYTES.length;
    int start =
        Arrays.equals(Arrays.copyOf(prefix, markLength), BYTE_ORDER_MARK_BYTES) ? markLength : 0;
    BlockCutter cutter =
        new BlockCutter(
            new SequenceInputStream(
                new ByteArrayInputStream(prefix, start, prefix.length - start), input),
            options,
            maxRecordCount,
            memory);
    TextBlock.Layout layout = new TextBlock.Layout(table, columnIndexes, options, header);
    for (BlockCutter.Block block = cutter.readBlock(); block != null; block = cutter.readBlock()) {
      memory.submitBlock(new TextBlock(layout, block), block.bytes().length, block.bytes().length);
    }
  }

  /**
   * Splits a CSV file, which has a field for each column of {@code layout} and no end marker.
   *
   * @param escape precedes a quote, or itself, inside quotes; the quote if the file has no other,
   *     and null if its quotes are text
   * @param errorListener receives the error of each record with another field count, in line order
   *     with the pages; parsing continues if it returns
   */
  public static void parseCsvFile(
      BufferedReader reader,
      FileHeader header,
      Table layout,
      String nullString,
      @Nullable Character escape,
      Consumer<FieldPage> pageConsumer,
      Consumer<SqlException> errorListener)
      throws IOException {
    List<Integer> columnIndexes = IntStream.range(0, layout.columns().size()).boxed().toList();
    RecordBuffer records =
        new RecordBuffer(layout, columnIndexes, false, pageConsumer, errorListener);
    CopyOptions options =
        new CopyOptions(
            CopyOptions.Format.CSV,
            CopyOptions.Header.PRESENT,
            header.delimiter(),
            nullString,
            '"',
            escape == null ? '"' : escape,
            Set.of(),
            Set.of());
    new CsvSplitter(
            options,
            escape == null ? CsvSplitter.Dialect.UNQUOTED : CsvSplitter.Dialect.SPREADSHEET,
            header,
            records,
            1)
        .splitRecords(reader);
    records.flushPage();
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

  public static boolean exceedsFieldLimit(CharSequence value) {
    return value.length() > MAX_FIELD_CHARS
        && Character.codePointCount(value, 0, value.length()) > MAX_FIELD_CHARS;
  }

  static void checkFieldLength(CharSequence value, long lineNumber) {
    if (exceedsFieldLimit(value)) {
      throw createFieldLengthError(lineNumber);
    }
  }

  static SqlException createFieldLengthError(long lineNumber) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "line %d has a field of more than %d characters".formatted(lineNumber, MAX_FIELD_CHARS),
        "Look for a quote that is never closed.");
  }

  static SqlException createEncodingError(Table table, IOException cause) {
    return new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "the data for table \"%s\" is not valid UTF-8".formatted(table.name()),
        "Save the file with the UTF-8 encoding.",
        cause);
  }
}
