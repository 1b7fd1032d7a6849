package dev.cohash.engine.expression.number;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.NodeFactory;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * GREATEST or LEAST of floating-point arguments. NULL arguments are ignored, NaN is the greatest
 * value, and of two zeros the first is the result.
 */
public final class DoubleExtremeNode extends CallNode {
  /** Is -1 for LEAST, which reverses the order of encoded values. */
  private final long complement;

  public DoubleExtremeNode(NodeFactory factory, Call call) {
    super(factory, call);
    complement = call.function() == ScalarFunction.GREATEST ? 0 : -1;
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    double[] result = buffers.getDoubles(rowCount);
    long[] resultCodes = buffers.getLongs(rowCount);
    boolean[] nulls = buffers.getFlags(rowCount);
    Arrays.fill(nulls, 0, rowCount, true);
    boolean mayBeNull = true;
    for (int index = 0; index < call.arguments().size(); index++) {
      if (!(evaluateArgument(index) instanceof DoubleVector argument)) {
        return null;
      }
      double[] values = argument.values();
      boolean[] argumentNulls = argument.nulls();
      mayBeNull &= argumentNulls != null;
      for (int row = 0; row < rowCount; row++) {
        long code = LongValues.encodeDouble(values[row]) ^ complement;
        if ((argumentNulls == null || !argumentNulls[row])
            && (nulls[row] || code > resultCodes[row])) {
          result[row] = values[row];
          resultCodes[row] = code;
          nulls[row] = false;
        }
      }
    }
    return new DoubleVector(result, mayBeNull ? nulls : null);
  }
}
