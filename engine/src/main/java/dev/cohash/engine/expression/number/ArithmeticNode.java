package dev.cohash.engine.expression.number;

import static com.google.common.math.LongMath.saturatedAdd;
import static com.google.common.math.LongMath.saturatedMultiply;
import static com.google.common.math.LongMath.saturatedSubtract;

import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.Term;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** Arithmetic on two long-encoded vectors. Their bounds replace per-row overflow checks. */
public final class ArithmeticNode extends CallNode {
  public ArithmeticNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  /** Returns whether bounds computed with saturating arithmetic may have overflowed. */
  static boolean isSaturated(long min, long max) {
    return min == Long.MIN_VALUE || max == Long.MAX_VALUE;
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    if (!(evaluateArgument(0) instanceof LongVector left
        && evaluateArgument(1) instanceof LongVector right)) {
      return null;
    }
    Vector result = combineValues(left, right, rowCount);
    return result != null
        ? result
        : combineValues(
            LongKernels.tightenBounds(left, rowCount),
            LongKernels.tightenBounds(right, rowCount),
            rowCount);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    if (call.function() == ScalarFunction.DIVIDE || call.function() == ScalarFunction.MODULO) {
      return null;
    }
    Formula left = findArgumentFormula(graph, 0);
    Formula right = findArgumentFormula(graph, 1);
    if (left == null || right == null) {
      return null;
    }
    Kernels.Bounds bounds = findResultBounds(left.min(), left.max(), right.min(), right.max());
    return bounds == null
        ? null
        : new Formula(
            switch (call.function()) {
              case ADD -> Term.applyOperation(Operation.ADD, left.value(), right.value());
              case SUBTRACT -> Term.subtractTerms(left.value(), right.value());
              default -> Formula.multiplyValues(left, right);
            },
            Formula.mergeFlags(left.nullFlag(), right.nullFlag()),
            bounds.min(),
            bounds.max());
  }

  /** Returns null if operands within these bounds may overflow. */
  private Kernels.@Nullable Bounds findResultBounds(
      long leftMin, long leftMax, long rightMin, long rightMax) {
    long min;
    long max;
    switch (call.function()) {
      case ADD -> {
        min = saturatedAdd(leftMin, rightMin);
        max = saturatedAdd(leftMax, rightMax);
      }
      case SUBTRACT -> {
        min = saturatedSubtract(leftMin, rightMax);
        max = saturatedSubtract(leftMax, rightMin);
      }
      case MULTIPLY -> {
        long lowLow = saturatedMultiply(leftMin, rightMin);
        long lowHigh = saturatedMultiply(leftMin, rightMax);
        long highLow = saturatedMultiply(leftMax, rightMin);
        long highHigh = saturatedMultiply(leftMax, rightMax);
        min = Math.min(Math.min(lowLow, lowHigh), Math.min(highLow, highHigh));
        max = Math.max(Math.max(lowLow, lowHigh), Math.max(highLow, highHigh));
      }
      default -> {
        max = Math.max(leftMax, saturatedSubtract(0, leftMin));
        min = leftMin >= 0 && rightMin >= 0 ? 0 : -max;
      }
    }
    if (isSaturated(min, max)
        || min < TypeLimits.getMinEncoded(call.type())
        || max > TypeLimits.getMaxEncoded(call.type())) {
      return null;
    }
    return new Kernels.Bounds(min, max);
  }

  private @Nullable Vector combineValues(LongVector left, LongVector right, int rowCount) {
    Kernels.Bounds bounds = findResultBounds(left.min(), left.max(), right.min(), right.max());
    if (bounds == null) {
      return null;
    }
    long[] result = buffers.getLongs(rowCount);
    switch (call.function()) {
      case ADD -> addValues(left.values(), right.values(), result, rowCount);
      case SUBTRACT -> subtractValues(left.values(), right.values(), result, rowCount);
      case MULTIPLY -> multiplyValues(left.values(), right.values(), result, rowCount);
      default -> divideValues(left.values(), right.values(), result, rowCount);
    }
    return new LongVector(
        result,
        buffers.mergeNulls(left.nulls(), right.nulls(), rowCount),
        bounds.min(),
        bounds.max());
  }

  private static void addValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = left[rowIndex] + right[rowIndex];
    }
  }

  private static void subtractValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = left[rowIndex] - right[rowIndex];
    }
  }

  private static void multiplyValues(long[] left, long[] right, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = left[rowIndex] * right[rowIndex];
    }
  }

  private void divideValues(long[] left, long[] right, long[] result, int rowCount) {
    boolean isModulo = call.function() == ScalarFunction.MODULO;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long divisor = right[rowIndex];
      if (divisor == 0) {
        computeRow(rowIndex);
        result[rowIndex] = 0;
      } else {
        result[rowIndex] = isModulo ? left[rowIndex] % divisor : left[rowIndex] / divisor;
      }
    }
  }
}
