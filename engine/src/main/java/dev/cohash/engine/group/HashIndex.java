package dev.cohash.engine.group;

import dev.cohash.engine.column.ExecutionLimits;
import java.util.Arrays;

/** Indexes {@link PackedKeys} of any width by open addressing, at a load factor of at most 1/2. */
final class HashIndex {
  /** Above this size the table misses the L2 cache, and its buckets are prefetched. */
  private static final int MAX_CACHED_BUCKET_COUNT = 1 << 15;

  private static final int MIN_BUCKET_COUNT = 16;
  private static final int REBUILD_BATCH_SIZE = 256;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final PackedKeys keys;
  private final ExecutionLimits limits;

  /** A bucket is two longs: the key's fingerprint, and the id plus one. */
  private long[] buckets = {};

  private int bucketCount;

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
  void buildIndex(int addedCount) {
    int newBucketCount = getBucketCount(keys.count + addedCount);
    buckets = limits.growArray(buckets, 2L * newBucketCount);
    bucketCount = newBucketCount;
    for (int start = 0; start < keys.count; start += REBUILD_BATCH_SIZE) {
      int end = Math.min(keys.count, start + REBUILD_BATCH_SIZE);
      for (int id = start; id < end; id++) {
        prefetchedBits |= buckets[getHomeBucket(computeFingerprint(keys.words, id))];
      }
      for (int id = start; id < end; id++) {
        long fingerprint = computeFingerprint(keys.words, id);
        int bucket = findBucket(keys.words, id, fingerprint, getHomeBucket(fingerprint));
        buckets[bucket] = fingerprint;
        buckets[bucket + 1] = id + 1L;
      }
    }
  }

  /** Empties the index, and shrinks it to what the stored keys needed. */
  void clearIndex() {
    Arrays.fill(buckets, 0, 2 * bucketCount, 0);
    bucketCount = Math.min(bucketCount, getBucketCount(2 * keys.count));
  }

  /**
   * Stores the absent keys in row order, for which there must be room, and writes each row's id.
   */
  void insertKeys(long[][] words, int rowCount, int[] ids, KeyBuffers buffers) {
    long[] fingerprints = locateKeys(words, rowCount, ids, buffers);
    long[] table = buckets;
    for (int row = 0; row < rowCount; row++) {
      int bucket = findBucket(words, row, fingerprints[row], ids[row]);
      if (table[bucket + 1] == 0) {
        for (int wordIndex = 0; wordIndex < keys.wordCount; wordIndex++) {
          keys.words[wordIndex][keys.count] = words[wordIndex][row];
        }
        table[bucket] = fingerprints[row];
        table[bucket + 1] = ++keys.count;
      }
      ids[row] = (int) table[bucket + 1] - 1;
    }
  }

  /** Writes each row's id, or -1 if its key is absent. */
  void findKeys(long[][] words, int rowCount, int[] ids, KeyBuffers buffers) {
    long[] fingerprints = locateKeys(words, rowCount, ids, buffers);
    for (int row = 0; row < rowCount; row++) {
      ids[row] = (int) buckets[findBucket(words, row, fingerprints[row], ids[row]) + 1] - 1;
    }
  }

  /** Writes each row's home bucket, and returns the fingerprints: for one word, the keys. */
  private long[] locateKeys(long[][] words, int rowCount, int[] homeBuckets, KeyBuffers buffers) {
    long[] fingerprints = keys.wordCount == 1 ? words[0] : buffers.longs();
    for (int row = 0; keys.wordCount > 1 && row < rowCount; row++) {
      fingerprints[row] = computeFingerprint(words, row);
    }
    for (int row = 0; row < rowCount; row++) {
      homeBuckets[row] = getHomeBucket(fingerprints[row]);
    }
    // The cache misses of a loop without branches overlap. The loaded values are not used.
    int[] prefetched = buffers.slots();
    for (int row = 0; bucketCount > MAX_CACHED_BUCKET_COUNT && row < rowCount; row++) {
      prefetched[row] = (int) buckets[homeBuckets[row]];
    }
    return fingerprints;
  }

  /** Returns the offset of the bucket that holds a row's key, or of the empty one that would. */
  private int findBucket(long[][] words, int row, long fingerprint, int homeBucket) {
    long[] table = buckets;
    int bucket = homeBucket;
    while (table[bucket + 1] != 0
        && (table[bucket] != fingerprint
            || (keys.wordCount > 1 && !hasKey((int) table[bucket + 1] - 1, words, row)))) {
      bucket = (bucket + 2) & (2 * bucketCount - 1);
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

  private int getHomeBucket(long fingerprint) {
    return (int) (mixBits(fingerprint) >>> 32) << 1 & (2 * bucketCount - 1);
  }

  private long computeFingerprint(long[][] words, int row) {
    long fingerprint = words[0][row];
    for (int wordIndex = 1; wordIndex < keys.wordCount; wordIndex++) {
      fingerprint = mixBits(fingerprint) ^ words[wordIndex][row];
    }
    return fingerprint;
  }

  private static long mixBits(long value) {
    long product = (value ^ value >>> 32) * HASH_MULTIPLIER;
    return (product ^ product >>> 32) * HASH_MULTIPLIER;
  }

  private static int getBucketCount(int capacity) {
    return Math.clamp(Long.highestOneBit(4L * capacity - 1), MIN_BUCKET_COUNT, 1 << 30);
  }
}
