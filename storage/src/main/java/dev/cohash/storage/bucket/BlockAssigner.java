package dev.cohash.storage.bucket;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.storage.key.KeyHashReader;
import dev.cohash.storage.segment.Segment;
import dev.cohash.storage.segment.TableLayout;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Applies the rules of {@link BucketAssigner} to the rows of one table, a block at a time. */
final class BlockAssigner {
  private final TableSnapshot source;
  private final boolean hasKey;
  private final boolean hasErasedKey;

  /** By the index of a segment of the source; empty unless {@code hasErasedKey}. */
  private final boolean[] hasValidBuckets;

  private final KeyHashReader ownKeyReader;
  private final KeyHashReader parentKeyReader;
  private final long[] splitHashes;
  private final int[] ordinals;
  private final byte[] buckets;

  BlockAssigner(TableLayout layout, TableSnapshot source, RootKeys rootKeys, int maxRowCount) {
    this.source = source;
    List<Integer> hashColumns = rootKeys.listHashColumns(layout);
    hasKey = !layout.hasParent() || !layout.primaryKey().isEmpty();
    hasErasedKey = !Collections.disjoint(hashColumns, layout.erasedColumns());
    hasValidBuckets = new boolean[hasErasedKey ? source.getSegmentCount() : 0];
    for (int index = 0; index < hasValidBuckets.length; index++) {
      Segment segment = source.getSegment(index);
      hasValidBuckets[index] = segment.isBucketed() && !segment.hasCollapsedBuckets(hashColumns);
    }
    ownKeyReader = new KeyHashReader(source, layout.types(), hashColumns);
    parentKeyReader = new KeyHashReader(source, layout.types(), layout.parentKey());
    splitHashes = Longs.toArray(rootKeys.getSplitHashes(layout.parentTableId()));
    Arrays.sort(splitHashes);
    ordinals = new int[maxRowCount];
    buckets = new byte[maxRowCount];
  }

  /**
   * Returns the buckets of {@code count} rows, which are valid until the next call.
   *
   * @param parentBuckets the bucket of each row's parent, or -1 for none; overwritten
   */
  byte[] assignBlock(int[] rowOrdinals, int[] parentBuckets, int count) {
    System.arraycopy(rowOrdinals, 0, ordinals, 0, count);
    detachFromSplitKeys(parentBuckets, count);
    int[] ownBuckets = assignParentlessRows(parentBuckets, count);
    for (int index = 0, ownIndex = 0; index < count; index++) {
      buckets[index] =
          (byte) (parentBuckets[index] < 0 ? ownBuckets[ownIndex++] : parentBuckets[index]);
    }
    return buckets;
  }

  private void detachFromSplitKeys(int[] parentBuckets, int count) {
    if (splitHashes.length > 0) {
      long[] parentHashes = parentKeyReader.readHashes(ordinals, count);
      for (int index = 0; index < count; index++) {
        parentBuckets[index] =
            Arrays.binarySearch(splitHashes, parentHashes[index]) >= 0 ? -1 : parentBuckets[index];
      }
    }
  }

  private int[] assignParentlessRows(int[] parentBuckets, int count) {
    int selectedCount = 0;
    for (int index = 0; index < count; index++) {
      ordinals[selectedCount] = ordinals[index];
      selectedCount += parentBuckets[index] < 0 ? 1 : 0;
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
    int segmentIndex = source.findSegment(ordinal);
    return hasValidBuckets[segmentIndex]
        ? source.findBucket(segmentIndex, ordinal)
        : PartitionHash.getBucket(hash + Hashing.murmur3_128().hashInt(ordinal).asLong());
  }
}
