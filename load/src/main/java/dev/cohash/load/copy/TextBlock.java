package dev.cohash.load.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.load.CopyOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.time.ZoneId;
import java.util.List;

/** Records in the text or CSV format. */
final class TextBlock implements CopyBlock {

  /** What all blocks of an input share. {@code columnIndexes} has the column of each field. */
  record Layout(Table table, List<Integer> columnIndexes, CopyOptions options, FileHeader header) {}

  private final Layout layout;
  private final BlockCutter.Block block;

  TextBlock(Layout layout, BlockCutter.Block block) {
    this.layout = layout;
    this.block = block;
  }

  @Override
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
      if (options.format() == CopyOptions.Format.CSV) {
        new CsvSplitter(
                options,
                CsvSplitter.Dialect.POSTGRESQL,
                layout.header(),
                records,
                block.firstLineNumber())
            .splitRecords(reader);
      } else {
        new TextSplitter(options.nullString(), layout.header(), records, block.firstLineNumber())
            .splitRecords(reader);
      }
    } catch (IOException e) {
      throw CopyParser.createEncodingError(layout.table(), e);
    }
    records.flushPage();
    return converter.buildRows();
  }
}
