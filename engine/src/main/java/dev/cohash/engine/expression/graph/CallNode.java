package dev.cohash.engine.expression.graph;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import dev.cohash.engine.column.ArraySizes;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.scalar.Arguments;
import dev.cohash.engine.expression.scalar.ScalarFunctions;
import dev.cohash.engine.expression.scalar.TextLimit;
import dev.cohash.engine.fused.Formula;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates any unconditional call row by row, on boxed values. Subclasses add a kernel, and rely
 * on this class for the batches that it declines, such as those that may overflow.
 */
public class CallNode extends Node {
  protected final Call call;

  private final NodeFactory factory;
  private final @Nullable Node[] operands;
  private @Nullable Arguments arguments;

  public CallNode(NodeFactory factory, Call call) {
    super(factory.getCursor());
    this.call = call;
    this.factory = factory;
    operands = new Node[call.arguments().size()];
  }

  /** Returns the result for the batch, or null to have it computed row by row. */
  protected @Nullable Vector runKernel(int rowCount) {
    return null;
  }

  @Override
  protected final Vector computeVector(int rowCount) {
    Vector result = runKernel(rowCount);
    if (result != null) {
      return result;
    }
    for (int index = 0; index < operands.length; index++) {
      if (!(call.arguments().get(index) instanceof Literal)) {
        evaluateArgument(index);
      }
    }
    VectorBuilder builder = new VectorBuilder(call.type());
    long characterCount = 0;
    long arrayBytes = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      Object value = computeRow(rowIndex);
      if (value instanceof String text) {
        characterCount += text.length();
        TextLimit.checkLength(characterCount);
      } else if (value instanceof List<?> elements) {
        arrayBytes += estimateNewBytes(elements);
        buffers.reserveResultBytes(arrayBytes);
      }
      builder.appendValue(value);
    }
    buffers.reserveResultBytes(characterCount + (long) rowCount * Long.BYTES);
    return builder.build();
  }

  /** Returns the heap of an array result, apart from what it shares with the arguments. */
  private long estimateNewBytes(List<?> elements) {
    return switch (call.function()) {
      case ARRAY_CONCAT, ARRAY_REMOVE -> (long) elements.size() * Integer.BYTES;
      case ARRAY_CONSTRUCT, STRING_TO_ARRAY, REGEXP_MATCH, CAST ->
          ArraySizes.estimateBytes(elements);
      default -> 0;
    };
  }

  protected final Vector evaluateArgument(int index) {
    return evaluateOperand(getOperand(index));
  }

  protected final @Nullable Offsets findArgumentOffsets(int index) {
    return call.arguments().get(index).type().hasLongEncoding()
        ? getOperand(index).findOffsets()
        : null;
  }

  protected final @Nullable Formula findArgumentFormula(FormulaGraph graph, int index) {
    return call.arguments().get(index).type().hasLongEncoding()
        ? graph.findFormula(getOperand(index))
        : null;
  }

  /** Returns the boxed result of one row; if the row fails, records the error and returns null. */
  protected final @Nullable Object computeRow(int rowIndex) {
    if (arguments == null) {
      arguments = new Arguments(call);
    }
    List<Expression> expressions = call.arguments();
    for (int index = 0; index < operands.length; index++) {
      Expression expression = expressions.get(index);
      arguments.setValue(
          index,
          expression instanceof Literal literal
              ? literal.value()
              : getOperand(index).evaluateRows().getValue(expression.type(), rowIndex));
    }
    try {
      return ScalarFunctions.applyFunction(arguments);
    } catch (SqlException error) {
      recordError(rowIndex, error);
      return null;
    }
  }

  private Node getOperand(int index) {
    Node operand = operands[index];
    if (operand == null) {
      operand = factory.getNode(call.arguments().get(index));
      operands[index] = operand;
    }
    return operand;
  }
}
