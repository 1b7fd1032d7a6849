package dev.cohash.storage.segment;

import static dev.cohash.storage.segment.PackedLongs.BLOCK_ROW_COUNT;

import com.google.common.primitives.ImmutableIntArray;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.FrameKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes a run: segments of several tables, column by column. Offsets count from the start of the
 * run, so it can be copied anywhere. All numbers are little-endian.
 *
 * <pre>
 * run        = stream* frame(directory)
 * directory  = segmentCount:i32 segment* [from format version 3, for each stream: crc32:i32]
 * segment    = kind:u8 rowCount:i32 firstStreamOffset:i64 streamCount:i16 tailSize:i32
 *              streamEntry* tail
 * tail       = layout [from format version 6, unless it is 0: tombstoneCount:i32]
 *              [for the kind BUCKETED: the first row of each bucket, and rowCount, as i32]
 * streamEntry = endOffset:i64 crc32c:i32 encoding:u8 flags:u8 parentColumn:i16
 * flags      = 1 if the stream has NULLs, plus 2 if it ends with page checksums (from format version 6)
 * </pre>
 *
 * <p>A segment has one stream per column, in a {@link ColumnEncoding}, and then the join index if
 * it is stored and has a parent, and then the key index if it is stored and its layout has one.
 * Format version 1 has no key indexes. {@link TableLayout} describes the layout.
 */
public final class RunWriter {
  /** Supplies the rows of one column. */
  public interface ColumnSource {
    /** Returns a vector that holds rows {@code [start, start + count)} from {@link #getOffset}. */
    Vector readRows(int start, int count);

    default int getOffset(int start) {
      return 0;
    }

    /**
     * Returns how many rows of the block {@code [start, start + count)} may be read at a time, so
     * that long values fit in the heap.
     */
    default int getChunkRowCount(int start, int count) {
      return count;
    }

    /** Returns whether any numeric may exceed 64 bits. */
    default boolean hasWideValues() {
      return false;
    }
  }

  /** Opens a column, {@link TableLayout#PARENT_COLUMN} or {@link TableLayout#KEY_INDEX_COLUMN}. */
  public interface SegmentSource {
    ColumnSource openColumn(int columnIndex);
  }

  private interface ChunkConsumer {
    /**
     * Receives {@code length} rows from {@code offset}, which are at {@code position} of a block.
     */
    void acceptChunk(Vector vector, int offset, int length, int position);
  }

  private record Stream(
      long endOffset, long checksum, ColumnEncoding encoding, int flags, int parentColumn) {}

  private record SegmentEntry(
      SegmentKind kind,
      TableLayout layout,
      int rowCount,
      long offset,
      List<Stream> streams,
      ImmutableIntArray tail) {}

  private final ByteOutput output;
  private final long runStart;
  private final List<SegmentEntry> segments = new ArrayList<>();

  /** Starts a run at the position of {@code output}. */
  public RunWriter(ByteOutput output) {
    this.output = output;
    this.runStart = output.getPosition();
  }

  /** Appends a segment, unless {@code rowCount} is 0. */
  public void writeSegment(
      SegmentKind kind, TableLayout layout, int rowCount, SegmentSource source) {
    writeSegment(kind, layout, rowCount, source, ImmutableIntArray.of());
  }

  /** Writes a run whose only segment is a {@link SegmentKind#PATCH} of {@code columnIndexes}. */
  public static void writePatch(
      ByteOutput output,
      TableLayout layout,
      int rowCount,
      Set<Integer> columnIndexes,
      SegmentSource source) {
    RunWriter run = new RunWriter(output);
    long[] buffer = new long[Math.min(rowCount, BLOCK_ROW_COUNT)];
    List<Stream> streams = new ArrayList<>();
    for (int index = 0; index < layout.types().size(); index++) {
      streams.add(
          columnIndexes.contains(index)
              ? run.writeStream(
                  layout.types().get(index),
                  TableLayout.NONE,
                  rowCount,
                  source.openColumn(index),
                  buffer,
                  true)
              : new Stream(
                  output.getPosition() - run.runStart,
                  0,
                  ColumnEncoding.UNCHANGED,
                  0,
                  TableLayout.NONE));
    }
    run.segments.add(
        new SegmentEntry(SegmentKind.PATCH, layout, rowCount, 0, streams, ImmutableIntArray.of()));
    run.finishRun();
  }

  /**
   * Appends the rows of a replica.
   *
   * @param bucketStarts ends with {@code rowCount}; empty unless the rows are in bucket order
   * @param tombstoneCount see {@link Segment#readTombstoneCount}
   */
  public void writeSortedSegment(
      TableLayout layout,
      int rowCount,
      int[] bucketStarts,
      int tombstoneCount,
      SegmentSource source) {
    ImmutableIntArray.Builder tail = ImmutableIntArray.builder();
    if (tombstoneCount > 0) {
      tail.add(tombstoneCount);
    }
    writeSegment(
        bucketStarts.length == 0 ? SegmentKind.STORED : SegmentKind.BUCKETED,
        layout,
        rowCount,
        source,
        tail.addAll(bucketStarts).build());
  }

  private void writeSegment(
      SegmentKind kind,
      TableLayout layout,
      int rowCount,
      SegmentSource source,
      ImmutableIntArray tail) {
    if (rowCount == 0) {
      return;
    }
    long offset = output.getPosition() - runStart;
    long[] buffer = new long[Math.min(rowCount, BLOCK_ROW_COUNT)];
    List<Stream> streams = new ArrayList<>();
    boolean isStored = kind == SegmentKind.STORED || kind == SegmentKind.BUCKETED;
    boolean hasJoinIndex = isStored && layout.hasParent();
    for (int columnIndex = 0; columnIndex < layout.types().size(); columnIndex++) {
      int parentColumn = hasJoinIndex ? layout.findOmittedKeySource(columnIndex) : TableLayout.NONE;
      DataType type = layout.types().get(columnIndex);
      streams.add(
          writeStream(
              type, parentColumn, rowCount, source.openColumn(columnIndex), buffer, isStored));
    }
    if (hasJoinIndex) {
      ColumnSource parents = source.openColumn(TableLayout.PARENT_COLUMN);
      streams.add(writeStream(DataType.INTEGER, TableLayout.NONE, rowCount, parents, buffer, true));
    }
    if (isStored && layout.hasKeyIndex()) {
      ColumnSource entries = source.openColumn(TableLayout.KEY_INDEX_COLUMN);
      streams.add(writeStream(DataType.BIGINT, TableLayout.NONE, rowCount, entries, buffer, true));
    }
    segments.add(new SegmentEntry(kind, layout, rowCount, offset, streams, tail));
  }

  public boolean isEmpty() {
    return segments.isEmpty();
  }

  @SuppressWarnings("EnumOrdinal") // Both enums document their order as part of the format.
  public void finishRun() {
    output.beginChecksum();
    output.writeInt(segments.size());
    for (SegmentEntry segment : segments) {
      output.writeByte(segment.kind.ordinal()).writeInt(segment.rowCount).writeLong(segment.offset);
      output
          .writeShort(segment.streams.size())
          .writeInt(segment.layout.getEncodedSize() + segment.tail.length() * Integer.BYTES);
      for (Stream stream : segment.streams) {
        output
            .writeLong(stream.endOffset)
            .writeInt((int) stream.checksum)
            .writeByte(stream.encoding.ordinal());
        output.writeByte(stream.flags).writeShort(stream.parentColumn);
      }
      segment.layout.writeLayout(output);
      segment.tail.forEach(output::writeInt);
    }
    for (SegmentEntry segment : segments) {
      segment.streams.forEach(stream -> output.writeInt((int) (stream.checksum >>> Integer.SIZE)));
    }
    output.finishFrame(FrameKind.RUN_DIRECTORY);
  }

  private Stream writeStream(
      DataType type,
      int parentColumn,
      int rowCount,
      ColumnSource source,
      long[] buffer,
      boolean isStored) {
    ColumnEncoding encoding =
        parentColumn == TableLayout.NONE ? chooseEncoding(type, source) : ColumnEncoding.PARENT_KEY;
    if (isStored) {
      output.beginPagedChecksum();
    } else {
      output.beginChecksum();
    }
    PackedLongsWriter values = new PackedLongsWriter(output, runStart);
    if (encoding == ColumnEncoding.TEXT || encoding == ColumnEncoding.DECIMAL_TEXT) {
      writeText(type, rowCount, source, values, buffer);
    } else if (type.kind().isText()) {
      for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
        int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
        values.writeBounds(buffer, readChunks(source, start, count, (_, _, _, _) -> {}), 0, count);
      }
      values.writeHeaders();
    } else {
      for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
        int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
        writeBlock(
            encoding,
            source.readRows(start, count),
            source.getOffset(start),
            count,
            values,
            buffer);
      }
      values.writeHeaders();
    }
    int flags = values.hasNulls() ? Segment.NULLS_FLAG : 0;
    if (isStored && output.getChecksummedByteCount() > Segment.MAX_UNPAGED_STREAM_SIZE) {
      output.writePageChecksums();
      flags |= Segment.PAGE_CHECKSUMS_FLAG;
    }
    return new Stream(
        output.getPosition() - runStart, output.finishChecksum(), encoding, flags, parentColumn);
  }

  private static ColumnEncoding chooseEncoding(DataType type, ColumnSource source) {
    if (type.kind().isText()) {
      return ColumnEncoding.TEXT;
    }
    if (type.kind().isFloatingPoint()) {
      return ColumnEncoding.DOUBLES;
    }
    return type.hasLongEncoding() && !source.hasWideValues()
        ? ColumnEncoding.LONGS
        : ColumnEncoding.DECIMAL_TEXT;
  }

  private static void writeBlock(
      ColumnEncoding encoding,
      Vector vector,
      int offset,
      int count,
      PackedLongsWriter values,
      long[] buffer) {
    if (vector instanceof DoubleVector doubles) {
      int coding =
          DoubleCoding.encodeBlock(doubles.values(), vector.nulls(), offset, count, buffer);
      values.writeDoubles(buffer, sliceNulls(vector, offset, count), count, coding);
    } else if (encoding == ColumnEncoding.PARENT_KEY) {
      values.writeBounds(((LongVector) vector).values(), vector.nulls(), offset, count);
    } else {
      values.writeBlock(((LongVector) vector).values(), vector.nulls(), offset, count);
    }
  }

  private void writeText(
      DataType type, int rowCount, ColumnSource source, PackedLongsWriter codes, long[] buffer) {
    TextWriter text = new TextWriter(output, runStart, rowCount);
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
      boolean[] nulls =
          readChunks(
              source,
              start,
              count,
              (vector, offset, length, position) -> {
                if (vector instanceof TextVector strings) {
                  text.encodeRows(strings, offset, length, buffer, position);
                } else {
                  text.encodeRows(
                      formatDecimals(type, vector, offset, length), 0, length, buffer, position);
                }
              });
      codes.writeBlock(buffer, nulls, 0, count);
    }
    text.finishText(codes);
  }

  /** Passes the rows of a block to {@code consumer}, and returns their NULL flags. */
  private static boolean @Nullable [] readChunks(
      ColumnSource source, int start, int count, ChunkConsumer consumer) {
    boolean[] nulls = null;
    int maxLength = source.getChunkRowCount(start, count);
    for (int position = 0; position < count; position += maxLength) {
      int length = Math.min(maxLength, count - position);
      Vector vector = source.readRows(start + position, length);
      int offset = source.getOffset(start + position);
      consumer.acceptChunk(vector, offset, length, position);
      boolean[] chunkNulls = vector.nulls();
      if (chunkNulls != null) {
        nulls = nulls == null ? new boolean[count] : nulls;
        System.arraycopy(chunkNulls, offset, nulls, position, length);
      }
    }
    return nulls;
  }

  private static TextVector formatDecimals(DataType type, Vector decimals, int offset, int count) {
    VectorBuilder builder = new VectorBuilder(DataType.TEXT);
    for (int index = 0; index < count; index++) {
      builder.appendValue(Objects.toString(decimals.getValue(type, offset + index), null));
    }
    return (TextVector) builder.build();
  }

  private static boolean @Nullable [] sliceNulls(Vector vector, int offset, int count) {
    boolean[] nulls = vector.nulls();
    return nulls == null || offset == 0 ? nulls : Arrays.copyOfRange(nulls, offset, offset + count);
  }
}
