package dev.cohash.engine.column;

import dev.cohash.common.type.Interval;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** The intervals between timestamps, as microseconds. */
public record Durations(LongVector micros, int rowCount) implements UnboxedRows {
  /** Returns the microseconds of {@code vector}, or null unless it is in this form. */
  public static @Nullable LongVector findMicros(Vector vector) {
    return vector instanceof ObjectVector objects
            && objects.findUnboxed() instanceof Durations durations
        ? durations.micros
        : null;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public int compareRows(int row, int otherRow) {
    return Long.compare(micros.values()[row], micros.values()[otherRow]);
  }

  @Override
  public Interval boxRow(int row) {
    return Interval.fromDuration(micros.values()[row]);
  }
}
