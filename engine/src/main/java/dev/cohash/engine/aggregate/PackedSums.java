package dev.cohash.engine.aggregate;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import com.google.common.collect.ObjectArrays;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.kernel.Kernels;

/**
 * Adds the words of a {@link SumLayout} by slot. The words of a full slot, and finally those of
 * every used slot, are evicted, and passed to a consumer in batches.
 */
final class PackedSums {
  private static final int MASKED_SLOT_COUNT = 4;

  interface EvictionConsumer {
    /** May call {@link #unpackSums}. A slot may occur several times, and no count is 0. */
    void consumeSums(int[] slots, long[] counts, int sumCount);
  }

  private final ExecutionLimits limits;
  private final EvictionConsumer consumer;
  private final int[] evictedSlots = new int[CHUNK_SIZE];
  private final long[] evictedCounts = new long[CHUNK_SIZE];
  private SumLayout layout;
  private int slotCount;
  private int evictedCount;

  /** No slot holds more rows than this. */
  private int maxSlotRowCount;

  // Each is indexed by word first.
  private long[][] sums = {};
  private long[][] rowWords = {};
  private long[][] evictedWords = {};

  PackedSums(SumLayout layout, ExecutionLimits limits, EvictionConsumer consumer) {
    this.layout = layout;
    this.limits = limits;
    this.consumer = consumer;
  }

  /** Requires that no row has been added since {@link #evictAllSlots}. */
  void setLayout(SumLayout layout) {
    this.layout = layout;
  }

  SumLayout getLayout() {
    return layout;
  }

  /** Returns whether {@code slotLimit} slots would leave most of the free memory to the query. */
  boolean hasMemoryForSlots(int slotLimit) {
    return (sums.length > 0 && slotLimit <= sums[0].length)
        || (long) slotLimit * layout.getWordCount() * Long.BYTES <= limits.getAvailableBytes() / 8;
  }

  /** Adds the current chunk. {@code slots} are below {@code slotLimit}, and unread if that is 1. */
  void addRows(int[] slots, int slotLimit, int rowCount) {
    addRows(slots, new Kernels.Bounds(0, slotLimit - 1L), slotLimit, rowCount);
  }

  /** The same for {@code slots} that lie in {@code range}. */
  void addRows(int[] slots, Kernels.Bounds range, int slotLimit, int rowCount) {
    slotCount = Math.max(slotCount, slotLimit);
    int wordCount = layout.getWordCount();
    while (sums.length < wordCount) {
      sums = ObjectArrays.concat(sums, new long[0]);
      rowWords = ObjectArrays.concat(rowWords, limits.growArray(new long[0], CHUNK_SIZE));
      evictedWords = ObjectArrays.concat(evictedWords, limits.growArray(new long[0], CHUNK_SIZE));
    }
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      sums[wordIndex] =
          limits.growArray(
              sums[wordIndex], slotCount + (isNarrowRange(range) ? MASKED_SLOT_COUNT : 0L));
      layout.computeWords(wordIndex, rowCount, rowWords[wordIndex]);
    }
    for (int start = 0; start < rowCount; ) {
      start =
          slotLimit == 1
              ? addToOnlySlot(start, rowCount)
              : addToSlots(slots, range, start, rowCount);
    }
  }

  void evictAllSlots() {
    evictSlotsAbove(0);
    slotCount = 0;
    consumeEvictedSums();
  }

  /** Writes the sums of one summand, for the batch that the consumer is receiving. */
  void unpackSums(int summandIndex, long[] output) {
    layout.unpackSums(summandIndex, evictedWords, evictedCounts, evictedCount, output);
  }

  /** Adds as many rows from {@code start} as any slot can take, and returns the next row. */
  private int addToSlots(int[] slots, Kernels.Bounds range, int start, int rowCount) {
    int capacity = layout.getMaxRowCount();
    if (maxSlotRowCount == capacity) {
      maxSlotRowCount =
          layout.getRowCount(Kernels.getCurrent().computeBounds(sums[0], slotCount).max());
      if (maxSlotRowCount > capacity / 2) {
        evictSlotsAbove(capacity / 8);
      }
    }
    int end = Math.min(rowCount, start + capacity - maxSlotRowCount);
    for (int wordIndex = 0; wordIndex < layout.getWordCount(); wordIndex++) {
      if (isNarrowRange(range)) {
        addWordsByMask(rowWords[wordIndex], slots, range, start, end, sums[wordIndex]);
      } else {
        addWords(rowWords[wordIndex], slots, start, end, sums[wordIndex]);
      }
    }
    maxSlotRowCount += end - start;
    return end;
  }

  /** Evicts the sums of as many rows from {@code start} as fit, and returns the next row. */
  private int addToOnlySlot(int start, int rowCount) {
    int end = Math.min(rowCount, start + layout.getMaxRowCount());
    for (int wordIndex = 0; wordIndex < layout.getWordCount(); wordIndex++) {
      evictedWords[wordIndex][evictedCount] =
          Kernels.getCurrent().sumLongs(rowWords[wordIndex], start, end);
    }
    completeEviction(0);
    return end;
  }

  /** Returns whether slots in {@code range} are summed in registers, and so need no stripes. */
  static boolean isNarrowRange(Kernels.Bounds range) {
    return range.max() - range.min() < Math.max(1, Kernels.getCurrent().getMaxMaskedSlotCount());
  }

  private static void addWordsByMask(
      long[] words, int[] slots, Kernels.Bounds range, int start, int end, long[] sums) {
    if (range.min() == range.max()) {
      sums[(int) range.min()] += Kernels.getCurrent().sumLongs(words, start, end);
      return;
    }
    for (int slot = (int) range.min(); slot <= range.max(); slot += MASKED_SLOT_COUNT) {
      Kernels.getCurrent().addToFourSlots(words, slots, slot, start, end, sums);
    }
  }

  private static void addWords(long[] words, int[] slots, int start, int end, long[] sums) {
    for (int row = start; row < end; row++) {
      sums[slots[row]] += words[row];
    }
  }

  private void evictSlotsAbove(int rowCount) {
    for (int slot = 0; slot < slotCount; slot++) {
      if (layout.getRowCount(sums[0][slot]) > rowCount) {
        evictSlot(slot);
      }
    }
    maxSlotRowCount = rowCount;
  }

  private void evictSlot(int slot) {
    for (int wordIndex = 0; wordIndex < layout.getWordCount(); wordIndex++) {
      evictedWords[wordIndex][evictedCount] = sums[wordIndex][slot];
      sums[wordIndex][slot] = 0;
    }
    completeEviction(slot);
  }

  private void completeEviction(int slot) {
    evictedSlots[evictedCount++] = slot;
    if (evictedCount == CHUNK_SIZE) {
      consumeEvictedSums();
    }
  }

  private void consumeEvictedSums() {
    if (evictedCount > 0) {
      layout.unpackCounts(evictedWords[0], evictedCount, evictedCounts);
      consumer.consumeSums(evictedSlots, evictedCounts, evictedCount);
      evictedCount = 0;
    }
  }
}
