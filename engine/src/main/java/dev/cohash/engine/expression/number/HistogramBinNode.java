package dev.cohash.engine.expression.number;

import dev.cohash.common.plan.Call;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.CallNode;
import dev.cohash.engine.expression.graph.LongKernels;
import dev.cohash.engine.expression.graph.NodeFactory;
import dev.cohash.engine.expression.scalar.HistogramBins;
import dev.cohash.engine.kernel.Kernels;
import org.jspecify.annotations.Nullable;

/** HISTOGRAM_BIN of a primitive value. */
public final class HistogramBinNode extends CallNode {
  private final HistogramBins bins;
  private final Buffers magnitudeBuffers = new Buffers();

  public HistogramBinNode(NodeFactory factory, Call call, HistogramBins bins) {
    super(factory, call);
    this.bins = bins;
  }

  @Override
  protected @Nullable Offsets computeOffsets(int rowCount) {
    Offsets input = findArgumentOffsets(0);
    return input == null ? null : bins.findBins(input, rowCount, buffers.getInts(rowCount));
  }

  @Override
  protected @Nullable Vector runKernel(int rowCount) {
    Offsets narrow = findOffsets();
    if (narrow != null) {
      long[] result = buffers.getLongs(rowCount);
      Kernels.getCurrent().widenInts(narrow.values(), narrow.min(), rowCount, result);
      return new LongVector(result, null, narrow.min(), narrow.max());
    }
    Vector input = evaluateArgument(0);
    double[] distances = buffers.getDoubles(rowCount);
    double origin = bins.origin();
    if (input instanceof LongVector longs) {
      long[] values = longs.values();
      for (int row = 0; row < rowCount; row++) {
        distances[row] = (double) values[row] - origin;
      }
      return new LongVector(
          findBins(distances, rowCount),
          input.nulls(),
          bins.findBin((double) longs.min()),
          bins.findBin((double) longs.max()));
    }
    if (input instanceof DoubleVector doubles) {
      double[] values = doubles.values();
      for (int row = 0; row < rowCount; row++) {
        distances[row] = values[row] - origin;
      }
      return LongKernels.tightenBounds(
          new LongVector(findBins(distances, rowCount), input.nulls()), rowCount);
    }
    return null;
  }

  /** Takes several passes, because the JIT vectorizes no loop that reads the bits of a double. */
  private long[] findBins(double[] distances, int rowCount) {
    long[] result = buffers.getLongs(rowCount);
    long[] magnitudes = magnitudeBuffers.getLongs(rowCount);
    Kernels.getCurrent().encodeDoubles(distances, 0.0, rowCount, result);
    for (int row = 0; row < rowCount; row++) {
      distances[row] = bins.stretchDistance(distances[row]);
    }
    Kernels.getCurrent().encodeDoubles(distances, 0.0, rowCount, magnitudes);
    for (int row = 0; row < rowCount; row++) {
      result[row] = bins.extractBin(result[row], magnitudes[row]);
    }
    return result;
  }
}
