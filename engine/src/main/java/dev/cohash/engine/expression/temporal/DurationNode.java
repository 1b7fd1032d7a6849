package dev.cohash.engine.expression.temporal;

import dev.cohash.common.format.DateField;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Durations;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.scalar.ScalarFunctions;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The difference of two timestamps as {@link Durations}, or its epoch, or a comparison of it. */
public final class DurationNode extends CallNode {
  /** Microseconds are the unscaled value of seconds at this scale. */
  private static final int SECONDS_SCALE = 6;

  /** No difference of smaller magnitudes overflows, nor a difference of those differences. */
  private static final double MAX_MAGNITUDE = 0x1p61;

  private final Buffers constants = new Buffers();

  public DurationNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  public static boolean acceptsCall(Call call) {
    List<Expression> arguments = call.arguments();
    boolean readsInterval =
        !arguments.isEmpty() && arguments.getLast().type().kind() == TypeKind.INTERVAL;
    return switch (call.function()) {
      case SUBTRACT -> call.type().kind() == TypeKind.INTERVAL && !readsInterval;
      case EXTRACT -> readsInterval && extractsMicros(call);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> readsInterval;
      default -> false;
    };
  }

  /**
   * Returns whether the unscaled value of {@code call}, an EXTRACT, is the epoch in microseconds.
   */
  public static boolean extractsMicros(Call call) {
    return call.arguments().getFirst() instanceof Literal(_, String name)
        && DateField.findField(name) == DateField.EPOCH
        && call.type().kind() == TypeKind.NUMERIC
        && call.type().scale() == SECONDS_SCALE;
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    return switch (call.function()) {
      case SUBTRACT -> subtractTimestamps(rowCount);
      case EXTRACT -> findMicros(1, rowCount);
      default -> compareDurations(rowCount);
    };
  }

  private @Nullable Vector subtractTimestamps(int rowCount) {
    LongVector left = readTimestamps(0, rowCount);
    LongVector right = readTimestamps(1, rowCount);
    if (!isSmall(left) || !isSmall(right)) {
      return null;
    }
    long[] ends = left.values();
    long[] starts = right.values();
    long[] micros = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      micros[row] = ends[row] - starts[row];
    }
    boolean[] nulls = buffers.mergeNulls(left.nulls(), right.nulls(), rowCount);
    LongVector result =
        new LongVector(micros, nulls, left.min() - right.max(), left.max() - right.min());
    return new ObjectVector(new Durations(result, rowCount), nulls);
  }

  private LongVector readTimestamps(int argumentIndex, int rowCount) {
    LongVector values = (LongVector) evaluateArgument(argumentIndex);
    return isSmall(values) ? values : LongKernels.tightenBounds(values, rowCount);
  }

  private static boolean isSmall(LongVector values) {
    return LongValues.getMaxMagnitude(values) < MAX_MAGNITUDE;
  }

  private @Nullable Vector compareDurations(int rowCount) {
    LongVector left = findMicros(0, rowCount);
    LongVector right = findMicros(1, rowCount);
    if (left == null || right == null) {
      return null;
    }
    long ifLess = ScalarFunctions.matchesOrder(call.function(), -1) ? 1 : 0;
    long ifEqual = ScalarFunctions.matchesOrder(call.function(), 0) ? 1 : 0;
    long ifGreater = ScalarFunctions.matchesOrder(call.function(), 1) ? 1 : 0;
    long[] results = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      long difference = left.values()[row] - right.values()[row];
      results[row] =
          ifEqual
              ^ ((difference >>> 63) & (ifLess ^ ifEqual))
              ^ ((-difference >>> 63) & (ifGreater ^ ifEqual));
    }
    return new LongVector(results, buffers.mergeNulls(left.nulls(), right.nulls(), rowCount), 0, 1);
  }

  private @Nullable LongVector findMicros(int argumentIndex, int rowCount) {
    if (call.function() != ScalarFunction.EXTRACT
        && call.arguments().get(argumentIndex) instanceof Literal(_, Interval interval)
        && interval.getComparisonMicros().abs().doubleValue() < MAX_MAGNITUDE) {
      long[] values = constants.getLongs(rowCount);
      Arrays.fill(values, 0, rowCount, interval.getComparisonMicros().longValue());
      return new LongVector(values, null);
    }
    return Durations.findMicros(evaluateArgument(argumentIndex));
  }
}
