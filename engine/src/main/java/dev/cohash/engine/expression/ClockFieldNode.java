package dev.cohash.engine.expression;

import dev.cohash.common.expression.Call;
import dev.cohash.common.format.DateField;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;

/** The hour or the minute of a timestamp. */
final class ClockFieldNode extends UnaryLongNode {
  private static final long MICROS_PER_MINUTE = 60_000_000;
  private static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;

  private final boolean isHour;

  ClockFieldNode(NodeFactory factory, Call call, DateField field) {
    super(factory, call);
    isHour = field == DateField.HOUR;
  }

  @Override
  Vector mapValues(LongVector input, int rowCount) {
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] =
          isHour
              ? Math.floorMod(values[rowIndex], 24 * MICROS_PER_HOUR) / MICROS_PER_HOUR
              : Math.floorMod(values[rowIndex], MICROS_PER_HOUR) / MICROS_PER_MINUTE;
    }
    return new LongVector(result, input.nulls(), 0, isHour ? 23 : 59);
  }
}
