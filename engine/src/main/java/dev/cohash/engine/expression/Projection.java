package dev.cohash.engine.expression;

import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.ColumnSource;
import dev.cohash.engine.column.Offsets;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions over successive batches, reusing its buffers. Not thread-safe. */
public interface Projection {
  /** Starts a batch, and invalidates the vectors that were returned for the previous one. */
  void bindRows(ColumnSource source, int rowCount);

  /** Returns the values of one expression, computing them at most once per batch. */
  Vector evaluateColumn(int expressionIndex);

  /** Returns the same values as offsets, or null unless that is possible and no slower. */
  @Nullable Offsets findOffsets(int expressionIndex);

  /** See {@link ColumnSource#findCodes}. */
  @Nullable Codes findCodes(int expressionIndex);
}
