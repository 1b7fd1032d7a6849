package dev.cohash.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static dev.cohash.storage.file.Bytes.BYTE;
import static dev.cohash.storage.file.Bytes.INT;
import static dev.cohash.storage.file.Bytes.LONG;
import static dev.cohash.storage.file.Bytes.SHORT;
import static java.util.Objects.checkIndex;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.PageChecksums;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of one table in a {@link Run}. Patches may replace some of its columns. Only the
 * columns in use take heap. Thread-safe: threads that race to open a column build equal immutable
 * objects.
 */
public final class Segment {
  static final int NULLS_FLAG = 1;
  static final int PAGE_CHECKSUMS_FLAG = 2;

  /** A stream of up to this size has no page checksums, and is verified whole. */
  static final long MAX_UNPAGED_STREAM_SIZE = 2L * PageChecksums.PAGE_SIZE;

  private static final int ROW_COUNT_OFFSET = 1;
  private static final int FIRST_STREAM_OFFSET = 5;
  private static final int STREAM_COUNT_OFFSET = 13;
  private static final int TAIL_SIZE_OFFSET = 15;
  private static final int STREAM_ENTRIES_OFFSET = 19;

  private static final int STREAM_ENTRY_SIZE = 16;
  private static final int CHECKSUM_OFFSET = 8;
  private static final int ENCODING_OFFSET = 12;
  private static final int FLAGS_OFFSET = 13;
  private static final int PARENT_COLUMN_OFFSET = 14;

  private static final List<SegmentKind> KINDS = List.of(SegmentKind.values());
  private static final List<ColumnEncoding> ENCODINGS = List.of(ColumnEncoding.values());

  private final Run run;
  private final MemorySegment memory;
  private final long offset;
  private final int firstStreamNumber;
  private final int columnCount;
  private final boolean omitsParentKey;
  private final @Nullable StoredColumn[] streams;

  /** By column index, the patch that replaces the column. It may be one that was added later. */
  private final @Nullable Segment[] patches;

  /** The first patch that has the most columns, if it has more than this segment. */
  private final @Nullable Segment widestPatch;

  Segment(Run run, long offset, int firstStreamNumber) {
    this.run = run;
    this.memory = run.getMemory();
    this.offset = offset;
    this.firstStreamNumber = firstStreamNumber;
    this.streams = new StoredColumn[memory.get(SHORT, offset + STREAM_COUNT_OFFSET)];
    this.columnCount = memory.get(SHORT, getLayoutOffset() + TableLayout.COLUMN_COUNT_OFFSET);
    this.omitsParentKey =
        IntStream.range(0, columnCount)
            .anyMatch(index -> findOmittedKeySource(index) != TableLayout.NONE);
    this.patches = new Segment[0];
    this.widestPatch = null;
  }

  private Segment(Segment base, Segment patch) {
    run = base.run;
    memory = base.memory;
    offset = base.offset;
    firstStreamNumber = base.firstStreamNumber;
    streams = base.streams;
    columnCount = base.columnCount;
    omitsParentKey = base.omitsParentKey;
    widestPatch = patch.columnCount > base.getColumnCount() ? patch : base.widestPatch;
    patches = Arrays.copyOf(base.patches, Math.max(base.patches.length, patch.columnCount));
    patch.listStoredColumns().forEach(index -> patches[index] = patch);
  }

  /** Returns this segment with the columns of {@code patch}, a {@link SegmentKind#PATCH} of it. */
  public Segment applyPatch(Segment patch) {
    checkArgument(
        patch.getRowCount() == getRowCount(),
        "a patch of %s rows cannot apply to a segment of %s",
        patch.getRowCount(),
        getRowCount());
    return new Segment(this, patch);
  }

  /** Returns the columns that a patch replaces. */
  public List<Integer> listStoredColumns() {
    return IntStream.range(0, columnCount)
        .filter(index -> getEncoding(index) != ColumnEncoding.UNCHANGED)
        .boxed()
        .toList();
  }

  /** Returns the size of the streams that this segment has in its own run. */
  public long getByteCount() {
    return streams.length == 0
        ? 0
        : memory.get(LONG, getEntryOffset(streams.length - 1))
            - memory.get(LONG, offset + FIRST_STREAM_OFFSET);
  }

  /** Returns the size of the stream from which a column is read, or 0 if there is none. */
  public long getColumnByteCount(int columnIndex) {
    Segment source = getSource(columnIndex);
    return columnIndex < source.columnCount ? source.getStream(columnIndex).byteSize() : 0;
  }

  private Segment getSource(int columnIndex) {
    Segment patch = columnIndex >= 0 && columnIndex < patches.length ? patches[columnIndex] : null;
    return patch == null ? this : patch;
  }

  public SegmentKind getKind() {
    return KINDS.get(memory.get(BYTE, offset));
  }

  public boolean isBucketed() {
    return getKind() == SegmentKind.BUCKETED;
  }

  /** Returns the index of a bucket's first row, or the row count for the bucket count. */
  public int getBucketStart(int bucketIndex) {
    checkState(isBucketed(), "the segment is not in bucket order");
    checkIndex(bucketIndex, Buckets.COUNT + 1);
    return memory.get(INT, getDirectoryEnd() - (Buckets.COUNT + 1L - bucketIndex) * Integer.BYTES);
  }

  /** Returns each {@link #getBucketStart}, or nothing if the segment has no buckets. */
  public int[] listBucketStarts() {
    return IntStream.range(0, isBucketed() ? Buckets.COUNT + 1 : 0)
        .map(this::getBucketStart)
        .toArray();
  }

  /** Returns how many rows were already deleted when the segment was written. */
  public int readTombstoneCount() {
    long countOffset = getLayoutOffset() + readOwnLayout().getEncodedSize();
    long bucketByteCount = isBucketed() ? (Buckets.COUNT + 1L) * Integer.BYTES : 0;
    return countOffset + bucketByteCount < getDirectoryEnd() ? memory.get(INT, countOffset) : 0;
  }

  /** Returns the size of this segment's own streams that patches have replaced. */
  public long measureReplacedBytes() {
    return IntStream.range(0, Math.min(columnCount, patches.length))
        .filter(index -> patches[index] != null)
        .mapToLong(index -> getStream(index).byteSize())
        .sum();
  }

  public int getRowCount() {
    return memory.get(INT, offset + ROW_COUNT_OFFSET);
  }

  public int getTableId() {
    return memory.get(INT, getLayoutOffset());
  }

  public int getParentTableId() {
    return memory.get(INT, getLayoutOffset() + TableLayout.PARENT_TABLE_ID_OFFSET);
  }

  public int getSortColumn() {
    return memory.get(SHORT, getLayoutOffset() + TableLayout.SORT_COLUMN_OFFSET);
  }

  public int getColumnCount() {
    return widestPatch == null ? columnCount : widestPatch.columnCount;
  }

  /** See {@link TableLayout#erasedColumns}. */
  public boolean isErased(int columnIndex) {
    return hasColumnFlag(columnIndex, TableLayout.ERASED_FLAG);
  }

  /**
   * Returns whether format version 4 may have computed the buckets from the NULLs of an erased one
   * of {@code hashColumns}, which puts any number of unrelated rows in one bucket.
   */
  public boolean hasCollapsedBuckets(List<Integer> hashColumns) {
    return isBucketed()
        && hashColumns.stream()
            .anyMatch(index -> isErased(index) && !hasColumnFlag(index, TableLayout.UNHASHED_FLAG));
  }

  private boolean hasColumnFlag(int columnIndex, int flag) {
    if (widestPatch != null && columnIndex >= columnCount) {
      return widestPatch.hasColumnFlag(columnIndex, flag);
    }
    long kindOffset =
        getLayoutOffset()
            + TableLayout.COLUMNS_OFFSET
            + (long) columnIndex * TableLayout.COLUMN_SIZE;
    return columnIndex >= 0
        && columnIndex < columnCount
        && (memory.get(BYTE, kindOffset) & flag) != 0;
  }

  public TableLayout readLayout() {
    return widestPatch == null
        ? readOwnLayout()
        : readOwnLayout().addColumns(widestPatch.readLayout());
  }

  private TableLayout readOwnLayout() {
    return TableLayout.readLayout(
        Bytes.wrapMemory(memory.asSlice(getLayoutOffset(), getDirectoryEnd() - getLayoutOffset())));
  }

  /** Returns the parent's column from which a column is read, or {@link TableLayout#NONE}. */
  public int findOmittedKeySource(int columnIndex) {
    return columnIndex >= 0 && columnIndex < columnCount
        ? memory.get(SHORT, getEntryOffset(columnIndex) + PARENT_COLUMN_OFFSET)
        : TableLayout.NONE;
  }

  public boolean omitsParentKey() {
    return omitsParentKey;
  }

  public boolean hasWideValues(int columnIndex) {
    Segment source = getSource(columnIndex);
    return columnIndex >= 0
        && columnIndex < source.columnCount
        && source.getEncoding(columnIndex) == ColumnEncoding.DECIMAL_TEXT;
  }

  /**
   * Returns a column, or the join index for {@link TableLayout#PARENT_COLUMN}. Returns null for a
   * column that was added after this segment was written.
   */
  public @Nullable StoredColumn findColumn(int columnIndex) {
    Segment source = getSource(columnIndex);
    if (columnIndex >= source.columnCount) {
      return null;
    }
    return source.getColumn(columnIndex == TableLayout.PARENT_COLUMN ? columnCount : columnIndex);
  }

  /** Returns the verified entries of the key index, if the segment has one. */
  public @Nullable PackedLongs findKeyIndex() {
    int streamIndex = getParentTableId() == TableLayout.NONE ? columnCount : columnCount + 1;
    return streamIndex < streams.length ? getColumn(streamIndex).values() : null;
  }

  private StoredColumn getColumn(int streamIndex) {
    StoredColumn column = streams[streamIndex];
    if (column == null) {
      column = openStream(streamIndex);
      streams[streamIndex] = column;
    }
    return column;
  }

  /**
   * Estimates the size of a copy of the rows whose bits are set in {@code rows}, from bit {@code
   * start}. In each stream, they count with their own size, and at least with the mean size.
   */
  public long estimateCopyBytes(Bitmap rows, int start) {
    int end = start + getRowCount();
    int count = rows.countBits(start, end);
    long byteCount = 0;
    for (int index = 0; count > 0 && index < getColumnCount(); index++) {
      if (index < getSource(index).columnCount) {
        byteCount += getSource(index).estimateStreamCopy(index, rows, start, count);
      }
    }
    for (int index = columnCount; count > 0 && index < streams.length; index++) {
      byteCount += estimateStreamCopy(index, rows, start, count);
    }
    return byteCount;
  }

  private long estimateStreamCopy(int streamIndex, Bitmap rows, int start, int count) {
    return Math.max(
        (long) ((double) getStream(streamIndex).byteSize() * count / getRowCount()),
        getColumn(streamIndex).measureRows(rows, start, start + getRowCount()));
  }

  int getStreamCount() {
    return streams.length;
  }

  long getDirectoryEnd() {
    return getLayoutOffset() + memory.get(INT, offset + TAIL_SIZE_OFFSET);
  }

  void verifyStreams() {
    for (int streamIndex = 0; streamIndex < streams.length; streamIndex++) {
      verifyStream(streamIndex);
    }
  }

  /** Returns whether a long stream was written before format version 6. */
  public boolean lacksPageChecksums() {
    return IntStream.range(0, streams.length)
        .anyMatch(
            index ->
                !hasStreamFlag(index, PAGE_CHECKSUMS_FLAG)
                    && getStream(index).byteSize() > MAX_UNPAGED_STREAM_SIZE);
  }

  private boolean hasStreamFlag(int streamIndex, int flag) {
    return (memory.get(BYTE, getEntryOffset(streamIndex) + FLAGS_OFFSET) & flag) != 0;
  }

  private PageChecksums openPages(int streamIndex) {
    if (hasStreamFlag(streamIndex, PAGE_CHECKSUMS_FLAG)) {
      return run.readPageChecksums(getStream(streamIndex));
    }
    PageChecksums pages = run.computePageChecksums(getStream(streamIndex));
    verifyStream(streamIndex);
    return pages;
  }

  private StoredColumn openStream(int streamIndex) {
    // What is derived from the directory here outlasts the current read.
    run.verifyDirectoryPages();
    PageChecksums pages = openPages(streamIndex);
    long end = pages.getEndOffset();
    boolean hasNulls = hasStreamFlag(streamIndex, NULLS_FLAG);
    ColumnEncoding encoding = getEncoding(streamIndex);
    if (encoding != ColumnEncoding.TEXT && encoding != ColumnEncoding.DECIMAL_TEXT) {
      return new StoredColumn(
          encoding, new PackedLongs(memory, pages, end, getRowCount(), hasNulls), null, null, null);
    }
    pages.verifyRange(end - Integer.BYTES, end);
    int entryCount = memory.get(INT, end - Integer.BYTES);
    PackedLongs codes =
        new PackedLongs(memory, pages, end - Integer.BYTES, getRowCount(), hasNulls);
    TextEntries entries =
        new TextEntries(
            memory,
            pages,
            new PackedLongs(memory, pages, codes.getHeadersOffset(), entryCount, false),
            entryCount);
    if (encoding == ColumnEncoding.DECIMAL_TEXT) {
      return new StoredColumn(encoding, codes, entries, null, null);
    }
    SharedDictionary dictionary = run.getDictionaries().findDictionary(getTableId(), streamIndex);
    return new StoredColumn(
        encoding,
        codes,
        entries,
        dictionary,
        dictionary == null ? null : dictionary.internEntries(entries));
  }

  private void verifyStream(int streamIndex) {
    run.verifyStream(
        getStream(streamIndex),
        firstStreamNumber + streamIndex,
        memory.get(INT, getEntryOffset(streamIndex) + CHECKSUM_OFFSET));
  }

  private MemorySegment getStream(int streamIndex) {
    long entry = getEntryOffset(streamIndex);
    long start =
        memory.get(
            LONG, streamIndex == 0 ? offset + FIRST_STREAM_OFFSET : entry - STREAM_ENTRY_SIZE);
    return memory.asSlice(start, memory.get(LONG, entry) - start);
  }

  private ColumnEncoding getEncoding(int streamIndex) {
    return ENCODINGS.get(memory.get(BYTE, getEntryOffset(streamIndex) + ENCODING_OFFSET));
  }

  private long getEntryOffset(int streamIndex) {
    return offset + STREAM_ENTRIES_OFFSET + (long) streamIndex * STREAM_ENTRY_SIZE;
  }

  private long getLayoutOffset() {
    return getEntryOffset(streams.length);
  }
}
