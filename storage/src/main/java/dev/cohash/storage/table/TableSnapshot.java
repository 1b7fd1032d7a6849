package dev.cohash.storage.table;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in a {@code PartitionSnapshot}, numbered by ordinals from 0. The rows are
 * stored in consecutive segments; readers accept ranges and ordinals that span segments.
 */
public final class TableSnapshot {
  /** Bounds are kept per block of this many rows, counted from the start of each segment. */
  public static final int BLOCK_ROW_COUNT = PackedLongs.BLOCK_ROW_COUNT;

  public static final TableSnapshot EMPTY = new TableSnapshot(List.of(), DeletedRows.NONE, null);

  private final Segment[] segments;
  private final int[] segmentStarts;
  private final DeletedRows deletedRows;
  private final @Nullable TableSnapshot parent;
  private final @Nullable Segment omittingSegment;
  private final boolean omitsKeyPartly;
  private final Map<ColumnDecoder.Key, WeakReference<ColumnDecoder>> decodedColumns =
      new ConcurrentHashMap<>();

  public TableSnapshot(
      List<Segment> segments, DeletedRows deletedRows, @Nullable TableSnapshot parent) {
    this.segments = segments.toArray(new Segment[0]);
    this.segmentStarts = new int[segments.size() + 1];
    for (int index = 0; index < segments.size(); index++) {
      segmentStarts[index + 1] =
          Math.addExact(segmentStarts[index], segments.get(index).getRowCount());
    }
    this.deletedRows = deletedRows;
    this.parent = parent;
    List<Segment> omittingSegments = segments.stream().filter(Segment::omitsParentKey).toList();
    omittingSegment = omittingSegments.isEmpty() ? null : omittingSegments.getFirst();
    omitsKeyPartly = omittingSegment != null && omittingSegments.size() < segments.size();
  }

  /** Returns whether two stored tables read the same instances of segments, sets and parent. */
  public boolean hasSameSources(TableSnapshot other) {
    return Arrays.equals(segments, other.segments)
        && deletedRows.storedSets().equals(other.deletedRows.storedSets())
        && Objects.equals(parent, other.parent);
  }

  /** Returns the size of the ordinal space, which includes deleted rows. */
  public int getOrdinalCount() {
    return segmentStarts[segments.length];
  }

  public int getLiveRowCount() {
    return getOrdinalCount() - deletedRows.countRows(0, getOrdinalCount());
  }

  public int getSegmentCount() {
    return segments.length;
  }

  /** Returns the first ordinal of a segment, or the ordinal count for the segment count. */
  public int getSegmentStart(int segmentIndex) {
    return segmentStarts[segmentIndex];
  }

  /**
   * Returns the first ordinal of a bucket in a segment, or the end of the segment for the bucket
   * count. Requires {@code PartitionSnapshot.isBucketed}.
   */
  public int getBucketStart(int segmentIndex, int bucketIndex) {
    return segmentStarts[segmentIndex] + segments[segmentIndex].getBucketStart(bucketIndex);
  }

  /** Returns whether parent ordinals ascend through each whole segment. */
  public boolean isSortedByParent() {
    // Bucketed segments precede all others.
    return isSortedByParentInBuckets() && !segments[0].isBucketed();
  }

  /**
   * Returns whether parent ordinals ascend within each bucket of a segment; a segment without
   * buckets counts as one. Otherwise the table is sorted by its own date or timestamp column, or
   * has no parent.
   */
  public boolean isSortedByParentInBuckets() {
    return segments.length > 0 && segments[0].getSortColumn() == TableLayout.PARENT_COLUMN;
  }

  public boolean hasDeletedRows() {
    return !deletedRows.isEmpty();
  }

  /** Returns whether a scan must skip a row. The parent of a live row is never deleted. */
  public boolean isDeleted(int ordinal) {
    return hasDeletedRows() && readDeletionMask(ordinal, 1, new long[1]) > 0;
  }

  /**
   * Sets bit {@code i % 64} of {@code words[i / 64]} to whether row {@code start + i} is deleted,
   * for {@code count} rows, and clears the rest of the last word. Returns the number of deleted
   * rows.
   */
  public int readDeletionMask(int start, int count, long[] words) {
    return deletedRows.readMask(start, count, words);
  }

  /** Flags the live rows of {@code [start, start + count)} from index 0; returns their count. */
  public int flagLiveRows(int start, int count, boolean[] flags) {
    long[] words = new long[Math.ceilDiv(count, Long.SIZE)];
    int liveCount = count - readDeletionMask(start, count, words);
    Arrays.fill(flags, 0, count, liveCount > 0);
    for (int index = 0; liveCount > 0 && liveCount < count && index < words.length; index++) {
      for (long word = words[index]; word != 0; word &= word - 1) {
        flags[index * Long.SIZE + Long.numberOfTrailingZeros(word)] = false;
      }
    }
    return liveCount;
  }

  /**
   * Writes the live ordinals in {@code [start, start + count)} to {@code ordinals}; returns their
   * count.
   */
  public int selectLiveRows(int start, int count, int[] ordinals) {
    long[] words = new long[Math.ceilDiv(count, Long.SIZE)];
    int deletedCount = readDeletionMask(start, count, words);
    if (deletedCount == 0) {
      for (int index = 0; index < count; index++) {
        ordinals[index] = start + index;
      }
    }
    for (int index = 0, liveCount = 0;
        deletedCount > 0 && liveCount < count - deletedCount;
        index++) {
      ordinals[liveCount] = start + index;
      liveCount += (int) (~words[index >>> 6] >>> index & 1);
    }
    return count - deletedCount;
  }

  /** Returns the live ordinals in {@code [start, end)}. */
  public IntArray listLiveRows(int start, int end, Scratch scratch) {
    IntArray ordinals = scratch.allocateInts(end - start - deletedRows.countRows(start, end));
    int[] block = new int[Math.min(end - start, BLOCK_ROW_COUNT)];
    for (int first = start, offset = 0; offset < ordinals.getLength(); first += block.length) {
      int count = selectLiveRows(first, Math.min(block.length, end - first), block);
      ordinals.copyFrom(block, offset, count);
      offset += count;
    }
    return ordinals;
  }

  /**
   * Removes the deleted rows from {@code count} ascending {@code ordinals}; returns how many
   * remain.
   */
  public int retainLiveRows(int[] ordinals, int count) {
    if (count == 0 || !hasDeletedRows()) {
      return count;
    }
    int start = ordinals[0];
    int span = ordinals[count - 1] - start + 1;
    long[] words = new long[Math.ceilDiv(span, Long.SIZE)];
    if (readDeletionMask(start, span, words) == 0) {
      return count;
    }
    int liveCount = 0;
    for (int index = 0; index < count; index++) {
      int offset = ordinals[index] - start;
      ordinals[liveCount] = ordinals[index];
      liveCount += (int) (~words[offset >>> 6] >>> offset & 1);
    }
    return liveCount;
  }

  public Segment getSegment(int segmentIndex) {
    return segments[segmentIndex];
  }

  /** Returns the index of the segment that holds {@code ordinal}. */
  public int findSegment(int ordinal) {
    return findRange(segmentStarts, ordinal);
  }

  /** Returns the bucket of {@code ordinal}, which is in a bucketed segment. */
  public int findBucket(int segmentIndex, int ordinal) {
    int bucketIndex = 0;
    for (int step = Buckets.COUNT / 2; step > 0; step /= 2) {
      bucketIndex += getBucketStart(segmentIndex, bucketIndex + step) <= ordinal ? step : 0;
    }
    return bucketIndex;
  }

  /** Returns the last index, before the final one, of a start that is at most {@code ordinal}. */
  public static int findRange(int[] starts, int ordinal) {
    int index = 0;
    // A binary search without data-dependent branches.
    for (int length = starts.length - 1; length > 1; length -= length >>> 1) {
      index += (length >>> 1) & (starts[index + (length >>> 1)] - ordinal - 1) >> 31;
    }
    return index;
  }

  /**
   * Returns the range in which further accesses are likely after those to {@code first} and {@code
   * last}: their bucket of one segment, their segments, or all rows if those are the larger part.
   */
  OrdinalRange findEnclosingRange(int first, int last) {
    int segmentIndex = findSegment(first);
    if (segments[segmentIndex].isBucketed()) {
      int bucketIndex = findBucket(segmentIndex, first);
      int end = getBucketStart(segmentIndex, bucketIndex + 1);
      if (last < end) {
        return new OrdinalRange(getBucketStart(segmentIndex, bucketIndex), end);
      }
    }
    int start = segmentStarts[segmentIndex];
    int end = segmentStarts[findSegment(last) + 1];
    return end - start > getOrdinalCount() / 2
        ? new OrdinalRange(0, getOrdinalCount())
        : new OrdinalRange(start, end);
  }

  /** Returns the first ordinal of the group of blocks that holds {@code ordinal}. */
  public int getBlockGroupStart(int ordinal) {
    return ordinal - (ordinal - segmentStarts[findSegment(ordinal)]) % PackedLongs.GROUP_ROW_COUNT;
  }

  /** Returns the first ordinal of the block that holds {@code ordinal}. */
  public int getBlockStart(int ordinal) {
    return ordinal - (ordinal - segmentStarts[findSegment(ordinal)]) % BLOCK_ROW_COUNT;
  }

  /** Returns a whole column that some reader has decoded, if it is still in the heap. */
  @Nullable ColumnDecoder findDecodedColumn(ColumnDecoder.Key key) {
    WeakReference<ColumnDecoder> reference = decodedColumns.get(key);
    return reference == null ? null : reference.get();
  }

  /** Offers a whole column, which no longer changes, to other readers. */
  void shareDecodedColumn(ColumnDecoder.Key key, ColumnDecoder column) {
    decodedColumns.put(key, new WeakReference<>(column));
  }

  public DeletedRows getDeletedRows() {
    return deletedRows;
  }

  /** Returns this table without {@code liveRows}, which must not change afterward. */
  public TableSnapshot deleteRows(Bitmap liveRows) {
    return new TableSnapshot(List.of(segments), deletedRows.addRows(liveRows), parent);
  }

  public TableSnapshot restoreDeletedRows() {
    return new TableSnapshot(List.of(segments), DeletedRows.NONE, parent);
  }

  /** Returns this table with only {@code rows} live. */
  public TableSnapshot selectRows(Bitmap rows) {
    return new TableSnapshot(
        List.of(segments),
        DeletedRows.NONE.addRows(rows.computeComplement(getOrdinalCount())),
        parent);
  }

  public TableSnapshot getParent() {
    return parent == null ? EMPTY : parent;
  }

  /**
   * Returns the parent's column from which any segment reads a column, or {@link TableLayout#NONE}.
   */
  int findOmittedKeySource(int columnIndex) {
    return omittingSegment == null
        ? TableLayout.NONE
        : omittingSegment.findOmittedKeySource(columnIndex);
  }

  /** Returns whether only some segments omit the parent key, since others have padded values. */
  boolean omitsKeyPartly() {
    return omitsKeyPartly;
  }

  boolean hasWideValues(int columnIndex) {
    for (Segment segment : segments) {
      if (segment.hasWideValues(columnIndex)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the sort order of the first segment, which all share, with the columns of any. */
  public TableLayout readLayout() {
    TableLayout layout = segments[0].readLayout();
    for (Segment segment : segments) {
      if (segment.getColumnCount() > layout.types().size()) {
        layout = layout.addColumns(segment.readLayout());
      }
    }
    return omitsKeyPartly ? layout.storeParentKey() : layout;
  }
}
