package dev.cohash.engine.expression.temporal;

import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.graph.UnaryLongNode;
import org.jspecify.annotations.Nullable;

/** Truncates a timestamp to a unit of constant length, such as the hour. */
public final class ClockTruncationNode extends UnaryLongNode {
  private final long unitMicros;

  public ClockTruncationNode(NodeFactory factory, Call call, long unitMicros) {
    super(factory, call);
    this.unitMicros = unitMicros;
  }

  @Override
  protected @Nullable Vector mapValues(LongVector input, int rowCount) {
    if (!isInRange(input.min(), input.max())) {
      return null;
    }
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      result[row] = truncateMicros(values[row]);
    }
    return new LongVector(
        result, input.nulls(), truncateMicros(input.min()), truncateMicros(input.max()));
  }

  private long truncateMicros(long micros) {
    return micros - Math.floorMod(micros, unitMicros);
  }
}
