package dev.cohash.load.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.CopyOptions;
import dev.cohash.common.vector.Batch;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.time.ZoneId;
import java.util.List;

/** Whole records of the input of COPY FROM. Blocks may be parsed concurrently. */
public final class CopyBlock {
  /**
   * The rows of a block.
   *
   * @param rows all columns of the table; those without a field are NULL
   * @param lineNumbers the line of the input on which each row starts
   */
  public record ParsedRows(Batch rows, long[] lineNumbers) {}

  /** What all blocks of an input share. {@code columnIndexes} has the column of each field. */
  record Layout(Table table, List<Integer> columnIndexes, CopyOptions options, FileHeader header) {}

  private final Layout layout;
  private final BlockCutter.Block block;

  CopyBlock(Layout layout, BlockCutter.Block block) {
    this.layout = layout;
    this.block = block;
  }

  /** Returns the rows, of which there may be none, or fails at the first bad one. */
  public ParsedRows parseRows(ZoneId timeZone, DateOrder dateOrder) {
    FieldConverter converter =
        new FieldConverter(
            layout.table(), layout.columnIndexes(), block.recordCount(), timeZone, dateOrder);
    RecordBuffer records =
        new RecordBuffer(
            layout.table(),
            layout.columnIndexes(),
            true,
            converter::appendRows,
            error -> {
              throw error;
            });
    CopyOptions options = layout.options();
    Reader reader =
        new InputStreamReader(new ByteArrayInputStream(block.bytes()), UTF_8.newDecoder());
    try {
      switch (options.format()) {
        case CSV ->
            new CsvSplitter(
                    options,
                    CsvSplitter.Dialect.POSTGRESQL,
                    layout.header(),
                    records,
                    block.firstLineNumber())
                .splitRecords(reader);
        case TEXT ->
            new TextSplitter(
                    options.nullString(), layout.header(), records, block.firstLineNumber())
                .splitRecords(reader);
      }
    } catch (IOException e) {
      throw CopyParser.createEncodingError(layout.table(), e);
    }
    records.flushChunk();
    return converter.buildRows();
  }
}
