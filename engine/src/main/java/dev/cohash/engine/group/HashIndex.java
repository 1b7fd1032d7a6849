package dev.cohash.engine.group;

import dev.cohash.engine.column.ExecutionLimits;
import java.util.Arrays;

/** Indexes {@link PackedKeys} of any width by open addressing, at a load factor of at most 1/2. */
final class HashIndex {
  /** Above this size the table misses the L2 cache, and its buckets are prefetched. */
  private static final int MAX_CACHED_BUCKET_COUNT = 1 << 16;

  private static final int MIN_BUCKET_COUNT = 16;
  private static final int REBUILD_BATCH_SIZE = 256;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final PackedKeys keys;
  private final ExecutionLimits limits;

  /** A bucket has the id plus one in the bits below {@link #bucketCount}, and a tag above them. */
  private long[] buckets = {};

  private int bucketCount;

  /** The key count of the previous input, such as the previous bucket of a partition. */
  private int expectedKeyCount;

  /** Whether a tag holds the whole key, so that a match needs no access to the stored keys. */
  private boolean hasExactTags;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads of a prefetch.
  private long prefetchedBits;

  HashIndex(PackedKeys keys, ExecutionLimits limits) {
    this.keys = keys;
    this.limits = limits;
  }

  boolean hasRoom(int addedCount) {
    return 2L * (keys.count + addedCount) <= bucketCount;
  }

  /** Indexes the stored keys, with room for {@code addedCount} more. The index must be empty. */
  void buildIndex(int addedCount, int keyBitCount) {
    int newBucketCount =
        Math.max(
            getBucketCount(keys.count + addedCount),
            addedCount == 0 ? 0 : getExpectedBucketCount());
    buckets = limits.growArray(buckets, newBucketCount);
    bucketCount = newBucketCount;
    hasExactTags = keyBitCount + getIdBitCount() <= Long.SIZE;
    long[] table = buckets;
    int mask = bucketCount - 1;
    long[] tags = new long[REBUILD_BATCH_SIZE];
    int[] homeBuckets = new int[REBUILD_BATCH_SIZE];
    for (int start = 0; start < keys.count; start += REBUILD_BATCH_SIZE) {
      int count = Math.min(keys.count - start, REBUILD_BATCH_SIZE);
      locateKeys(keys.words, start, count, tags, homeBuckets);
      for (int index = 0; index < count; index++) {
        int bucket = homeBuckets[index];
        while (table[bucket] != 0) {
          bucket = (bucket + 1) & mask;
        }
        table[bucket] = tags[index] | (start + index + 1);
      }
    }
  }

  /** Lets the next growth reach the size for the currently stored keys in one step. */
  void recordKeyCount() {
    expectedKeyCount = keys.count;
  }

  /** Never exceeds the allocated buckets, so a wrong expectation costs no memory. */
  private int getExpectedBucketCount() {
    return Math.min(getBucketCount(expectedKeyCount), Integer.highestOneBit(buckets.length));
  }

  /** Empties the index, and shrinks it to what the stored keys needed. */
  void clearIndex() {
    Arrays.fill(buckets, 0, bucketCount, 0);
    bucketCount = Math.min(bucketCount, getBucketCount(2 * keys.count));
  }

  /**
   * Stores the absent keys in row order, for which there must be room, and writes each row's id.
   */
  void insertKeys(long[][] words, int rowCount, int[] ids, KeyBuffers buffers) {
    long[] tags = buffers.tags();
    locateKeys(words, 0, rowCount, tags, ids);
    if (hasExactTags && keys.wordCount == 1) {
      insertExactTags(words[0], tags, rowCount, ids);
      return;
    }
    long[] table = buckets;
    int mask = bucketCount - 1;
    int[] otherRows = buffers.slots();
    for (int index = 0, count = matchHomeBuckets(words, rowCount, ids, otherRows);
        index < count;
        index++) {
      int row = otherRows[index];
      int bucket = findBucket(words, row, tags[row], ids[row]);
      if (table[bucket] == 0) {
        keys.appendKey(words, row);
        table[bucket] = tags[row] | keys.count;
      }
      ids[row] = ((int) table[bucket] & mask) - 1;
    }
  }

  /** Replaces the home bucket of each row in {@code ids} by its id. */
  private void insertExactTags(long[] words, long[] tags, int rowCount, int[] ids) {
    long[] table = buckets;
    long[] storedKeys = keys.words[0];
    int mask = bucketCount - 1;
    int count = keys.count;
    for (int row = 0; row < rowCount; row++) {
      long tag = tags[row];
      int bucket = ids[row];
      long entry = table[bucket];
      // One branch tests for a collision. None tells a new key from a stored one.
      while ((getNonZeroMask(entry) & (entry ^ tag) & ~mask) != 0) {
        bucket = (bucket + 1) & mask;
        entry = table[bucket];
      }
      long newKeyMask = ~getNonZeroMask(entry);
      storedKeys[count] = words[row];
      count -= (int) newKeyMask;
      entry |= (tag | count) & newKeyMask;
      table[bucket] = entry;
      ids[row] = ((int) entry & mask) - 1;
    }
    keys.count = count;
  }

  private static long getNonZeroMask(long value) {
    return (value | -value) >> (Long.SIZE - 1);
  }

  /** Writes each row's id, or -1 if its key is absent. */
  void findKeys(long[][] words, int rowCount, int[] ids, KeyBuffers buffers) {
    long[] tags = buffers.tags();
    locateKeys(words, 0, rowCount, tags, ids);
    long[] table = buckets;
    int mask = bucketCount - 1;
    int[] otherRows = buffers.slots();
    int count = hasExactTags ? rowCount : matchHomeBuckets(words, rowCount, ids, otherRows);
    for (int index = 0; index < count; index++) {
      int row = hasExactTags ? index : otherRows[index];
      ids[row] = ((int) table[findBucket(words, row, tags[row], ids[row])] & mask) - 1;
    }
  }

  /** Writes the tags and home buckets of the {@code count} keys from row {@code start} on. */
  private void locateKeys(long[][] words, int start, int count, long[] tags, int[] homeBuckets) {
    System.arraycopy(words[0], start, tags, 0, count);
    for (int wordIndex = 1; wordIndex < keys.wordCount; wordIndex++) {
      long[] word = words[wordIndex];
      for (int index = 0; index < count; index++) {
        tags[index] = mixBits(tags[index]) ^ word[start + index];
      }
    }
    int idBitCount = getIdBitCount();
    for (int index = 0; index < count; index++) {
      homeBuckets[index] = (int) (mixBits(tags[index]) >>> -idBitCount);
    }
    for (int index = 0; index < count; index++) {
      // The exclusive or is invertible, and does not widen a key.
      tags[index] = (tags[index] ^ tags[index] >>> 32) << idBitCount;
    }
    if (bucketCount > MAX_CACHED_BUCKET_COUNT) {
      // The cache misses of a loop without branches overlap.
      long[] table = buckets;
      long bits = 0;
      for (int index = 0; index < count; index++) {
        bits |= table[homeBuckets[index]];
      }
      prefetchedBits = bits;
    }
  }

  /**
   * Replaces the home bucket in {@code ids} by the id for each row whose key is in that bucket.
   * Lists the other rows in {@code otherRows}, and returns their count. Without a branch on a key,
   * the cache misses of the stored keys overlap.
   */
  private int matchHomeBuckets(long[][] words, int rowCount, int[] ids, int[] otherRows) {
    long[] table = buckets;
    int mask = bucketCount - 1;
    int[] candidates = otherRows;
    for (int row = 0; row < rowCount; row++) {
      candidates[row] = ((int) table[ids[row]] & mask) - 1;
    }
    for (int wordIndex = 0; wordIndex < keys.wordCount && keys.count > 0; wordIndex++) {
      long[] storedWords = keys.words[wordIndex];
      long[] rowWords = words[wordIndex];
      for (int row = 0; row < rowCount; row++) {
        int id = candidates[row];
        candidates[row] = id | (int) getNonZeroMask(storedWords[id & ~(id >> 31)] ^ rowWords[row]);
      }
    }
    int otherCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int id = candidates[row];
      ids[row] = id ^ ((id ^ ids[row]) & (id >> 31));
      otherRows[otherCount] = row;
      otherCount += id >>> 31;
    }
    return otherCount;
  }

  /** Returns the bucket that holds a row's key, or the empty one that would. */
  private int findBucket(long[][] words, int row, long tag, int homeBucket) {
    long[] table = buckets;
    int mask = bucketCount - 1;
    int bucket = homeBucket;
    while (table[bucket] != 0
        && ((table[bucket] & ~mask) != tag
            || !(hasExactTags || hasKey(((int) table[bucket] & mask) - 1, words, row)))) {
      bucket = (bucket + 1) & mask;
    }
    return bucket;
  }

  private boolean hasKey(int id, long[][] words, int row) {
    for (int wordIndex = 0; wordIndex < keys.wordCount; wordIndex++) {
      if (keys.words[wordIndex][id] != words[wordIndex][row]) {
        return false;
      }
    }
    return true;
  }

  private int getIdBitCount() {
    return Integer.numberOfTrailingZeros(bucketCount);
  }

  private static long mixBits(long value) {
    long product = (value ^ value >>> 32) * HASH_MULTIPLIER;
    return (product ^ product >>> 32) * HASH_MULTIPLIER;
  }

  private static int getBucketCount(int capacity) {
    return Math.clamp(Long.highestOneBit(4L * capacity - 1), MIN_BUCKET_COUNT, 1 << 30);
  }
}
