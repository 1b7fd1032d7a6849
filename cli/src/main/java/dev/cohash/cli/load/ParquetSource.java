package dev.cohash.cli.load;

import com.google.common.base.Throwables;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Parquet file. Ignored columns are not read, so they may have any type. */
final class ParquetSource implements RowSource {
  private static final int DECODER_THREAD_COUNT = 2;

  /** Hardwood announces its decoder at level INFO. The field keeps the logger's level alive. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  /** Warns of malformed optional metadata that it skips, as in each column chunk of fastparquet. */
  private static final Logger METADATA_LOG =
      Logger.getLogger("dev.hardwood.internal.thrift.ThriftCompactReader");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
    METADATA_LOG.setLevel(Level.SEVERE);
  }

  private final long byteCount;
  private final LongConsumer positionListener;
  private final HardwoodContext context =
      HadoopLz4Decompressor.installDecompressor(HardwoodContext.create(DECODER_THREAD_COUNT));
  private final ParquetFileReader file;
  private final WriterSchemas schemas;
  private final List<String> storedFieldNames;

  /** The last field, if the table has a column of its name. */
  private final WriterSchemas.@Nullable RangeIndex rangeIndex;

  /** Of the stored fields, from the start of {@link #readRows}. */
  private List<ParquetColumn> columns = List.of();

  ParquetSource(Path path, Table table, FileOptions options, LongConsumer positionListener)
      throws IOException {
    this.byteCount = Files.size(path);
    this.positionListener = positionListener;
    try {
      file = PagePaddingRemover.openReader(path, context, name -> !options.isIgnored(name));
    } catch (IOException | RuntimeException e) {
      context.close();
      throw createReadError(e);
    }
    try {
      schemas = new WriterSchemas(file.getFileMetaData().keyValueMetadata());
    } catch (RuntimeException e) {
      close();
      throw createReadError(e);
    }
    storedFieldNames =
        file.getFileSchema().getRootNode().children().stream()
            .map(SchemaNode::name)
            .filter(name -> !options.isIgnored(name))
            .toList();
    rangeIndex =
        schemas
            .findRangeIndex(file.getFileMetaData().numRows())
            .filter(
                index ->
                    !options.isIgnored(index.name()) && !storedFieldNames.contains(index.name()))
            .filter(index -> TargetCatalog.findColumn(table.columns(), index.name()).isPresent())
            .orElse(null);
  }

  @Override
  public List<String> getFieldNames() {
    return rangeIndex == null
        ? storedFieldNames
        : Stream.concat(storedFieldNames.stream(), Stream.of(rangeIndex.name())).toList();
  }

  @Override
  public NumberStyle getNumberStyle() {
    return NumberStyle.TYPED;
  }

  @Override
  public boolean isTextField(int fieldIndex) {
    return fieldIndex < columns.size() && columns.get(fieldIndex).isText();
  }

  @Override
  public void readRows(Table layout, RowListener listener, Consumer<SqlException> errorListener)
      throws IOException {
    columns =
        IntStream.range(0, storedFieldNames.size())
            .mapToObj(
                index ->
                    new ParquetColumn(
                        getFlatColumn(storedFieldNames.get(index)),
                        layout.columns().get(index).type(),
                        file.getFileMetaData(),
                        schemas))
            .toList();
    @Nullable String[] fields = new String[layout.columns().size()];
    long rowCount = file.getFileMetaData().numRows();
    long rowNumber = 0;
    // A reader buffers many rows whatever their size, so each gets one row group.
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      if (group.numRows() == 0) {
        continue;
      }
      try (RowReader rows = openRows(rowNumber, group.numRows())) {
        while (readRow(rows, fields)) {
          if (rangeIndex != null) {
            fields[columns.size()] =
                Long.toString(rangeIndex.start() + rowNumber * rangeIndex.step());
          }
          listener.acceptRow(++rowNumber, fields);
        }
      }
      positionListener.accept((long) ((double) rowNumber / rowCount * byteCount));
    }
    if (rowNumber != rowCount) {
      throw BadRows.createFormatError(
          "the file declares %d rows, but %d were read".formatted(rowCount, rowNumber), null);
    }
  }

  @Override
  public void close() throws IOException {
    try (context) {
      file.close();
    }
  }

  private ColumnSchema getFlatColumn(String name) {
    SchemaNode field =
        file.getFileSchema().getRootNode().children().stream()
            .filter(child -> child.name().equals(name))
            .findFirst()
            .orElseThrow();
    if (field instanceof SchemaNode.PrimitiveNode node) {
      ColumnSchema column = file.getFileSchema().getColumn(node.columnIndex());
      if (column.maxRepetitionLevel() == 0) {
        return column;
      }
    }
    throw ParquetColumn.createTypeError(name, "a list, map or struct");
  }

  private RowReader openRows(long firstRowIndex, long rowCount) {
    try {
      return file.buildRowReader()
          .projection(ColumnProjection.columns(storedFieldNames.toArray(String[]::new)))
          .skip(firstRowIndex)
          .head(rowCount)
          .build();
    } catch (IOException | RuntimeException e) {
      throw createReadError(e);
    }
  }

  /** Fills {@code fields}; returns false at the end of the file. */
  private boolean readRow(RowReader rows, @Nullable String[] fields) {
    try {
      if (!rows.hasNext()) {
        return false;
      }
      rows.next();
      for (int index = 0; index < columns.size(); index++) {
        fields[index] = rows.isNull(index) ? null : columns.get(index).formatValue(rows, index);
      }
      return true;
    } catch (SqlException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw createReadError(e);
    }
  }

  private static SqlException createReadError(Exception cause) {
    return BadRows.createFormatError(
        "the Parquet data is unreadable: " + Throwables.getRootCause(cause), null);
  }
}
