package dev.cohash.storage.bucket;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.sort.BucketAssignment;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * Assigns the rows of new segments to buckets, parents first. A root row is in the bucket of its
 * distribution key, and a child in that of its parent. A row without a parent, and a child of a
 * split key, is in the bucket of its own primary key, or of all its values if it has none. A row
 * keeps its bucket once a purge has erased one of those values.
 */
public final class BucketAssigner {

  /** The first ordinal of each bucket of each segment of one table, and the ordinal count. */
  private static final class BucketRanges {
    private int[] starts = {0};
    private int lastRangeIndex;

    void addSegment(IntUnaryOperator bucketStarts) {
      int offset = starts.length - 1;
      starts = Arrays.copyOf(starts, starts.length + Buckets.COUNT);
      for (int bucketIndex = 1; bucketIndex <= Buckets.COUNT; bucketIndex++) {
        starts[offset + bucketIndex] = starts[offset] + bucketStarts.applyAsInt(bucketIndex);
      }
    }

    int findBucket(int ordinal) {
      if (ordinal < starts[lastRangeIndex] || ordinal >= starts[lastRangeIndex + 1]) {
        lastRangeIndex = TableSnapshot.findRange(starts, ordinal);
      }
      return lastRangeIndex % Buckets.COUNT;
    }
  }

  private final Map<Integer, BucketRanges> rangesByTableId = new HashMap<>();

  /** The new segments follow {@code earlierRuns}, which are all in bucket order. */
  public BucketAssigner(List<Run> earlierRuns) {
    for (Run run : earlierRuns) {
      for (Segment segment : run.getSegments()) {
        getRanges(segment.getTableId()).addSegment(segment::getBucketStart);
      }
    }
  }

  /** Assigns the rows of the next segment of a table. */
  BucketAssignment assignBuckets(SegmentSorter rows, RootKeys rootKeys, Scratch scratch) {
    TableLayout layout = rows.layout();
    int rowCount = rows.ordinals().getLength();
    int[] ordinals = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
    int[] parentBuckets = new int[ordinals.length];
    BlockAssigner assigner = new BlockAssigner(layout, rows.source(), rootKeys, ordinals.length);
    BucketRanges parentRanges = getRanges(layout.parentTableId());
    MemorySegment buckets = scratch.allocateBytes(rowCount);
    int[] starts = new int[Buckets.COUNT + 1];
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
      rows.ordinals().copyTo(start, count, ordinals);
      if (layout.hasParent()) {
        rows.parents().copyTo(start, count, parentBuckets);
      }
      for (int index = 0; index < count; index++) {
        parentBuckets[index] =
            layout.hasParent() && parentBuckets[index] >= 0
                ? parentRanges.findBucket(parentBuckets[index])
                : -1;
      }
      byte[] block = assigner.assignBlock(ordinals, parentBuckets, count);
      for (int index = 0; index < count; index++) {
        starts[block[index] + 1]++;
      }
      MemorySegment.copy(block, 0, buckets, JAVA_BYTE, start, count);
    }
    for (int bucketIndex = 0; bucketIndex < Buckets.COUNT; bucketIndex++) {
      starts[bucketIndex + 1] += starts[bucketIndex];
    }
    getRanges(layout.tableId()).addSegment(bucketIndex -> starts[bucketIndex]);
    return new BucketAssignment(buckets, starts);
  }

  private BucketRanges getRanges(int tableId) {
    return rangesByTableId.computeIfAbsent(tableId, _ -> new BucketRanges());
  }
}
