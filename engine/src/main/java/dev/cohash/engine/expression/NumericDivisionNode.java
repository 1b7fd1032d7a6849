package dev.cohash.engine.expression;

import dev.cohash.common.expression.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.scalar.NumericMath;
import org.jspecify.annotations.Nullable;

/** Division of long-encoded numerics. The result is boxed, since its scale varies by row. */
final class NumericDivisionNode extends CallNode {
  NumericDivisionNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  @Override
  @Nullable Vector runKernel(int rowCount) {
    if (!(evaluateArgument(0) instanceof LongVector left
        && evaluateArgument(1) instanceof LongVector right)) {
      return null;
    }
    int leftScale = call.arguments().getFirst().type().scale();
    int rightScale = call.arguments().getLast().type().scale();
    @Nullable Object[] quotients = new Object[rowCount];
    boolean[] nulls = buffers.getFlags(rowCount);
    boolean hasNulls = false;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long divisor = right.values()[rowIndex];
      if (!left.isNull(rowIndex) && !right.isNull(rowIndex)) {
        quotients[rowIndex] =
            divisor == 0
                ? computeRow(rowIndex)
                : NumericMath.divideUnscaled(
                    left.values()[rowIndex], leftScale, divisor, rightScale);
      }
      nulls[rowIndex] = quotients[rowIndex] == null;
      hasNulls |= nulls[rowIndex];
    }
    return new ObjectVector(quotients, hasNulls ? nulls : null);
  }
}
