package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.expression.ColumnSource;
import dev.cohash.engine.expression.Offsets;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/**
 * Computes the slots of a chunk of keys in 32-bit lanes, for a {@link KeyLayout} of at most 30
 * bits. A key that the layout cannot hold gets the empty slot. Not thread-safe.
 */
final class SlotPacker {
  enum Outcome {
    /** The keys need the general packing, and nothing valid was written. */
    UNSUPPORTED,
    ALL_INSIDE,
    MAY_HAVE_OUTLIERS
  }

  /** With offsets below 2^31, a base that is nearer than this cannot wrap into a field. */
  private static final long MAX_BASE_DISTANCE = 1 << 30;

  private final KeyDictionary.Encoder[] encoders;
  private int[] narrowedCodes = {};

  SlotPacker(KeyDictionary.Encoder[] encoders) {
    this.encoders = encoders;
  }

  Outcome packSlots(KeyLayout layout, ColumnSource keys, int rowCount, int[] slots) {
    int emptySlot = 1 << layout.getBitCount();
    boolean isInside = true;
    for (int keyIndex = 0; keyIndex < encoders.length; keyIndex++) {
      KeyRange range = layout.getRange(keyIndex);
      Offsets offsets = range.isEmpty() ? null : findOffsets(keyIndex, range, keys, rowCount);
      if (offsets == null || !isNear(offsets.min(), range.min())) {
        return Outcome.UNSUPPORTED;
      }
      int base = (int) (offsets.min() - range.min());
      int span = (int) (range.max() - range.min());
      int keptBits = keyIndex == 0 ? 0 : -1;
      int shift = layout.getShift(keyIndex);
      isInside &= base >= 0 && offsets.max() <= range.max();
      if (isInside) {
        addField(offsets.values(), base, shift, keptBits, rowCount, slots);
      } else {
        addCheckedField(offsets.values(), base, span, shift, keptBits, emptySlot, rowCount, slots);
      }
    }
    return encoders.length == 0
        ? Outcome.UNSUPPORTED
        : isInside ? Outcome.ALL_INSIDE : Outcome.MAY_HAVE_OUTLIERS;
  }

  /** Returns whether one of {@code slots} is {@code emptySlot}, which is a power of two. */
  static boolean containsOutlier(int[] slots, int rowCount, int emptySlot) {
    return (Kernels.getCurrent().combineBits(slots, rowCount) & emptySlot) != 0;
  }

  private static boolean isNear(long left, long right) {
    return Long.compareUnsigned(Math.max(left, right) - Math.min(left, right), MAX_BASE_DISTANCE)
        < 0;
  }

  /** An offset may be -1, for a code outside {@code range}; the bounds then exceed that range. */
  private @Nullable Offsets findOffsets(
      int keyIndex, KeyRange range, ColumnSource keys, int rowCount) {
    Offsets offsets = encoders[keyIndex].findOffsets(keys, keyIndex, rowCount);
    if (offsets != null) {
      return offsets;
    }
    LongVector codes = encoders[keyIndex].encodeKeys(keys.getColumn(keyIndex), rowCount);
    if ((codes.nulls() != null && range.isNullable()) || range.max() == Long.MAX_VALUE) {
      return null;
    }
    narrowedCodes = narrowedCodes.length == 0 ? new int[CHUNK_SIZE] : narrowedCodes;
    Kernels.getCurrent()
        .computeOffsets(
            codes.values(), codes.nulls(), range.min(), range.max(), -1, rowCount, narrowedCodes);
    boolean isInside = codes.nulls() == null && range.containsBounds(codes);
    return new Offsets(narrowedCodes, range.min(), isInside ? range.max() : range.max() + 1);
  }

  private static void addField(
      int[] offsets, int base, int shift, int keptBits, int rowCount, int[] slots) {
    for (int row = 0; row < rowCount; row++) {
      slots[row] = (slots[row] & keptBits) | (offsets[row] + base) << shift;
    }
  }

  private static void addCheckedField(
      int[] offsets,
      int base,
      int span,
      int shift,
      int keptBits,
      int emptySlot,
      int rowCount,
      int[] slots) {
    for (int row = 0; row < rowCount; row++) {
      int field = offsets[row] + base;
      int outlierMask = (field | (span - field)) >> 31;
      int slot =
          (slots[row] & keptBits) | (field << shift & ~outlierMask) | (emptySlot & outlierMask);
      slots[row] = Math.min(slot, emptySlot);
    }
  }
}
