package dev.cohash.engine.expression.number;

import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.graph.UnaryLongNode;
import org.jspecify.annotations.Nullable;

/** A cast of an integer or a fixed-scale numeric to double precision. */
public final class LongToDoubleNode extends UnaryLongNode {
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  private final long divisor;

  public LongToDoubleNode(NodeFactory factory, Call call, long divisor) {
    super(factory, call);
    this.divisor = divisor;
  }

  /** The quotient of two exact doubles is correctly rounded. */
  @Override
  protected @Nullable Vector mapValues(LongVector input, int rowCount) {
    if (divisor != 1 && (input.min() < -MAX_EXACT_DOUBLE || input.max() > MAX_EXACT_DOUBLE)) {
      return null;
    }
    long[] values = input.values();
    double[] result = buffers.getDoubles(rowCount);
    double scaleFactor = (double) divisor;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = (double) values[rowIndex] / scaleFactor;
    }
    return new DoubleVector(result, input.nulls());
  }
}
