package dev.cohash.engine.expression.number;

import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.graph.UnaryLongNode;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.Term;
import org.jspecify.annotations.Nullable;

/** The absolute value of an integer or a fixed-scale numeric. */
public final class AbsoluteNode extends UnaryLongNode {
  public AbsoluteNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  @Override
  protected @Nullable Vector mapValues(LongVector input, int rowCount) {
    long max = Math.max(input.max(), -input.min());
    if (mayOverflow(input.min(), input.max())) {
      return null;
    }
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = Math.abs(values[rowIndex]);
    }
    return new LongVector(result, input.nulls(), 0, max);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula input = findArgumentFormula(graph, argumentIndex);
    if (input == null || mayOverflow(input.min(), input.max())) {
      return null;
    }
    Term isNegative = Term.applyOperation(Operation.IS_LESS, input.value(), Term.ZERO);
    return new Formula(
        Term.applyOperation(
            Operation.SELECT_VALUE,
            isNegative,
            Term.subtractTerms(Term.ZERO, input.value()),
            input.value()),
        input.nullFlag(),
        0,
        Math.max(input.max(), -input.min()));
  }

  private boolean mayOverflow(long min, long max) {
    return min == Long.MIN_VALUE || !isInRange(0, Math.max(max, -min));
  }
}
