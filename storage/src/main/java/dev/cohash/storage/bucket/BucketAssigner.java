package dev.cohash.storage.bucket;

import static dev.cohash.storage.table.TableSnapshot.BLOCK_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.key.KeyHashReader;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.sort.BucketAssignment;
import dev.cohash.storage.table.TableSnapshot;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Collections;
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

  /** Assigns the rows of one segment, a block at a time. */
  private static final class BlockAssigner {
    private final SegmentSorter rows;
    private final BucketRanges parentRanges;
    private final boolean hasKey;
    private final boolean hasErasedKey;

    /** By the index of a segment of the source; empty unless {@code hasErasedKey}. */
    private final boolean[] hasValidBuckets;

    private final KeyHashReader ownKeyReader;
    private final KeyHashReader parentKeyReader;
    private final long[] splitHashes;
    private final int[] ordinals;
    private final int[] parents;
    private final byte[] buckets;

    BlockAssigner(SegmentSorter rows, RootKeys rootKeys, BucketRanges parentRanges) {
      this.rows = rows;
      this.parentRanges = parentRanges;
      TableLayout layout = rows.layout();
      List<Integer> hashColumns = rootKeys.listHashColumns(layout);
      hasKey = !layout.hasParent() || !layout.primaryKey().isEmpty();
      hasErasedKey = !Collections.disjoint(hashColumns, layout.erasedColumns());
      hasValidBuckets = new boolean[hasErasedKey ? rows.source().getSegmentCount() : 0];
      for (int index = 0; index < hasValidBuckets.length; index++) {
        Segment segment = rows.source().getSegment(index);
        hasValidBuckets[index] = segment.isBucketed() && !segment.hasCollapsedBuckets(hashColumns);
      }
      ownKeyReader = new KeyHashReader(rows.source(), layout.types(), hashColumns);
      parentKeyReader = new KeyHashReader(rows.source(), layout.types(), layout.parentKey());
      splitHashes = Longs.toArray(rootKeys.getSplitHashes(layout.parentTableId()));
      Arrays.sort(splitHashes);
      ordinals = new int[Math.min(rows.ordinals().getLength(), BLOCK_ROW_COUNT)];
      parents = new int[ordinals.length];
      buckets = new byte[ordinals.length];
      Arrays.fill(parents, -1);
    }

    /** Returns the buckets of some rows, and counts each in {@code counts[bucket + 1]}. */
    byte[] assignBlock(int start, int count, int[] counts) {
      rows.ordinals().copyTo(start, count, ordinals);
      if (rows.layout().hasParent()) {
        rows.parents().copyTo(start, count, parents);
        detachFromSplitKeys(count);
      }
      int[] ownBuckets = assignParentlessRows(count);
      for (int index = 0, ownIndex = 0; index < count; index++) {
        int bucketIndex =
            parents[index] < 0 ? ownBuckets[ownIndex++] : parentRanges.findBucket(parents[index]);
        buckets[index] = (byte) bucketIndex;
        counts[bucketIndex + 1]++;
      }
      return buckets;
    }

    private void detachFromSplitKeys(int count) {
      if (splitHashes.length > 0) {
        long[] parentHashes = parentKeyReader.readHashes(ordinals, count);
        for (int index = 0; index < count; index++) {
          parents[index] =
              Arrays.binarySearch(splitHashes, parentHashes[index]) >= 0 ? -1 : parents[index];
        }
      }
    }

    private int[] assignParentlessRows(int count) {
      int selectedCount = 0;
      for (int index = 0; index < count; index++) {
        ordinals[selectedCount] = ordinals[index];
        selectedCount += parents[index] < 0 ? 1 : 0;
      }
      long[] hashes =
          hasKey || selectedCount == 0
              ? ownKeyReader.readHashes(ordinals, selectedCount)
              : ownKeyReader.readHashesOfNonNullValues(ordinals, selectedCount);
      int[] ownBuckets = new int[selectedCount];
      for (int index = 0; index < selectedCount; index++) {
        ownBuckets[index] =
            hasErasedKey
                ? findStoredBucket(ordinals[index], hashes[index])
                : PartitionHash.getBucket(hashes[index]);
      }
      return ownBuckets;
    }

    /**
     * Keeps the bucket of a row whose hash can no longer be computed. If it has none, the ordinal
     * stands for the erased values, since rows that now look equal are not one family.
     */
    private int findStoredBucket(int ordinal, long hash) {
      TableSnapshot source = rows.source();
      int segmentIndex = source.findSegment(ordinal);
      return hasValidBuckets[segmentIndex]
          ? source.findBucket(segmentIndex, ordinal)
          : PartitionHash.getBucket(hash + Hashing.murmur3_128().hashInt(ordinal).asLong());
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
    BlockAssigner assigner = new BlockAssigner(rows, rootKeys, getRanges(layout.parentTableId()));
    MemorySegment buckets = scratch.allocateBytes(rowCount);
    int[] starts = new int[Buckets.COUNT + 1];
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
      MemorySegment.copy(
          assigner.assignBlock(start, count, starts), 0, buckets, JAVA_BYTE, start, count);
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
