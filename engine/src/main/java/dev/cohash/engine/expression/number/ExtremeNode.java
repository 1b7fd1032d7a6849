package dev.cohash.engine.expression.number;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.RowOperations;
import dev.cohash.engine.fused.Term;
import dev.cohash.engine.kernel.Kernels;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** GREATEST or LEAST of arguments that have its long-encoded type. NULL arguments are ignored. */
public final class ExtremeNode extends CallNode {
  private final boolean isGreatest;
  private final Buffers argumentBuffers = new Buffers();

  public ExtremeNode(NodeFactory factory, Call call) {
    super(factory, call);
    isGreatest = call.function() == ScalarFunction.GREATEST;
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    long neutralValue = isGreatest ? Long.MIN_VALUE : Long.MAX_VALUE;
    long[] result = buffers.getLongs(rowCount);
    boolean[] nulls = buffers.getFlags(rowCount);
    Arrays.fill(result, 0, rowCount, neutralValue);
    Arrays.fill(nulls, 0, rowCount, true);
    boolean mayBeNull = true;
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int index = 0; index < call.arguments().size(); index++) {
      if (!(evaluateArgument(index) instanceof LongVector argument)) {
        return null;
      }
      long[] values = argument.values();
      boolean[] argumentNulls = argument.nulls();
      if (argumentNulls == null) {
        mayBeNull = false;
      } else {
        values = argumentBuffers.getLongs(rowCount);
        Kernels.getCurrent()
            .packField(argument.values(), argumentNulls, 0, 0, neutralValue, 0, rowCount, values);
        intersectFlags(argumentNulls, rowCount, nulls);
      }
      mergeValues(values, isGreatest ? 0 : -1, rowCount, result);
      min = Math.min(min, argument.min());
      max = Math.max(max, argument.max());
    }
    return new LongVector(result, mayBeNull ? nulls : null, min, max);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula extreme = findArgumentFormula(graph, 0);
    for (int index = 1; extreme != null && index < call.arguments().size(); index++) {
      Formula argument = findArgumentFormula(graph, index);
      extreme = argument == null ? null : selectExtreme(extreme, argument);
    }
    return extreme;
  }

  private Formula selectExtreme(Formula left, Formula right) {
    Term isRightBetter =
        isGreatest
            ? Term.applyOperation(Operation.IS_LESS, left.value(), right.value())
            : Term.applyOperation(Operation.IS_LESS, right.value(), left.value());
    Term selectsRight =
        Term.applyOperation(
            Operation.OR,
            Formula.createBoolean(isRightBetter, false, right.nullFlag()).matchBoolean(true),
            left.getNullFlagOrZero());
    Formula extreme = Formula.selectFormula(selectsRight, right, left);
    return left.nullFlag() == null || right.nullFlag() == null ? extreme.dropNullFlag() : extreme;
  }

  /** A {@code complement} of -1 reverses the order. */
  private static void mergeValues(long[] values, long complement, int rowCount, long[] result) {
    for (int row = 0; row < rowCount; row++) {
      long isBetter = RowOperations.isLess(result[row] ^ complement, values[row] ^ complement);
      result[row] = RowOperations.selectValue(isBetter, values[row], result[row]);
    }
  }

  private static void intersectFlags(boolean[] flags, int rowCount, boolean[] result) {
    for (int row = 0; row < rowCount; row++) {
      result[row] &= flags[row];
    }
  }
}
