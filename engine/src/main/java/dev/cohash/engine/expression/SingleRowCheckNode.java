package dev.cohash.engine.expression;

import dev.cohash.common.expression.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import org.jspecify.annotations.Nullable;

/** Passes the value of a scalar subquery through, for a batch in which no row count exceeds 1. */
final class SingleRowCheckNode extends CallNode {
  SingleRowCheckNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  @Override
  @Nullable Vector runKernel(int rowCount) {
    LongVector rowCounts = (LongVector) evaluateArgument(0);
    return LongKernels.tightenBounds(rowCounts, rowCount).max() <= 1 ? evaluateArgument(1) : null;
  }
}
