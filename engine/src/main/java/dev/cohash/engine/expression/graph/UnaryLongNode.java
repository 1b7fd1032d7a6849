package dev.cohash.engine.expression.graph;

import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.rewrite.CallRewriter;
import org.jspecify.annotations.Nullable;

/** A call whose only variable argument is long-encoded, with a kernel that depends on bounds. */
public abstract class UnaryLongNode extends CallNode {
  protected final int argumentIndex;

  protected UnaryLongNode(NodeFactory factory, Call call) {
    super(factory, call);
    argumentIndex = CallRewriter.findOnlyVariableArgument(call);
  }

  /** Returns the result, or null if the bounds of {@code input} do not prove the kernel safe. */
  protected abstract @Nullable Vector mapValues(LongVector input, int rowCount);

  @Override
  protected final @Nullable Vector runKernel(int rowCount) {
    if (!(evaluateArgument(argumentIndex) instanceof LongVector input)) {
      return null;
    }
    Vector result = mapValues(input, rowCount);
    return result != null
        ? result
        : mapValues(LongKernels.tightenBounds(input, rowCount), rowCount);
  }

  /** Returns whether {@code [min, max]} is in the range of the result type. */
  protected final boolean isInRange(long min, long max) {
    return min >= TypeLimits.getMinEncoded(call.type())
        && max <= TypeLimits.getMaxEncoded(call.type());
  }
}
