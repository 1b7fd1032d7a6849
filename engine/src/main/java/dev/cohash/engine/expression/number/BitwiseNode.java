package dev.cohash.engine.expression.number;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** A bitwise function of two integers. */
public final class BitwiseNode extends CallNode {
  public BitwiseNode(NodeFactory factory, Call call) {
    super(factory, call);
  }

  /** Shifts offsets right by a constant. */
  @Override
  protected @Nullable Offsets computeOffsets(int rowCount) {
    if (call.function() != ScalarFunction.SHIFT_RIGHT
        || !(call.arguments().get(1) instanceof Literal(_, Long distance))
        || distance < 0
        || distance >= Integer.SIZE) {
      return null;
    }
    Offsets input = findArgumentOffsets(0);
    if (input == null) {
      return null;
    }
    int shift = distance.intValue();
    // The sum of these low bits and an offset is an unsigned int.
    int lowBits = (int) (input.min() & ((1L << shift) - 1));
    int[] values = input.values();
    int[] result = buffers.getInts(rowCount);
    for (int row = 0; row < rowCount; row++) {
      result[row] = (values[row] + lowBits) >>> shift;
    }
    return new Offsets(result, input.min() >> shift, input.max() >> shift);
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    if (!(evaluateArgument(0) instanceof LongVector leftVector
        && evaluateArgument(1) instanceof LongVector rightVector)) {
      return null;
    }
    long[] left = leftVector.values();
    long[] right = rightVector.values();
    long[] result = buffers.getLongs(rowCount);
    switch (call.function()) {
      case BIT_AND -> {
        for (int row = 0; row < rowCount; row++) {
          result[row] = left[row] & right[row];
        }
      }
      case BIT_OR -> {
        for (int row = 0; row < rowCount; row++) {
          result[row] = left[row] | right[row];
        }
      }
      case SHIFT_LEFT -> shiftLeft(left, rightVector, rowCount, result);
      case SHIFT_RIGHT -> shiftRight(left, rightVector, rowCount, result);
      default -> {
        for (int row = 0; row < rowCount; row++) {
          result[row] = Long.bitCount(left[row] & right[row]);
        }
      }
    }
    boolean[] nulls = buffers.mergeNulls(leftVector.nulls(), rightVector.nulls(), rowCount);
    if (call.function() == ScalarFunction.SHIFT_LEFT) {
      return new LongVector(result, nulls);
    }
    return call.function() == ScalarFunction.SHIFT_RIGHT && rightVector.min() == rightVector.max()
        ? new LongVector(
            result,
            nulls,
            leftVector.min() >> rightVector.min(),
            leftVector.max() >> rightVector.min())
        : LongKernels.tightenBounds(new LongVector(result, nulls), rowCount);
  }

  private static void shiftLeft(long[] values, LongVector distances, int rowCount, long[] output) {
    if (distances.min() == distances.max()) {
      int distance = (int) distances.min();
      for (int row = 0; row < rowCount; row++) {
        output[row] = values[row] << distance;
      }
    } else {
      Kernels.getCurrent().shiftLeft(values, distances.values(), rowCount, output);
    }
  }

  /** The JIT vectorizes only a shift by a constant. */
  private static void shiftRight(long[] values, LongVector distances, int rowCount, long[] output) {
    if (distances.min() == distances.max()) {
      int distance = (int) distances.min();
      for (int row = 0; row < rowCount; row++) {
        output[row] = values[row] >> distance;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        output[row] = values[row] >> distances.values()[row];
      }
    }
  }
}
