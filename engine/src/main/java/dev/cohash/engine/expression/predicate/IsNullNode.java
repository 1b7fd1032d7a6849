package dev.cohash.engine.expression.predicate;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** IS NULL. */
public final class IsNullNode extends Node {
  private final Node operand;

  public IsNullNode(Node operand) {
    super(operand.cursor);
    this.operand = operand;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    boolean[] nulls = evaluateOperand(operand).nulls();
    long[] result = buffers.getLongs(rowCount);
    if (nulls == null) {
      Arrays.fill(result, 0, rowCount, 0);
      return new LongVector(result, null, 0, 0);
    }
    Kernels.getCurrent().widenFlags(nulls, rowCount, result);
    return new LongVector(result, null, 0, 1);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula input = graph.findFormula(operand);
    return input == null ? null : Formula.createBoolean(input.getNullFlagOrZero(), false, null);
  }
}
