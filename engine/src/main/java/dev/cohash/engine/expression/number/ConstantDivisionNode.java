package dev.cohash.engine.expression.number;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.graph.FormulaGraph;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.graph.UnaryLongNode;
import dev.cohash.engine.fused.BoundedDivision;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Term;
import dev.cohash.engine.kernel.Kernels;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Division by a constant of at least 2, as multiplication by its reciprocal (Granlund and
 * Montgomery): integer division, modulo, rounding, and casts to a smaller scale or to date.
 */
public final class ConstantDivisionNode extends UnaryLongNode {
  private final long divisor;
  private final long reciprocal;
  private final int shift;

  /** Added to the magnitude of a value, so that truncation rounds in the requested direction. */
  private final long positiveBias;

  private final long negativeBias;

  public ConstantDivisionNode(NodeFactory factory, Call call, long divisor, RoundingMode rounding) {
    super(factory, call);
    this.divisor = divisor;
    shift = Long.SIZE - 1 - Long.numberOfLeadingZeros(divisor - 1);
    reciprocal =
        BigInteger.ONE.shiftLeft(Long.SIZE + shift).divide(BigInteger.valueOf(divisor)).longValue()
            + 1;
    long nearestBias = rounding == RoundingMode.HALF_UP ? divisor / 2 : 0;
    positiveBias = rounding == RoundingMode.CEILING ? divisor - 1 : nearestBias;
    negativeBias = rounding == RoundingMode.FLOOR ? divisor - 1 : nearestBias;
  }

  @Override
  protected @Nullable Vector mapValues(LongVector input, int rowCount) {
    Kernels.Bounds bounds = findResultBounds(input.min(), input.max());
    if (bounds == null) {
      return null;
    }
    long[] values = input.values();
    long[] result = buffers.getLongs(rowCount);
    BoundedDivision division = findBoundedDivision(input.min(), input.max());
    if (division != null) {
      division.divideValues(values, rowCount, result);
    } else {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        result[rowIndex] = divideValue(values[rowIndex]);
      }
    }
    if (call.function() == ScalarFunction.MODULO) {
      subtractMultiples(values, divisor, result, rowCount);
    }
    return new LongVector(result, input.nulls(), bounds.min(), bounds.max());
  }

  @Override
  public @Nullable Formula deriveFormula(FormulaGraph graph) {
    Formula input = findArgumentFormula(graph, argumentIndex);
    if (input == null) {
      return null;
    }
    Kernels.Bounds bounds = findResultBounds(input.min(), input.max());
    BoundedDivision division = findBoundedDivision(input.min(), input.max());
    if (bounds == null || division == null) {
      return null;
    }
    Term quotient = division.divideTerm(input.value());
    return new Formula(
        call.function() == ScalarFunction.MODULO
            ? Term.addMultiple(input.value(), quotient, -divisor)
            : quotient,
        input.nullFlag(),
        bounds.min(),
        bounds.max());
  }

  /** Returns null if an input within these bounds may overflow. */
  private Kernels.@Nullable Bounds findResultBounds(long min, long max) {
    if (max > Long.MAX_VALUE - divisor || min < divisor - Long.MAX_VALUE) {
      return null;
    }
    if (call.function() == ScalarFunction.MODULO) {
      return new Kernels.Bounds(Math.clamp(min, 1 - divisor, 0), Math.clamp(max, 0, divisor - 1));
    }
    return isInRange(divideValue(min), divideValue(max))
        ? new Kernels.Bounds(divideValue(min), divideValue(max))
        : null;
  }

  /** Negative inputs are rounded by their magnitude, which is a floor division only for FLOOR. */
  private @Nullable BoundedDivision findBoundedDivision(long min, long max) {
    return min >= 0 || (positiveBias == 0 && negativeBias == divisor - 1)
        ? BoundedDivision.createDivision(divisor, positiveBias, min, max)
        : null;
  }

  private long divideValue(long value) {
    long sign = value >> 63;
    long magnitude = (value ^ sign) - sign + ((sign & negativeBias) | (~sign & positiveBias));
    return ((Math.unsignedMultiplyHigh(magnitude, reciprocal) >>> shift) ^ sign) - sign;
  }

  static void subtractMultiples(long[] values, long divisor, long[] quotients, int rowCount) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      quotients[rowIndex] = values[rowIndex] - quotients[rowIndex] * divisor;
    }
  }
}
