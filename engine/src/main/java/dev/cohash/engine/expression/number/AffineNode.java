package dev.cohash.engine.expression.number;

import com.google.common.math.LongMath;
import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.graph.UnaryLongNode;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.Term;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** {@code value * factor + addend}: arithmetic with a constant, negation and widening casts. */
public final class AffineNode extends UnaryLongNode {
  private final long factor;
  private final long addend;

  public AffineNode(NodeFactory factory, Call call, long factor, long addend) {
    super(factory, call);
    this.factor = factor;
    this.addend = addend;
  }

  @Override
  protected @Nullable Vector mapValues(LongVector input, int rowCount) {
    Kernels.Bounds bounds = findResultBounds(input.min(), input.max());
    if (bounds == null) {
      return null;
    }
    if (factor == 1 && addend == 0) {
      return input;
    }
    long[] result = buffers.getLongs(rowCount);
    multiplyAndAdd(input.values(), factor, addend, result, rowCount);
    return new LongVector(result, input.nulls(), bounds.min(), bounds.max());
  }

  /** An addition, and a cast that keeps the encoding, change only the bounds. */
  @Override
  protected @Nullable Offsets computeOffsets(int rowCount) {
    Offsets input = factor == 1 ? findArgumentOffsets(argumentIndex) : null;
    Kernels.Bounds bounds = input == null ? null : findResultBounds(input.min(), input.max());
    return input == null || bounds == null
        ? null
        : new Offsets(input.values(), bounds.min(), bounds.max());
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula input = findArgumentFormula(graph, argumentIndex);
    Kernels.Bounds bounds = input == null ? null : findResultBounds(input.min(), input.max());
    if (input == null || bounds == null) {
      return null;
    }
    Term value = input.value();
    if (factor != 1) {
      value =
          Formula.multiplyValues(
              input, new Formula(Term.loadParameter(factor), null, factor, factor));
    }
    if (addend != 0) {
      value = Term.applyOperation(Operation.ADD, value, Term.loadParameter(addend));
    }
    return new Formula(value, input.nullFlag(), bounds.min(), bounds.max());
  }

  /** Returns null if an input within these bounds may overflow. */
  private Kernels.@Nullable Bounds findResultBounds(long inputMin, long inputMax) {
    if (factor == 1 && addend == 0) {
      return isInRange(inputMin, inputMax) ? new Kernels.Bounds(inputMin, inputMax) : null;
    }
    long first = LongMath.saturatedMultiply(inputMin, factor);
    long last = LongMath.saturatedMultiply(inputMax, factor);
    long min = LongMath.saturatedAdd(Math.min(first, last), addend);
    long max = LongMath.saturatedAdd(Math.max(first, last), addend);
    return ArithmeticNode.isSaturated(Math.min(first, last), Math.max(first, last))
            || ArithmeticNode.isSaturated(min, max)
            || !isInRange(min, max)
        ? null
        : new Kernels.Bounds(min, max);
  }

  public static void multiplyAndAdd(
      long[] values, long factor, long addend, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = values[rowIndex] * factor + addend;
    }
  }
}
