package dev.cohash.engine.expression.conditional;

import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.NodeFactory;
import org.jspecify.annotations.Nullable;

/** Passes the value of a scalar subquery through, for a batch in which no row count exceeds 1. */
public final class SingleRowCheckNode extends CallNode {
  public SingleRowCheckNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    LongVector rowCounts = (LongVector) evaluateArgument(0);
    return LongKernels.tightenBounds(rowCounts, rowCount).max() <= 1 ? evaluateArgument(1) : null;
  }
}
