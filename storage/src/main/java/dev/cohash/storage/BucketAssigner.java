package dev.cohash.storage;

import static dev.cohash.storage.TableSnapshot.BLOCK_ROW_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.storage.file.IntArray;
import dev.cohash.storage.file.Scratch;
import dev.cohash.storage.segment.Run;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Assigns the rows of new segments to buckets, parents first. A root row is in the bucket of its
 * distribution key, and a child in that of its parent. A row without a parent, and a child of a
 * split key, is in the bucket of its own primary key, or of all its values if it has none.
 */
final class BucketAssigner {
  /**
   * The buckets of the rows of one segment.
   *
   * @param buckets one byte per row
   * @param starts the number of rows before each bucket, and then the row count
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Assignment(MemorySegment buckets, int[] starts) {}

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
  BucketAssigner(List<Run> earlierRuns) {
    for (Run run : earlierRuns) {
      for (Segment segment : run.getSegments()) {
        getRanges(segment.getTableId()).addSegment(segment::getBucketStart);
      }
    }
  }

  /** Assigns the rows of the next segment of a table. */
  Assignment assignBuckets(SegmentSorter rows, RootKeys rootKeys, Scratch scratch) {
    TableLayout layout = rows.layout();
    IntArray ordinals = rows.ordinals();
    int rowCount = ordinals.getLength();
    List<Integer> ownKey =
        layout.hasParent()
            ? layout.primaryKey()
            : requireNonNull(rootKeys.keysByTableId().get(layout.tableId())).columnIndexes();
    KeyHashReader ownKeyReader =
        new KeyHashReader(
            rows.source(),
            layout.types(),
            ownKey.isEmpty() ? IntStream.range(0, layout.types().size()).boxed().toList() : ownKey);
    KeyHashReader parentKeyReader =
        new KeyHashReader(rows.source(), layout.types(), layout.parentKey());
    long[] splitHashes = toSortedArray(rootKeys.getSplitHashes(layout.parentTableId()));
    BucketRanges parentRanges = getRanges(layout.parentTableId());
    MemorySegment buckets = scratch.allocateBytes(rowCount);
    int[] starts = new int[Buckets.COUNT + 1];
    int[] block = new int[Math.min(rowCount, BLOCK_ROW_COUNT)];
    int[] hashedIndexes = new int[block.length];
    for (int start = 0; start < rowCount; start += BLOCK_ROW_COUNT) {
      int count = Math.min(BLOCK_ROW_COUNT, rowCount - start);
      ordinals.copyTo(start, count, block);
      long[] parentHashes =
          splitHashes.length == 0 ? null : parentKeyReader.readHashes(block, count);
      int hashedCount = 0;
      for (int index = 0; index < count; index++) {
        int parent = layout.hasParent() ? rows.parents().getValue(start + index) : -1;
        if (parent < 0
            || (parentHashes != null
                && Arrays.binarySearch(splitHashes, parentHashes[index]) >= 0)) {
          block[hashedCount] = block[index];
          hashedIndexes[hashedCount++] = start + index;
        } else {
          setBucket(buckets, starts, start + index, parentRanges.findBucket(parent));
        }
      }
      if (hashedCount > 0) {
        long[] hashes =
            ownKey.isEmpty()
                ? ownKeyReader.readHashesOfNonNullValues(block, hashedCount)
                : ownKeyReader.readHashes(block, hashedCount);
        for (int index = 0; index < hashedCount; index++) {
          setBucket(buckets, starts, hashedIndexes[index], PartitionHash.getBucket(hashes[index]));
        }
      }
    }
    for (int bucketIndex = 0; bucketIndex < Buckets.COUNT; bucketIndex++) {
      starts[bucketIndex + 1] += starts[bucketIndex];
    }
    getRanges(layout.tableId()).addSegment(bucketIndex -> starts[bucketIndex]);
    return new Assignment(buckets, starts);
  }

  private static void setBucket(MemorySegment buckets, int[] counts, int index, int bucketIndex) {
    buckets.set(JAVA_BYTE, index, (byte) bucketIndex);
    counts[bucketIndex + 1]++;
  }

  private static long[] toSortedArray(Set<Long> values) {
    return values.stream().mapToLong(Long::longValue).sorted().toArray();
  }

  private BucketRanges getRanges(int tableId) {
    return rangesByTableId.computeIfAbsent(tableId, _ -> new BucketRanges());
  }
}
