package dev.cohash.engine.group;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.Offsets;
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

  /** A row's field is {@code offset + base}, and an outlier unless that is in {@code [0, max]}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Field(int[] offsets, int base, int max, boolean isInside) {}

  /** With offsets below 2^31, a base that is nearer than this cannot wrap into a field. */
  private static final long MAX_BASE_DISTANCE = 1 << 30;

  private final int keyCount;
  private int[] narrowedCodes = {};

  SlotPacker(int keyCount) {
    this.keyCount = keyCount;
  }

  /** The columns of {@code codes} are long vectors. */
  Outcome packSlots(KeyLayout layout, ColumnSource codes, int rowCount, int[] slots) {
    int emptySlot = 1 << layout.getBitCount();
    boolean isInside = true;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      KeyRange range = layout.getRange(keyIndex);
      Field field = range.isEmpty() ? null : readField(keyIndex, range, codes, rowCount);
      if (field == null) {
        return Outcome.UNSUPPORTED;
      }
      int keptBits = keyIndex == 0 ? 0 : -1;
      int shift = layout.getShift(keyIndex);
      isInside &= field.isInside;
      if (isInside) {
        addField(field.offsets, field.base, shift, keptBits, rowCount, slots);
      } else {
        addCheckedField(
            field.offsets, field.base, field.max, shift, keptBits, emptySlot, rowCount, slots);
      }
    }
    return keyCount == 0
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

  private @Nullable Field readField(
      int keyIndex, KeyRange range, ColumnSource source, int rowCount) {
    int span = (int) (range.max() - range.min());
    Offsets offsets = source.findOffsets(keyIndex);
    if (offsets != null && isNear(offsets.min(), range.min())) {
      int base = (int) (offsets.min() - range.min());
      return new Field(offsets.values(), base, span, base >= 0 && offsets.max() <= range.max());
    }
    LongVector codes = (LongVector) source.getColumn(keyIndex);
    narrowedCodes = narrowedCodes.length == 0 ? new int[CHUNK_SIZE] : narrowedCodes;
    int[] output = narrowedCodes;
    boolean[] nulls = codes.nulls();
    boolean isInside = range.containsBounds(codes) && (nulls == null || range.isNullable());
    // The bit for NULL is the next one above the value.
    int nullField = span + 1;
    if (isInside) {
      var _ =
          Offsets.narrowValues(
              new LongVector(codes.values(), nulls, range.min(), range.max()), rowCount, output);
      if (nulls != null) {
        Kernels.getCurrent().replaceFlagged(output, nulls, nullField, rowCount, output);
      }
      return new Field(output, 0, nullField, true);
    }
    Kernels.getCurrent()
        .computeOffsets(codes.values(), nulls, range.min(), range.max(), -1, rowCount, output);
    if (nulls != null && range.isNullable()) {
      for (int row = 0; row < rowCount; row++) {
        output[row] += (nulls[row] ? 1 : 0) * (nullField + 1);
      }
    }
    return new Field(output, 0, nullField, false);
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
