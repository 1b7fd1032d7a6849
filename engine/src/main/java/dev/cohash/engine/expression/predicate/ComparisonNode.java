package dev.cohash.engine.expression.predicate;

import static dev.cohash.engine.expression.scalar.ScalarFunctions.matchesOrder;

import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.TextVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.LongValues;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.RowOperations;
import dev.cohash.engine.fused.Term;
import org.jspecify.annotations.Nullable;

/** Compares two vectors of one encoding and scale. */
public final class ComparisonNode extends CallNode {

  private final Buffers leftKeys = new Buffers();
  private final Buffers rightKeys = new Buffers();

  /** The results, 0 or 1, for a left operand that is less than, equal to or above the right. */
  private final long ifLess;

  private final long ifEqual;
  private final long ifGreater;

  public ComparisonNode(NodeFactory factory, Call call) {
    super(factory, call);
    ifLess = matchesOrder(call.function(), -1) ? 1 : 0;
    ifEqual = matchesOrder(call.function(), 0) ? 1 : 0;
    ifGreater = matchesOrder(call.function(), 1) ? 1 : 0;
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    Vector left = evaluateArgument(0);
    Vector right = evaluateArgument(1);
    boolean[] nulls = buffers.mergeNulls(left.nulls(), right.nulls(), rowCount);
    long[] result = buffers.getLongs(rowCount);
    switch (left) {
      case LongVector first when right instanceof LongVector second ->
          compareLongs(first.values(), second.values(), result, rowCount);
      case DoubleVector first when right instanceof DoubleVector second ->
          compareLongs(
              LongValues.encodeDoubles(first, rowCount, leftKeys.getLongs(rowCount)).values(),
              LongValues.encodeDoubles(second, rowCount, rightKeys.getLongs(rowCount)).values(),
              result,
              rowCount);
      case TextVector first when right instanceof TextVector second ->
          compareTexts(first, second, result, rowCount);
      default -> {
        return null;
      }
    }
    return new LongVector(result, nulls, 0, 1);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula left = findArgumentFormula(graph, 0);
    Formula right = findArgumentFormula(graph, 1);
    if (left == null || right == null) {
      return null;
    }
    Term flag =
        ifLess == ifGreater
            ? Term.applyOperation(Operation.IS_DIFFERENT, left.value(), right.value())
            : ifLess != ifEqual
                ? Term.applyOperation(Operation.IS_LESS, left.value(), right.value())
                : Term.applyOperation(Operation.IS_LESS, right.value(), left.value());
    return Formula.createBoolean(
        flag, ifEqual == 1, Formula.mergeFlags(left.nullFlag(), right.nullFlag()));
  }

  private void compareTexts(TextVector left, TextVector right, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (!left.isNull(rowIndex) && !right.isNull(rowIndex)) {
        int order =
            left.dictionary()
                .compareEntries(
                    left.codes()[rowIndex], right.dictionary(), right.codes()[rowIndex]);
        result[rowIndex] = order == 0 ? ifEqual : order < 0 ? ifLess : ifGreater;
      }
    }
  }

  private void compareLongs(long[] left, long[] right, long[] result, int rowCount) {
    if (ifLess == ifGreater) {
      testDifferent(left, right, ifEqual, result, rowCount);
    } else if (ifLess != ifEqual) {
      testLess(left, right, ifEqual, result, rowCount);
    } else {
      testLess(/* left= */ right, /* right= */ left, ifEqual, result, rowCount);
    }
  }

  private static void testDifferent(
      long[] left, long[] right, long inversion, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = RowOperations.isDifferent(left[rowIndex], right[rowIndex]) ^ inversion;
    }
  }

  private static void testLess(
      long[] left, long[] right, long inversion, long[] result, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = RowOperations.isLess(left[rowIndex], right[rowIndex]) ^ inversion;
    }
  }
}
