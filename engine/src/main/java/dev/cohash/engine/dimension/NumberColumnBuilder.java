package dev.cohash.engine.dimension;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.NarrowCodes;
import dev.cohash.engine.column.NarrowColumn;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import org.jspecify.annotations.Nullable;

/** Decodes a column of longs or doubles. The stored bounds decide whether it is narrow. */
final class NumberColumnBuilder implements StepwiseBuilder<CachedColumn> {
  private final TableColumn column;
  private final ArrayAllocator allocator;
  private ValueBounds bounds = new ValueBounds(0, 0, false);
  private @Nullable NarrowCodes codes;
  private long[] longs = {};
  private double[] doubles = {};
  private boolean[] nulls = {};
  private int nextOrdinal;

  NumberColumnBuilder(TableColumn column, ArrayAllocator allocator) {
    this.column = column;
    this.allocator = allocator;
  }

  @Override
  public @Nullable Result<CachedColumn> runStep(TableSnapshot table) {
    int rowCount = table.getOrdinalCount();
    if (nextOrdinal == 0) {
      bounds = column.createReader().readBounds(table, 0, rowCount);
      if (NarrowColumn.canSpan(bounds.min(), bounds.max())) {
        codes = NarrowCodes.createCodes(rowCount, bounds.max() - bounds.min(), allocator);
      }
    }
    int count = Math.min(CHUNK_SIZE, rowCount - nextOrdinal);
    Vector chunk = column.createReader().readRange(table, nextOrdinal, count);
    if (codes != null && chunk instanceof LongVector) {
      int[] buffer = new int[count];
      NarrowColumn.encodeRows(chunk, bounds.min(), count, buffer);
      codes.setCodes(buffer, count, null, nextOrdinal);
    } else if (codes != null || !appendWideRows(chunk, count, rowCount)) {
      return Result.createEmpty();
    }
    nextOrdinal += count;
    return nextOrdinal < rowCount ? null : createResult(rowCount);
  }

  /** Returns false for boxed values. */
  private boolean appendWideRows(Vector chunk, int count, int rowCount) {
    if (chunk instanceof LongVector vector) {
      longs = allocator.growArray(longs, rowCount);
      System.arraycopy(vector.values(), 0, longs, nextOrdinal, count);
    } else if (chunk instanceof DoubleVector vector) {
      doubles = allocator.growArray(doubles, rowCount);
      System.arraycopy(vector.values(), 0, doubles, nextOrdinal, count);
    } else {
      return false;
    }
    if (chunk.nulls() != null) {
      nulls = allocator.growArray(nulls, rowCount);
      System.arraycopy(chunk.nulls(), 0, nulls, nextOrdinal, count);
    }
    return true;
  }

  private Result<CachedColumn> createResult(int rowCount) {
    if (codes != null) {
      return new Result<>(
          new CachedColumn.Narrow(
              new NarrowColumn(codes, bounds.min(), bounds.max(), bounds.mayHaveNulls(), null)),
          NarrowCodes.countBytes(rowCount, bounds.max() - bounds.min()));
    }
    boolean[] flags = nulls.length == 0 ? null : nulls;
    long max = Math.max(bounds.min(), bounds.max());
    return new Result<>(
        new CachedColumn.Wide(
            doubles.length > 0
                ? new DoubleVector(doubles, flags)
                : new LongVector(longs, flags, Math.min(bounds.min(), bounds.max()), max)),
        (long) rowCount * Long.BYTES + nulls.length);
  }
}
