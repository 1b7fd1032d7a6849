package dev.cohash.engine.scan;

import dev.cohash.storage.table.ValueBounds;

/**
 * Accepts the rows whose long-encoded value is not NULL and lies in {@code [min, max]}.
 *
 * @param outputIndex the position of the column among the outputs of the scan
 */
public record ColumnRange(int outputIndex, long min, long max) {
  ColumnRange intersectRange(ColumnRange other) {
    long greaterMin = Math.max(min, other.min);
    long lesserMax = Math.min(max, other.max);
    return new ColumnRange(outputIndex, greaterMin, lesserMax);
  }

  boolean acceptsNone(ValueBounds bounds) {
    return Math.max(min, bounds.min()) > Math.min(max, bounds.max());
  }

  boolean acceptsAll(ValueBounds bounds) {
    return !bounds.mayHaveNulls() && bounds.min() >= min && bounds.max() <= max;
  }
}
