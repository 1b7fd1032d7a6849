package dev.cohash.engine.expression;

import dev.cohash.common.expression.Call;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.expression.scalar.HistogramBins;
import org.jspecify.annotations.Nullable;

/** HISTOGRAM_BIN of a primitive value. */
final class HistogramBinNode extends CallNode {
  private final HistogramBins bins;

  HistogramBinNode(NodeFactory factory, Call call, HistogramBins bins) {
    super(factory, call);
    this.bins = bins;
  }

  @Override
  @Nullable Vector runKernel(int rowCount) {
    Vector input = evaluateArgument(0);
    long[] result = buffers.getLongs(rowCount);
    if (input instanceof LongVector longs) {
      long[] values = longs.values();
      for (int row = 0; row < rowCount; row++) {
        result[row] = bins.findBin((double) values[row]);
      }
      return new LongVector(
          result,
          input.nulls(),
          bins.findBin((double) longs.min()),
          bins.findBin((double) longs.max()));
    }
    if (input instanceof DoubleVector doubles) {
      double[] values = doubles.values();
      for (int row = 0; row < rowCount; row++) {
        result[row] = bins.findBin(values[row]);
      }
      return LongKernels.tightenBounds(new LongVector(result, input.nulls()), rowCount);
    }
    return null;
  }
}
