package dev.cohash.engine.expression.predicate;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.BatchCursor;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.Term;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** AND or OR. An operand equal to the decisive value decides a row, even if another one fails. */
public final class ConnectiveNode extends Node {
  private final List<Node> operands;
  private final long decisiveValue;
  private final Buffers matchBuffers = new Buffers();

  /** The decisive value is 0 for AND and 1 for OR. */
  public ConnectiveNode(BatchCursor cursor, List<Node> operands, long decisiveValue) {
    super(cursor);
    this.operands = operands;
    this.decisiveValue = decisiveValue;
  }

  @Override
  protected Vector computeVector(int rowCount) {
    long neutralValue = decisiveValue ^ 1;
    long[] result = buffers.getLongs(rowCount);
    Arrays.fill(result, 0, rowCount, neutralValue);
    boolean[] nulls = null;
    boolean hasDecisions = false;
    for (Node operand : operands) {
      LongVector input = (LongVector) operand.evaluateRows();
      boolean isUniform = input.min() == input.max() && input.nulls() == null;
      if (isUniform && input.min() == decisiveValue && operand.getErrors() == null) {
        return input;
      }
      if (!isUniform || input.min() != neutralValue) {
        mergeValues(getDefinedValues(operand, input, rowCount), result, rowCount);
        nulls = buffers.mergeNulls(nulls, input.nulls(), rowCount);
        hasDecisions = true;
      }
    }
    for (Node operand : operands) {
      @Nullable SqlException[] errors = operand.getErrors();
      for (int rowIndex = 0; errors != null && rowIndex < rowCount; rowIndex++) {
        recordError(rowIndex, result[rowIndex] == neutralValue ? errors[rowIndex] : null);
      }
    }
    if (nulls != null) {
      boolean[] undecidedNulls = buffers.getFlags(rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        undecidedNulls[rowIndex] =
            (LongKernels.toBit(nulls[rowIndex]) & (int) (result[rowIndex] ^ decisiveValue)) != 0;
      }
      nulls = undecidedNulls;
    }
    return hasDecisions
        ? new LongVector(result, nulls, 0, 1)
        : new LongVector(result, null, neutralValue, neutralValue);
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Term isDecided = Term.ZERO;
    Term hasNull = null;
    for (Node operand : operands) {
      Formula input = graph.findFormula(operand);
      if (input == null) {
        return null;
      }
      isDecided =
          Term.applyOperation(Operation.OR, isDecided, input.matchBoolean(decisiveValue == 1));
      hasNull = Formula.mergeFlags(hasNull, input.nullFlag());
    }
    return Formula.createBoolean(
        isDecided,
        decisiveValue == 0,
        hasNull == null
            ? null
            : Term.applyOperation(Operation.AND, hasNull, Formula.invertFlag(isDecided)));
  }

  /** Returns the values of {@code input}, with the neutral value for NULL and failed rows. */
  private long[] getDefinedValues(Node operand, LongVector input, int rowCount) {
    boolean[] nulls = input.nulls();
    @Nullable SqlException[] errors = operand.getErrors();
    if (nulls == null && errors == null) {
      return input.values();
    }
    long neutralValue = decisiveValue ^ 1;
    long[] values = matchBuffers.getLongs(rowCount);
    System.arraycopy(input.values(), 0, values, 0, rowCount);
    if (nulls != null) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        long nullMask = -LongKernels.toBit(nulls[rowIndex]);
        values[rowIndex] ^= (values[rowIndex] ^ neutralValue) & nullMask;
      }
    }
    for (int rowIndex = 0; errors != null && rowIndex < rowCount; rowIndex++) {
      values[rowIndex] = errors[rowIndex] == null ? values[rowIndex] : neutralValue;
    }
    return values;
  }

  private void mergeValues(long[] values, long[] result, int rowCount) {
    if (decisiveValue == 0) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        result[rowIndex] &= values[rowIndex];
      }
    } else {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        result[rowIndex] |= values[rowIndex];
      }
    }
  }
}
