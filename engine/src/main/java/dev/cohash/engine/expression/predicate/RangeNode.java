package dev.cohash.engine.expression.predicate;

import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.rewrite.LongRange;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.RowOperations;
import dev.cohash.engine.fused.Term;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Tests a long-encoded value against a constant range: comparisons, BETWEEN and NOT. */
public final class RangeNode extends Node {
  private final Node operand;
  private final LongRange range;
  private final Node fallback;

  /** Evaluates {@code fallback} for the batches in which a numeric operand exceeds 64 bits. */
  public RangeNode(NodeFactory factory, LongRange range, Node fallback) {
    super(factory.getCursor());
    operand = factory.getNode(range.operand());
    this.range = range;
    this.fallback = fallback;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    if (!(evaluateOperand(operand) instanceof LongVector input)) {
      return fallback.evaluateRows();
    }
    long low = Math.max(range.low(), input.min());
    long high = Math.min(range.high(), input.max());
    long[] result = buffers.getLongs(rowCount);
    if (low > high || (low == input.min() && high == input.max())) {
      return fillResult(result, (low <= high) != range.isNegated(), input.nulls(), rowCount);
    }
    long inversion = range.isNegated() ? 0 : 1;
    if (input.max() - input.min() >= 0) {
      testNarrowValues(input.values(), low, high, inversion, result, rowCount);
    } else {
      testWideValues(input.values(), low, high, inversion, result, rowCount);
    }
    return new LongVector(result, input.nulls(), 0, 1);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula input = graph.findFormula(operand);
    if (input == null || input.max() - input.min() < 0) {
      return null;
    }
    long low = Math.max(range.low(), input.min());
    long high = Math.min(range.high(), input.max());
    if (input.min() == 0 && input.max() == 1 && low == high) {
      return Formula.createBoolean(
          input.value(), (low == 0) != range.isNegated(), input.nullFlag());
    }
    // An empty range moves next to the bounds, where no difference overflows.
    Term isOutside =
        Term.applyOperation(
            Operation.IS_OUTSIDE,
            input.value(),
            Term.loadParameter(low > high ? input.min() + 1 : low),
            Term.loadParameter(low > high ? input.min() : high));
    return Formula.createBoolean(isOutside, !range.isNegated(), input.nullFlag());
  }

  private static Vector fillResult(
      long[] result, boolean isTrue, boolean @Nullable [] nulls, int rowCount) {
    long value = isTrue ? 1 : 0;
    Arrays.fill(result, 0, rowCount, value);
    return new LongVector(result, nulls, value, value);
  }

  /** Requires that no difference between a value and a limit overflows. */
  private static void testNarrowValues(
      long[] values, long low, long high, long inversion, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = RowOperations.isOutside(values[rowIndex], low, high) ^ inversion;
    }
  }

  private static void testWideValues(
      long[] values, long low, long high, long inversion, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long value = values[rowIndex];
      result[rowIndex] =
          (RowOperations.isLess(value, low) | RowOperations.isLess(high, value)) ^ inversion;
    }
  }
}
