package dev.cohash.engine.expression.number;

import com.google.common.base.Suppliers;
import dev.cohash.common.format.TypeLimits;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.decimal.SplitDecimals;
import dev.cohash.engine.decimal.SplitDivision;
import dev.cohash.engine.decimal.SplitLogarithm;
import dev.cohash.engine.decimal.SplitPower;
import dev.cohash.engine.decimal.SplitProducts;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.scalar.ScalarFunctions;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A call that gives or takes numerics whose scale varies by row. Division, ln, exp and power give
 * them as {@link SplitDecimals}, and the other functions have a kernel for batches in that form.
 */
public final class SplitDecimalNode extends CallNode {
  private final SplitDecimals results = new SplitDecimals();
  private final SplitDecimals converted = new SplitDecimals();
  private final SplitDecimals convertedExponents = new SplitDecimals();
  private final Supplier<SplitDivision> division =
      Suppliers.memoize(() -> new SplitDivision(getType(0).scale(), getType(1).scale()));
  private final Buffers nullBuffers = new Buffers();

  public SplitDecimalNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  /** Returns whether a batch of {@code call} may have a kernel here. */
  public static boolean acceptsCall(Call call) {
    List<DataType> types = call.arguments().stream().map(Expression::type).toList();
    boolean readsVariableScale = types.contains(DataType.NUMERIC);
    return switch (call.function()) {
      case LN, EXP, POWER -> call.type().equals(DataType.NUMERIC);
      case DIVIDE -> call.type().equals(DataType.NUMERIC) && !readsVariableScale;
      case ADD, SUBTRACT, MULTIPLY -> readsVariableScale && call.type().equals(DataType.NUMERIC);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> readsVariableScale;
      case ABS, NEGATE -> readsVariableScale && call.type().equals(DataType.NUMERIC);
      case FLOOR, CEIL -> readsVariableScale && call.type().scale() == 0;
      case ROUND ->
          readsVariableScale
              && call.type().hasLongEncoding()
              && (types.size() == 1
                  || (call.arguments().getLast() instanceof Literal(_, Long digits)
                      && digits == call.type().scale()));
      case CAST, SATURATED_DOUBLE ->
          readsVariableScale
              ? call.type().kind() == TypeKind.DOUBLE || hasFixedScale(call.type())
              : call.type().equals(DataType.NUMERIC) && hasFixedScale(types.getFirst());
      default -> false;
    };
  }

  private static boolean hasFixedScale(DataType type) {
    return type.kind().isNumber() && type.hasLongEncoding();
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    Vector first = evaluateArgument(0);
    return switch (call.function()) {
      case LN ->
          SplitLogarithm.computeRows(
                  first, call.arguments().getFirst().type(), rowCount, results, this::computeRow)
              ? new ObjectVector(results, first.nulls())
              : null;
      case ROUND, CAST, SATURATED_DOUBLE, FLOOR, CEIL, ABS, NEGATE ->
          convertValues(first, rowCount);
      case EXP, POWER -> raiseValues(first, rowCount);
      case DIVIDE -> divideValues(first, evaluateArgument(1), rowCount);
      default -> combineValues(first, evaluateArgument(1), rowCount);
    };
  }

  private DataType getType(int argumentIndex) {
    return call.arguments().get(argumentIndex).type();
  }

  private @Nullable Vector divideValues(Vector first, Vector second, int rowCount) {
    if (!(first instanceof LongVector dividends && second instanceof LongVector divisors)
        || !division.get().divideRows(dividends, divisors, rowCount, results)) {
      return null;
    }
    for (int row = 0; divisors.min() <= 0 && row < rowCount; row++) {
      if (divisors.values()[row] == 0) {
        computeRow(row);
      }
    }
    return new ObjectVector(
        results, nullBuffers.mergeNulls(first.nulls(), second.nulls(), rowCount));
  }

  private @Nullable Vector raiseValues(Vector first, int rowCount) {
    SplitDecimals operand = converted.convertVector(first, getType(0), rowCount);
    boolean hasBase = call.function() == ScalarFunction.POWER;
    Vector last = hasBase ? evaluateArgument(1) : first;
    SplitDecimals exponents =
        hasBase ? convertedExponents.convertVector(last, getType(1), rowCount) : operand;
    boolean[] nulls = nullBuffers.mergeNulls(first.nulls(), last.nulls(), rowCount);
    return operand != null
            && exponents != null
            && SplitPower.computeRows(
                hasBase ? operand : null, exponents, nulls, results, this::computeRow)
        ? new ObjectVector(results, nulls)
        : null;
  }

  private @Nullable Vector convertValues(Vector input, int rowCount) {
    SplitDecimals decimals = converted.convertVector(input, getType(0), rowCount);
    if (decimals == null) {
      return null;
    }
    if (call.function() == ScalarFunction.ABS || call.function() == ScalarFunction.NEGATE) {
      results.negateValues(decimals, call.function() == ScalarFunction.ABS);
      return new ObjectVector(results, input.nulls());
    }
    if (call.type().equals(DataType.NUMERIC)) {
      return new ObjectVector(decimals, input.nulls());
    }
    if (call.type().kind() == TypeKind.DOUBLE) {
      double[] values = buffers.getDoubles(rowCount);
      for (int row = 0; row < rowCount; row++) {
        values[row] = decimals.convertToDouble(row);
      }
      return new DoubleVector(values, input.nulls());
    }
    long[] values = buffers.getLongs(rowCount);
    if (call.function() == ScalarFunction.FLOOR || call.function() == ScalarFunction.CEIL) {
      decimals.roundToIntegers(call.function() == ScalarFunction.CEIL, values);
    } else if (!decimals.roundValues(call.type().scale(), values)) {
      return null;
    }
    LongVector rounded = LongKernels.tightenBounds(new LongVector(values, input.nulls()), rowCount);
    return rounded.min() >= TypeLimits.getMinEncoded(call.type())
            && rounded.max() <= TypeLimits.getMaxEncoded(call.type())
        ? rounded
        : null;
  }

  private @Nullable Vector combineValues(Vector first, Vector second, int rowCount) {
    SplitDecimals left = SplitDecimals.findDecimals(first);
    SplitDecimals right = SplitDecimals.findDecimals(second);
    if (left == null && right == null) {
      return null;
    }
    boolean[] nulls = nullBuffers.mergeNulls(first.nulls(), second.nulls(), rowCount);
    if (left == null || right == null) {
      DataType otherType = getType(left == null ? 0 : 1);
      Vector other = left == null ? first : second;
      if (call.function() == ScalarFunction.MULTIPLY
          && other instanceof LongVector longs
          && otherType.scale() == 0
          && results.multiplyValues(Objects.requireNonNullElse(left, right), longs)) {
        return new ObjectVector(results, nulls);
      }
      if (converted.convertVector(other, otherType, rowCount) == null) {
        return null;
      }
      left = left == null ? converted : left;
      right = right == null ? converted : right;
    }
    return switch (call.function()) {
      case MULTIPLY -> new ObjectVector(new SplitProducts(left, right), nulls);
      case ADD, SUBTRACT ->
          results.addValues(left, call.function() == ScalarFunction.ADD ? 1 : -1, right)
              ? new ObjectVector(results, nulls)
              : null;
      default -> new LongVector(compareValues(left, right, rowCount), nulls, 0, 1);
    };
  }

  private long[] compareValues(SplitDecimals left, SplitDecimals right, int rowCount) {
    long[] resultsByOrder = new long[3];
    Arrays.setAll(
        resultsByOrder, index -> ScalarFunctions.matchesOrder(call.function(), index - 1) ? 1 : 0);
    long[] values = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      values[row] = resultsByOrder[left.compareRow(row, right, row) + 1];
    }
    return values;
  }
}
