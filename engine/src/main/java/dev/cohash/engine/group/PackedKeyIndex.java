package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;

/**
 * Assigns consecutive ids to packed keys: through an array indexed by the key while the key space
 * is small, and through an open-addressing hash table otherwise. Concurrent lookups are safe
 * between inserts.
 */
final class PackedKeyIndex {
  /** A key space of up to this many bits is always indexed directly. */
  private static final int ALWAYS_DIRECT_BIT_COUNT = 18;

  private static final int MAX_DIRECT_BIT_COUNT = 28;

  /** A larger key space is indexed directly once it has at most this many slots per row seen. */
  private static final int MAX_DIRECT_SLOTS_PER_ROW = 16;

  /** Above this size, a hash table misses the L2 cache and its buckets are prefetched. */
  private static final int MAX_CACHED_BUCKET_COUNT = 1 << 15;

  /** A loop without a branch is faster if new keys are more frequent than this. */
  private static final int MAX_ROWS_PER_MISPREDICTION = 16;

  private static final int RUN_SAMPLE_SIZE = 32;
  private static final int MIN_BUCKET_COUNT = 16;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A direct index of up to this many bits stays in the L1 or L2 cache. */
  private static final int MAX_CACHED_BIT_COUNT = 17;

  /** The scratch arrays of one thread. */
  record Buffers(long[] fingerprints, int[] slots, int[] runIndexes) {
    Buffers() {
      this(new long[CHUNK_SIZE], new int[CHUNK_SIZE], new int[CHUNK_SIZE]);
    }
  }

  private final ExecutionLimits limits;
  private int wordCount = 1;
  private int bitCount;
  private int keyCount;
  private long insertedRowCount;

  /** Word {@code w} of the key with id {@code i} is {@code keyWords[w][i]}. */
  private long[][] keyWords = {{}};

  private boolean isDirect = true;
  private boolean expectsNewKeys;

  /** Holds the id at the index of each key, and -1 elsewhere, also in one slot past the keys. */
  private int[] directSlots = {-1, -1};

  private final int[] runIds = new int[CHUNK_SIZE];
  private final int[] missingRows = new int[CHUNK_SIZE];

  /** A bucket is two longs: the key's fingerprint, and the id plus one. */
  private long[] buckets = {};

  private int bucketCount;

  /** Consumes prefetching loads, so that the compiler keeps them. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchChecksum;

  PackedKeyIndex(ExecutionLimits limits) {
    this.limits = limits;
  }

  int getKeyCount() {
    return keyCount;
  }

  long[][] getKeyWords() {
    return keyWords;
  }

  /** Removes all keys, in time proportional to their count. */
  void clearKeys() {
    if (!isDirect) {
      Arrays.fill(buckets, 0, 2 * bucketCount, 0);
      bucketCount = Math.min(bucketCount, getBucketCount(keyCount));
    } else if (keyCount > (1 << bitCount) / 16) {
      Arrays.fill(directSlots, 0, 1 << bitCount, -1);
    } else {
      long[] keys = keyWords[0];
      for (int id = 0; id < keyCount; id++) {
        directSlots[(int) keys[id]] = -1;
      }
    }
    keyCount = 0;
    insertedRowCount = 0;
  }

  /** Changes the key format. {@code repacker} rewrites the existing keys in their arrays. */
  void changeLayout(int newWordCount, int newBitCount, Runnable repacker) {
    int retainedCount = keyCount;
    long retainedRowCount = insertedRowCount;
    clearKeys();
    keyCount = retainedCount;
    insertedRowCount = retainedRowCount;
    if (newWordCount > keyWords.length) {
      int oldLength = keyWords.length;
      keyWords = Arrays.copyOf(keyWords, newWordCount);
      Arrays.fill(keyWords, oldLength, newWordCount, new long[0]);
    }
    wordCount = newWordCount;
    bitCount = newBitCount;
    reserveKeys(keyCount);
    repacker.run();
    rebuildIndex(keyCount);
  }

  boolean isDirect() {
    return isDirect;
  }

  /** Returns whether a lookup is so cheap that it does not pay to collapse runs of equal keys. */
  boolean isSmallAndStable() {
    return isDirect && bitCount <= MAX_CACHED_BIT_COUNT && !expectsNewKeys;
  }

  /** Returns a slot of the direct index that belongs to no key. */
  int getEmptySlot() {
    return 1 << bitCount;
  }

  /** Writes the id of each row's key to {@code ids}, adding the absent keys in row order. */
  void insertKeys(long[][] words, int rowCount, int[] ids, Buffers buffers) {
    if (wordCount > 1 || isSmallAndStable() || !hasRuns(words[0], rowCount)) {
      insertRows(words, rowCount, ids, buffers);
      return;
    }
    // A key that comes from a parent row is looked up once, not once per child.
    long[][] runKeys = {buffers.fingerprints()};
    Kernels kernels = Kernels.getCurrent();
    int runCount = kernels.findRuns(words[0], rowCount, runKeys[0], buffers.runIndexes());
    insertRows(runKeys, runCount, runIds, buffers);
    kernels.gatherInts(runIds, buffers.runIndexes(), rowCount, ids);
  }

  /** Like {@link #insertKeys}, for the keys of a direct index. */
  void insertSlots(int[] slots, int rowCount, int[] ids) {
    insertedRowCount += rowCount;
    reserveKeys((long) keyCount + rowCount);
    int previousCount = keyCount;
    if (expectsNewKeys) {
      insertWithoutBranch(slots, rowCount, ids);
    } else {
      findSlots(slots, rowCount, ids);
      int missingCount = Chunks.selectUnmatchedRows(ids, rowCount, missingRows);
      for (int index = 0; index < missingCount; index++) {
        int slot = slots[missingRows[index]];
        if (directSlots[slot] < 0) {
          keyWords[0][keyCount] = slot;
          directSlots[slot] = keyCount++;
        }
        ids[missingRows[index]] = directSlots[slot];
      }
    }
    expectsNewKeys = (keyCount - previousCount) * MAX_ROWS_PER_MISPREDICTION > rowCount;
  }

  /** Like {@link #findKeys}, for the keys of a direct index. */
  void findSlots(int[] slots, int rowCount, int[] ids) {
    Chunks.gatherInts(directSlots, slots, rowCount, ids);
  }

  /** Writes the id of each row's key to {@code ids}, or -1 if it is absent. */
  void findKeys(long[][] words, int rowCount, int[] ids, Buffers buffers) {
    if (isDirect) {
      findSlots(narrowKeys(words[0], rowCount, ids), rowCount, ids);
      return;
    }
    long[] fingerprints = computeFingerprints(words, rowCount, buffers.fingerprints());
    prefetchBuckets(fingerprints, rowCount);
    for (int row = 0; row < rowCount; row++) {
      ids[row] = (int) buckets[findBucket(words, row, fingerprints[row]) + 1] - 1;
    }
  }

  private static boolean hasRuns(long[] keys, int rowCount) {
    int sampleEnd = Math.min(rowCount, RUN_SAMPLE_SIZE);
    int repeatCount = 0;
    for (int row = 1; row < sampleEnd; row++) {
      repeatCount += keys[row] == keys[row - 1] ? 1 : 0;
    }
    return repeatCount > RUN_SAMPLE_SIZE / 4;
  }

  private void insertRows(long[][] words, int rowCount, int[] ids, Buffers buffers) {
    if (!isDirect) {
      insertedRowCount += rowCount;
      reserveKeys((long) keyCount + rowCount);
      if (2L * (keyCount + rowCount) > bucketCount) {
        rebuildIndex(keyCount + rowCount);
      }
    }
    if (isDirect) {
      insertSlots(narrowKeys(words[0], rowCount, buffers.slots()), rowCount, ids);
    } else {
      insertHashed(
          words, computeFingerprints(words, rowCount, buffers.fingerprints()), rowCount, ids);
    }
  }

  private int[] narrowKeys(long[] keys, int rowCount, int[] slots) {
    Kernels.getCurrent()
        .computeOffsets(keys, null, 0, getEmptySlot() - 1L, getEmptySlot(), rowCount, slots);
    return slots;
  }

  private void insertWithoutBranch(int[] slots, int rowCount, int[] ids) {
    int[] table = directSlots;
    long[] storedKeys = keyWords[0];
    int count = keyCount;
    for (int row = 0; row < rowCount; row++) {
      int slot = slots[row];
      int entry = table[slot];
      int newKeyMask = entry >> 31;
      storedKeys[count] = slot;
      entry &= count | ~newKeyMask;
      count -= newKeyMask;
      table[slot] = entry;
      ids[row] = entry;
    }
    keyCount = count;
  }

  private void insertHashed(long[][] words, long[] fingerprints, int rowCount, int[] ids) {
    prefetchBuckets(fingerprints, rowCount);
    long[] table = buckets;
    for (int row = 0; row < rowCount; row++) {
      int bucket = findBucket(words, row, fingerprints[row]);
      if (table[bucket + 1] == 0) {
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
          keyWords[wordIndex][keyCount] = words[wordIndex][row];
        }
        table[bucket] = fingerprints[row];
        table[bucket + 1] = ++keyCount;
      }
      ids[row] = (int) table[bucket + 1] - 1;
    }
  }

  /** Returns the offset of the bucket that holds a row's key, or of the empty one that would. */
  private int findBucket(long[][] words, int row, long fingerprint) {
    long[] table = buckets;
    int bucket = getHomeBucket(fingerprint);
    while (table[bucket + 1] != 0
        && (table[bucket] != fingerprint
            || (wordCount > 1 && !hasKey((int) table[bucket + 1] - 1, words, row)))) {
      bucket = (bucket + 2) & (2 * bucketCount - 1);
    }
    return bucket;
  }

  private boolean hasKey(int id, long[][] words, int row) {
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      if (keyWords[wordIndex][id] != words[wordIndex][row]) {
        return false;
      }
    }
    return true;
  }

  private int getHomeBucket(long fingerprint) {
    return (int) (mixBits(fingerprint) >>> 32) << 1 & (2 * bucketCount - 1);
  }

  private static long mixBits(long value) {
    long product = value * HASH_MULTIPLIER;
    return (product ^ product >>> 32) * HASH_MULTIPLIER;
  }

  /** Loads buckets in a loop without branches, in which their cache misses overlap. */
  private void prefetchBuckets(long[] fingerprints, int rowCount) {
    if (bucketCount > MAX_CACHED_BUCKET_COUNT) {
      long checksum = 0;
      for (int row = 0; row < rowCount; row++) {
        checksum += buckets[getHomeBucket(fingerprints[row])];
      }
      prefetchChecksum = checksum;
    }
  }

  /** The fingerprint of a one-word key is the key itself. */
  private long[] computeFingerprints(long[][] words, int rowCount, long[] buffer) {
    if (wordCount == 1) {
      return words[0];
    }
    for (int row = 0; row < rowCount; row++) {
      buffer[row] = computeFingerprint(words, row);
    }
    return buffer;
  }

  private long computeFingerprint(long[][] words, int row) {
    long fingerprint = words[0][row];
    for (int wordIndex = 1; wordIndex < wordCount; wordIndex++) {
      fingerprint = mixBits(fingerprint) ^ words[wordIndex][row];
    }
    return fingerprint;
  }

  private void reserveKeys(long count) {
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      keyWords[wordIndex] = limits.growArray(keyWords[wordIndex], count);
    }
  }

  /** Indexes the stored keys anew, with room for {@code capacity} keys. */
  private void rebuildIndex(int capacity) {
    Arrays.fill(buckets, 0, 2 * bucketCount, 0);
    isDirect = prefersDirectIndex();
    if (isDirect) {
      bucketCount = 0;
      int oldLength = directSlots.length;
      directSlots = limits.growArray(directSlots, getEmptySlot() + 1L);
      Arrays.fill(directSlots, oldLength, directSlots.length, -1);
      for (int id = 0; id < keyCount; id++) {
        directSlots[(int) keyWords[0][id]] = id;
      }
      return;
    }
    buckets = limits.growArray(buckets, 2L * getBucketCount(capacity));
    bucketCount = getBucketCount(capacity);
    for (int id = 0; id < keyCount; id++) {
      long fingerprint = computeFingerprint(keyWords, id);
      int bucket = findBucket(keyWords, id, fingerprint);
      buckets[bucket] = fingerprint;
      buckets[bucket + 1] = id + 1L;
    }
  }

  private boolean prefersDirectIndex() {
    if (bitCount > MAX_DIRECT_BIT_COUNT) {
      return false;
    }
    long slotCount = 1L << bitCount;
    boolean isWorthwhile =
        bitCount <= ALWAYS_DIRECT_BIT_COUNT
            || slotCount <= insertedRowCount * MAX_DIRECT_SLOTS_PER_ROW;
    return slotCount < directSlots.length
        || (isWorthwhile && slotCount * Integer.BYTES <= limits.getAvailableBytes() / 4);
  }

  /** Returns the power of two that keeps the load factor at or below one half. */
  private static int getBucketCount(int capacity) {
    return Math.clamp(Long.highestOneBit(4L * capacity - 1), MIN_BUCKET_COUNT, 1 << 30);
  }
}
