package dev.cohash.engine.dimension;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.vector.LongVector;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.engine.column.Offsets;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Indexes one dense integer column by its offset from {@code min}. */
final class DirectKeyIndex implements KeyIndex {
  /** Up to this density, the array is no larger than twice a {@link PerfectHashIndex}. */
  private static final int MAX_SLOTS_PER_ROW = 6;

  private final long min;
  private final long max;

  /** The last element stands for all other keys. Null if each offset is the ordinal. */
  private final int @Nullable [] ordinalsByOffset;

  private DirectKeyIndex(long min, long max, int @Nullable [] ordinalsByOffset) {
    this.min = min;
    this.max = max;
    this.ordinalsByOffset = ordinalsByOffset;
  }

  /** Returns a builder if the stored bounds of {@code columns} prove them dense. */
  static Optional<StepwiseBuilder<KeyIndex>> findBuilder(
      TableSnapshot table, List<TableColumn> columns, ArrayAllocator allocator) {
    TableColumn column = columns.getFirst();
    if (columns.size() > 1 || !column.type().kind().isInteger()) {
      return Optional.empty();
    }
    ValueBounds bounds = column.createReader().readBounds(table, 0, table.getOrdinalCount());
    return NarrowColumn.canSpan(bounds.min(), bounds.max())
            && bounds.max() - bounds.min() < (long) MAX_SLOTS_PER_ROW * table.getOrdinalCount()
        ? Optional.of(new Builder(column, bounds, allocator))
        : Optional.empty();
  }

  @Override
  public boolean findOrdinals(ColumnSource keys, int rowCount, Buffers buffers, int[] ordinals) {
    int outlierOffset = ordinalsByOffset == null ? NO_ROW : (int) (max - min) + 1;
    boolean areInside = Offsets.rebaseColumn(keys, 0, min, max, outlierOffset, rowCount, ordinals);
    if (ordinalsByOffset != null) {
      Chunks.gatherInts(ordinalsByOffset, ordinals, rowCount, ordinals);
    }
    return areInside && ordinalsByOffset == null;
  }

  private static final class Builder implements StepwiseBuilder<KeyIndex> {
    private final TableColumn column;
    private final ValueBounds bounds;
    private final ArrayAllocator allocator;
    private int[] ordinalsByOffset = {};
    private int nextOrdinal;

    /** The live rows whose offset is their ordinal. */
    private int alignedCount;

    Builder(TableColumn column, ValueBounds bounds, ArrayAllocator allocator) {
      this.column = column;
      this.bounds = bounds;
      this.allocator = allocator;
    }

    @Override
    public @Nullable Result<KeyIndex> runStep(TableSnapshot table) {
      long slotCount = bounds.max() - bounds.min() + 1;
      if (nextOrdinal == 0) {
        ordinalsByOffset = allocator.growArray(ordinalsByOffset, slotCount + 1);
        Arrays.fill(ordinalsByOffset, NO_ROW);
      }
      int count = Math.min(CHUNK_SIZE, table.getOrdinalCount() - nextOrdinal);
      LongVector keys = (LongVector) column.createReader().readRange(table, nextOrdinal, count);
      int[] liveOrdinals = new int[count];
      int liveCount = table.selectLiveRows(nextOrdinal, count, liveOrdinals);
      for (int index = 0; index < liveCount; index++) {
        int ordinal = liveOrdinals[index];
        if (!keys.isNull(ordinal - nextOrdinal)) {
          int offset = (int) (keys.values()[ordinal - nextOrdinal] - bounds.min());
          if (ordinalsByOffset[offset] != NO_ROW) {
            return Result.createEmpty();
          }
          ordinalsByOffset[offset] = ordinal;
          alignedCount += offset == ordinal ? 1 : 0;
        }
      }
      nextOrdinal += count;
      if (nextOrdinal < table.getOrdinalCount()) {
        return null;
      }
      return alignedCount == slotCount
          ? new Result<>(new DirectKeyIndex(bounds.min(), bounds.max(), null), 0)
          : new Result<>(
              new DirectKeyIndex(bounds.min(), bounds.max(), ordinalsByOffset),
              (long) ordinalsByOffset.length * Integer.BYTES);
    }
  }
}
