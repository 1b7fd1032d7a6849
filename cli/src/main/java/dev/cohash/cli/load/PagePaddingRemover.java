package dev.cohash.cli.load;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.CountingOutputStream;
import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.reader.decode.ChunkPages;
import dev.hardwood.internal.reader.decode.DataPage;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.PageType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.FileSchema;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * fastparquet appends zero bytes to each data page. Hardwood 1.1.0 rejects them after PLAIN values,
 * and has no option for that, so it reads a temporary file instead: the original bytes, then the
 * affected column chunks, uncompressed and without padding, then a footer that refers to those.
 */
final class PagePaddingRemover {
  private static final byte[] MAGIC_NUMBER = "PAR1".getBytes(US_ASCII);
  private static final int INT96_BYTES = 12;

  private final InputFile input;
  private final HardwoodContextImpl context;
  private final CountingOutputStream output;

  private PagePaddingRemover(
      InputFile input, HardwoodContext context, CountingOutputStream output) {
    this.input = input;
    this.context = HardwoodContextImpl.of(context);
    this.output = output;
  }

  /** Opens any Parquet file. Only the columns whose name {@code isRead} accepts may be read. */
  static ParquetFileReader openReader(Path path, HardwoodContext context, Predicate<String> isRead)
      throws IOException {
    InputFile input = InputFile.of(path);
    ParquetFileReader original = ParquetFileReader.open(input, context);
    if (!String.valueOf(original.getFileMetaData().createdBy()).startsWith("fastparquet")) {
      return original;
    }
    try (original) {
      Path copy = Files.createTempFile("cohash-load-", ".parquet");
      try {
        copy.toFile().deleteOnExit();
        try (CountingOutputStream output =
            new CountingOutputStream(new BufferedOutputStream(Files.newOutputStream(copy)))) {
          Files.copy(path, output);
          new PagePaddingRemover(input, context, output)
              .appendRowGroups(original.getFileMetaData(), original.getFileSchema(), isRead);
        }
        return ParquetFileReader.open(InputFile.of(copy), context);
      } finally {
        Files.delete(copy); // The reader keeps it open.
      }
    }
  }

  private void appendRowGroups(FileMetaData metadata, FileSchema schema, Predicate<String> isRead)
      throws IOException {
    List<RowGroup> groups = new ArrayList<>();
    for (RowGroup group : metadata.rowGroups()) {
      List<ColumnChunk> chunks = new ArrayList<>();
      for (ColumnChunk chunk : group.columns()) {
        ColumnSchema column = schema.getColumn(chunks.size());
        boolean isFlat =
            column.fieldPath().elements().size() == 1 && column.maxRepetitionLevel() == 0;
        chunks.add(isFlat && isRead.test(column.name()) ? appendChunk(column, chunk) : chunk);
      }
      groups.add(new RowGroup(chunks, group.totalByteSize(), group.numRows()));
    }
    ThriftCompactWriter writer = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        writer,
        new FileMetaData(
            metadata.version(),
            metadata.schema(),
            metadata.numRows(),
            groups,
            Map.of(),
            metadata.createdBy(),
            List.of()));
    byte[] footer = writer.toByteArray();
    output.write(footer);
    output.write(
        ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN).putInt(footer.length).array());
    output.write(MAGIC_NUMBER);
  }

  /** Returns the copy of {@code chunk}, or itself unless it has only PLAIN pages of version 1. */
  private ColumnChunk appendChunk(ColumnSchema column, ColumnChunk chunk) throws IOException {
    if (!chunk.filePath().isEmpty()) {
      return chunk; // Its pages are in another file, which the reader reports.
    }
    List<DataPage> pages =
        ChunkPages.of(input, column, chunk, context).stream()
            .map(ChunkPages.Page::dataPage)
            .toList();
    if (!pages.stream()
        .allMatch(
            page ->
                page.header().type() == PageType.DATA_PAGE && page.encoding() == Encoding.PLAIN)) {
      return chunk;
    }
    ColumnMetaData metadata = chunk.metaData();
    long startOffset = output.getCount();
    for (DataPage page : pages) {
      appendPage(column, metadata.codec(), page);
    }
    long byteCount = output.getCount() - startOffset;
    return new ColumnChunk(
        new ColumnMetaData(
            metadata.type(),
            metadata.encodings(),
            metadata.pathInSchema(),
            CompressionCodec.UNCOMPRESSED,
            metadata.numValues(),
            byteCount,
            byteCount,
            Map.of(),
            startOffset,
            null,
            null,
            null,
            null,
            null,
            List.of(),
            null),
        null,
        null,
        null,
        null,
        null);
  }

  private void appendPage(ColumnSchema column, CompressionCodec codec, DataPage page)
      throws IOException {
    int paddedSize = page.header().uncompressedPageSize();
    byte[] body =
        context.decode(
            buffers ->
                context
                    .decompressorFactory()
                    .getDecompressor(codec)
                    .decompress(page.body(), paddedSize, new byte[paddedSize], buffers));
    int size = findEndOfValues(column, page.numValues(), body);
    if (size > paddedSize
        || IntStream.range(size, paddedSize).anyMatch(index -> body[index] != 0)) {
      throw new IOException(
          "a page of column \"%s\" has %d bytes, but its values end at %d"
              .formatted(column.name(), paddedSize, size));
    }
    CRC32 checksum = new CRC32();
    checksum.update(body, 0, size);
    ThriftCompactWriter header = new ThriftCompactWriter();
    PageHeaderWriter.writeDataPageV1(
        header, page.numValues(), size, size, (int) checksum.getValue(), Encoding.PLAIN);
    output.write(header.toByteArray());
    output.write(body, 0, size);
  }

  /** A page has the definition levels of a nullable column, then the values that are not NULL. */
  private static int findEndOfValues(ColumnSchema column, int rowCount, byte[] body) {
    ByteBuffer buffer = ByteBuffer.wrap(body).order(LITTLE_ENDIAN);
    int valueCount = rowCount;
    if (column.maxDefinitionLevel() > 0) {
      int levelByteCount = buffer.getInt();
      valueCount =
          RleBitPackingHybridDecoder.counted(
              new RleBitPackingHybridDecoder(body, Integer.BYTES, levelByteCount, 1)
                  .readLevelsCounting(new int[rowCount], rowCount, 1));
      buffer.position(Integer.BYTES + levelByteCount);
    }
    long valueByteCount =
        switch (column.type()) {
          case BOOLEAN -> Math.ceilDiv(valueCount, Byte.SIZE);
          case INT32, FLOAT -> (long) valueCount * Integer.BYTES;
          case INT64, DOUBLE -> (long) valueCount * Long.BYTES;
          case INT96 -> (long) valueCount * INT96_BYTES;
          case FIXED_LEN_BYTE_ARRAY -> (long) valueCount * column.typeLength();
          case BYTE_ARRAY -> measureByteArrays(buffer.slice().order(LITTLE_ENDIAN), valueCount);
        };
    return Math.toIntExact(buffer.position() + valueByteCount);
  }

  private static int measureByteArrays(ByteBuffer values, int valueCount) {
    for (int index = 0; index < valueCount; index++) {
      int length = values.getInt();
      values.position(values.position() + length);
    }
    return values.position();
  }
}
