package dev.cohash.engine.expression.scalar;

import static java.lang.Double.doubleToRawLongBits;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.kernel.Kernels;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * {@code ScalarFunction.HISTOGRAM_BIN}: the exponent and the leading mantissa bits of a value's
 * distance from the origin.
 *
 * @param linearLimit below this distance all bins have the same width, so that their numbers are
 *     dense
 */
public record HistogramBins(double origin, double linearLimit, int shift) {
  private static final int MANTISSA_BIT_COUNT = Double.PRECISION - 1;
  private static final int FLOAT_DISTANCE_LIMIT = 1 << (Float.PRECISION - 1);

  public static HistogramBins createBins(DataType type, Object origin, long bitCount) {
    return new HistogramBins(
        encodeValue(type, origin),
        type.hasLongEncoding() ? Math.scalb(1.0, (int) bitCount) : 0,
        MANTISSA_BIT_COUNT - (int) bitCount);
  }

  static long applyFunction(Arguments arguments) {
    DataType type = arguments.getType(0);
    return createBins(type, arguments.getValue(1), arguments.getLong(2))
        .findBin(encodeValue(type, arguments.getValue(0)));
  }

  /** NaN is in the last bin, and both zeros are in the same one. */
  public long findBin(double value) {
    double distance = value - origin;
    return extractBin(
        Kernels.encodeDouble(distance + 0.0), Kernels.encodeDouble(stretchDistance(distance)));
  }

  /** Returns the bins of {@code values}, or null if one is too far from the origin for a float. */
  public @Nullable Offsets findBins(Offsets values, int rowCount, int[] output) {
    int bitCount = MANTISSA_BIT_COUNT - shift;
    if (bitCount < 0
        || bitCount >= Float.PRECISION
        || origin != Math.rint(origin)
        || Math.abs(origin) >= 1L << MANTISSA_BIT_COUNT
        || (double) values.min() - origin <= -FLOAT_DISTANCE_LIMIT
        || (double) values.max() - origin >= FLOAT_DISTANCE_LIMIT) {
      return null;
    }
    long minBin = findBin((double) values.min());
    Kernels.getCurrent()
        .computeBins(
            values.values(),
            (int) (values.min() - (long) origin),
            bitCount,
            (int) -minBin,
            rowCount,
            output);
    return new Offsets(output, minBin, findBin((double) values.max()));
  }

  /** Returns the magnitude whose leading bits number the bins. */
  public double stretchDistance(double distance) {
    double magnitude = Math.abs(distance);
    return magnitude + Math.max(linearLimit, magnitude);
  }

  /** Takes {@link Kernels#encodeDouble} of a distance and of its {@link #stretchDistance}. */
  public long extractBin(long encodedDistance, long encodedMagnitude) {
    return ((encodedMagnitude - doubleToRawLongBits(linearLimit)) >> shift)
        ^ (encodedDistance >> (Long.SIZE - 1));
  }

  private static double encodeValue(DataType type, Object value) {
    return switch (value) {
      case BigDecimal decimal ->
          decimal.scaleByPowerOfTen(type.hasLongEncoding() ? type.scale() : 0).doubleValue();
      case Double number -> number;
      case Interval interval -> interval.getComparisonMicros().doubleValue();
      default -> (double) LongEncoding.encodeValue(type, value);
    };
  }
}
