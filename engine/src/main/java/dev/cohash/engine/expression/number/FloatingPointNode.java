package dev.cohash.engine.expression.number;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.scalar.NumberFunctions;
import org.jspecify.annotations.Nullable;

/** Floating-point arithmetic and functions. Only non-finite results are checked for errors. */
public final class FloatingPointNode extends CallNode {

  public FloatingPointNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    if (!(evaluateArgument(0) instanceof DoubleVector left
        && evaluateArgument(call.arguments().size() - 1) instanceof DoubleVector right)) {
      return null;
    }
    double[] result = buffers.getDoubles(rowCount);
    combineValues(call.function(), left.values(), right.values(), result, rowCount);
    if (call.type().kind() == TypeKind.REAL) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        result[rowIndex] = (float) result[rowIndex];
      }
    }
    boolean[] nulls = buffers.mergeNulls(left.nulls(), right.nulls(), rowCount);
    if (LongValues.containsNonFinite(result, rowCount)) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        if (!Double.isFinite(result[rowIndex]) && (nulls == null || !nulls[rowIndex])) {
          computeRow(rowIndex);
        }
      }
    }
    return new DoubleVector(result, nulls);
  }

  private static void combineValues(
      ScalarFunction function, double[] left, double[] right, double[] result, int rowCount) {
    switch (function) {
      case ADD -> {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          result[rowIndex] = left[rowIndex] + right[rowIndex];
        }
      }
      case SUBTRACT -> {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          result[rowIndex] = left[rowIndex] - right[rowIndex];
        }
      }
      case MULTIPLY -> {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          result[rowIndex] = left[rowIndex] * right[rowIndex];
        }
      }
      case DIVIDE -> {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          result[rowIndex] = left[rowIndex] / right[rowIndex];
        }
      }
      default -> {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          result[rowIndex] =
              NumberFunctions.computeUnchecked(function, left[rowIndex], right[rowIndex]);
        }
      }
    }
  }
}
