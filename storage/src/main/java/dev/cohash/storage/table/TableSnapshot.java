package dev.cohash.storage.table;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.segment.PackedLongs;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in a {@code PartitionSnapshot}, numbered by ordinals from 0. The rows are
 * stored in consecutive segments; readers accept ranges and ordinals that span segments.
 */
public final class TableSnapshot {
  /** Bounds are kept per block of this many rows, counted from the start of each segment. */
  public static final int BLOCK_ROW_COUNT = PackedLongs.BLOCK_ROW_COUNT;

  public static final TableSnapshot EMPTY = new TableSnapshot(List.of(), Bitmap.EMPTY, null);

  private final Segment[] segments;
  private final int[] segmentStarts;
  private final Bitmap deletedRows;
  private final @Nullable TableSnapshot parent;
  private final @Nullable Segment omittingSegment;
  private final boolean omitsKeyPartly;
  private final Map<ColumnDecoder.Key, WeakReference<ColumnDecoder>> decodedColumns =
      new ConcurrentHashMap<>();

  public TableSnapshot(List<Segment> segments, Bitmap deletedRows, @Nullable TableSnapshot parent) {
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

  /** Returns the size of the ordinal space, which includes deleted rows. */
  public int getOrdinalCount() {
    return segmentStarts[segments.length];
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
    return deletedRows.memory().byteSize() > 0;
  }

  /** Returns whether a scan must skip a row. The parent of a live row is never deleted. */
  public boolean isDeleted(int ordinal) {
    return deletedRows.isSet(ordinal);
  }

  /** Flags the live rows of {@code [start, start + count)} from index 0; returns their count. */
  public int flagLiveRows(int start, int count, boolean[] flags) {
    return deletedRows.flagClearBits(start, count, flags);
  }

  /**
   * Writes the live ordinals in {@code [start, start + count)} to {@code ordinals}; returns their
   * count.
   */
  public int selectLiveRows(int start, int count, int[] ordinals) {
    int liveCount = 0;
    for (int ordinal = start; ordinal < start + count; ordinal++) {
      int deletedOrdinal = deletedRows.findSetBit(ordinal, start + count);
      for (int end = deletedOrdinal < 0 ? start + count : deletedOrdinal;
          ordinal < end;
          ordinal++) {
        ordinals[liveCount++] = ordinal;
      }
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

  public Bitmap getDeletedRows() {
    return deletedRows;
  }

  public TableSnapshot replaceDeletedRows(Bitmap newDeletedRows) {
    return new TableSnapshot(List.of(segments), newDeletedRows, parent);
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
