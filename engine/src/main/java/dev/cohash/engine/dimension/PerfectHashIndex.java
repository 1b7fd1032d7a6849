package dev.cohash.engine.dimension;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Indexes any keys without collisions, as PTHash does (Pibiri and Trani, 2021). A hash selects a
 * bucket of about three keys, whose <em>pilot</em> was chosen so that each of them has its own
 * slot. A lookup is thus three loads without a branch: the pilot, the slot's ordinal, and that
 * row's key. Consecutive buckets form a <em>part</em> with its own slots, which is built within the
 * L2 cache.
 */
final class PerfectHashIndex implements KeyIndex {
  static final int BUCKETS_PER_PART = 1 << 13;

  private final List<KeyColumn> columns;
  private final char[] pilots;
  private final int slotsPerPart;

  /** An unused slot has the ordinal of another slot. */
  private final int[] ordinalsBySlot;

  PerfectHashIndex(List<KeyColumn> columns, char[] pilots, int slotsPerPart, int[] ordinalsBySlot) {
    this.columns = columns;
    this.pilots = pilots;
    this.slotsPerPart = slotsPerPart;
    this.ordinalsBySlot = ordinalsBySlot;
  }

  /** Maps the high bits of {@code hash} to {@code [0, count)}. */
  static int reduceHash(long hash, int count) {
    return (int) (((hash >>> 32) * count) >>> 32);
  }

  static int computeSlotInPart(long hash, int pilot, int slotsPerPart) {
    return reduceHash((hash ^ pilot * 0xD6E8FEB86659FD93L) * 0x9E3779B97F4A7C15L, slotsPerPart);
  }

  @Override
  public boolean findOrdinals(ColumnSource keys, int rowCount, Buffers buffers, int[] ordinals) {
    buffers.hashes = buffers.hashes.length == 0 ? new long[CHUNK_SIZE] : buffers.hashes;
    Arrays.fill(buffers.hashes, 0, rowCount, 0);
    Vector[] vectors = new Vector[columns.size()];
    for (int index = 0; index < vectors.length; index++) {
      vectors[index] = columns.get(index).convertKeys(keys.getColumn(index), rowCount);
      columns.get(index).hashRows(vectors[index], rowCount, buffers.hashes);
    }
    computeSlots(buffers.hashes, rowCount, ordinals);
    Chunks.gatherInts(ordinalsBySlot, ordinals, rowCount, ordinals);
    for (int index = 0; index < vectors.length; index++) {
      columns.get(index).rejectMismatches(vectors[index], rowCount, ordinals);
      boolean[] nulls = vectors[index].nulls();
      if (nulls != null) {
        Kernels.getCurrent().replaceFlagged(ordinals, nulls, NO_ROW, rowCount, ordinals);
      }
    }
    return Kernels.getCurrent().combineBits(ordinals, rowCount) >= 0;
  }

  @Override
  public long @Nullable [] findSparseKeys() {
    return columns.size() == 1 && columns.getFirst() instanceof KeyColumn.Longs longs
        ? longs.values()
        : null;
  }

  /** The pilots are loaded in a short loop of their own, in which more cache misses overlap. */
  private void computeSlots(long[] hashes, int rowCount, int[] slots) {
    int bucketCount = pilots.length;
    for (int row = 0; row < rowCount; row++) {
      slots[row] = reduceHash(hashes[row], bucketCount);
    }
    for (int row = 0; row < rowCount; row++) {
      slots[row] = pilots[slots[row]];
    }
    int partCount = bucketCount / BUCKETS_PER_PART;
    for (int row = 0; row < rowCount; row++) {
      slots[row] =
          reduceHash(hashes[row], partCount) * slotsPerPart
              + computeSlotInPart(hashes[row], slots[row], slotsPerPart);
    }
  }
}
