package dev.cohash.engine.expression;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.fused.Formula;
import org.jspecify.annotations.Nullable;

/** A condition, with false in place of NULL. */
final class TrueRowsNode extends Node {
  private final Node condition;

  TrueRowsNode(Node condition) {
    super(condition.cursor);
    this.condition = condition;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    LongVector values = (LongVector) evaluateOperand(condition);
    return values.nulls() == null
        ? values
        : new LongVector(
            LongKernels.findTrueRows(values, rowCount, buffers),
            null,
            0,
            Math.clamp(values.max(), 0, 1));
  }

  @Override
  protected @Nullable Offsets computeOffsets(int rowCount) {
    return condition instanceof LookupNode lookup
        ? lookup.gatherOffsets(true)
        : condition.findOffsets();
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula formula = condition.deriveFormula(graph);
    return formula == null ? null : Formula.createBoolean(formula.matchBoolean(true), false, null);
  }
}
