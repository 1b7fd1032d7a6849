package dev.cohash.engine.expression.temporal;

import static dev.cohash.common.type.Interval.MICROS_PER_DAY;

import com.google.common.math.LongMath;
import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.graph.UnaryLongNode;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** Adds a few months to a timestamp that has no time zone offset. */
public final class MonthShiftNode extends UnaryLongNode {
  public static final int MAX_MONTH_COUNT = 1200;

  private static final long MAX_SHIFT = MAX_MONTH_COUNT * 31 * MICROS_PER_DAY;

  private final int monthCount;

  public MonthShiftNode(NodeFactory factory, Call call, int monthCount) {
    super(factory, call);
    this.monthCount = monthCount;
  }

  @Override
  protected @Nullable Vector mapValues(LongVector input, int rowCount) {
    long min = LongMath.saturatedSubtract(input.min(), MAX_SHIFT);
    long max = LongMath.saturatedAdd(input.max(), MAX_SHIFT);
    if (!isInRange(min, max)) {
      return null;
    }
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      long day = Math.floorDiv(values[row], MICROS_PER_DAY);
      long shiftedDay = LocalDate.ofEpochDay(day).plusMonths(monthCount).toEpochDay();
      result[row] = values[row] + (shiftedDay - day) * MICROS_PER_DAY;
    }
    return new LongVector(result, input.nulls(), min, max);
  }
}
