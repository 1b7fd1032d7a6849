package dev.cohash.estimation.bounds.value;

import static dev.cohash.common.plan.Expressions.createCast;
import static dev.cohash.common.plan.Expressions.createDouble;
import static dev.cohash.common.plan.Expressions.createIsNull;
import static dev.cohash.common.plan.Expressions.createNot;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.NULL_DOUBLE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ONE;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.applyFunction;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createDifference;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.createProduct;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.selectCase;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.LongEncoding;
import dev.cohash.common.type.TypeKind;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.DoubleVector;
import dev.cohash.common.vector.LongVector;
import dev.cohash.common.vector.ObjectVector;
import dev.cohash.common.vector.Vector;
import dev.cohash.common.vector.VectorBuilder;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps values to the doubles in which bounds are computed: numbers as they are, booleans as 0 and
 * 1, and temporal values and intervals in seconds. Text and arrays are opaque: every value maps to
 * 0, so their bounds only tell a certain value from an uncertain one.
 */
public final class ValueEncoding {
  /** Up to so many units of a fixed-point number, rounding errors stay far below one unit. */
  static final double MAX_EXACT_UNITS = 0x1p48;

  private static final double SECONDS_PER_DAY = 86_400;
  private static final double MICROS_PER_SECOND = 1e6;
  private static final double MAX_TEMPORAL_SECONDS = 2e11;
  private static final int SIGNIFICANT_DIGITS = 12;
  private static final Literal UTC = new Literal(DataType.TEXT, "UTC");
  private static final Literal EPOCH = new Literal(DataType.TEXT, "epoch");

  private ValueEncoding() {}

  public static boolean isOpaque(DataType type) {
    return type.kind().isText() || type.kind() == TypeKind.ARRAY;
  }

  /** Returns whether {@code cast} converts between numbers without rounding to fewer digits. */
  public static boolean isSmoothCast(Call cast) {
    DataType source = cast.arguments().getFirst().type();
    DataType target = cast.type();
    return source.kind().isNumber()
        && target.kind().isNumber()
        && (!target.hasLongEncoding()
            || (source.hasLongEncoding() && source.scale() <= target.scale()));
  }

  /** Returns a lower bound of the magnitude of the values of {@code number} other than zero. */
  public static double getMinMagnitude(Expression number) {
    DataType type = number.type();
    double byType =
        type.kind().isNumber() && type.hasLongEncoding() ? Math.pow(10, -type.scale()) : 0;
    if (!(number instanceof Call call) || !type.kind().isNumber()) {
      return number instanceof Literal literal && literal.value() == null
          ? Double.POSITIVE_INFINITY
          : byType;
    }
    List<Expression> operands = call.arguments();
    return Math.max(
        byType,
        switch (call.function()) {
          case CAST -> isSmoothCast(call) ? getMinMagnitude(operands.getFirst()) : 0;
          case NEGATE, ABS, EXACT_NUMERIC -> getMinMagnitude(operands.getFirst());
          case CASE ->
              operands.stream()
                  .filter(operand -> operand.type().kind().isNumber())
                  .mapToDouble(ValueEncoding::getMinMagnitude)
                  .min()
                  .orElse(0);
          default -> 0;
        });
  }

  /** Returns the encoded size of one unit of the long encoding of {@code type}. */
  public static double getUnit(DataType type) {
    return switch (type.kind()) {
      case DATE -> SECONDS_PER_DAY;
      case TIMESTAMP, TIMESTAMPTZ, INTERVAL -> 1 / MICROS_PER_SECOND;
      default -> 1;
    };
  }

  /** Returns an expression for the encoding of {@code value}, which is NULL for NULL. */
  public static Expression encodeExpression(Expression value) {
    DataType type = value.type();
    if (value instanceof Literal literal) {
      return literal.value() == null
          ? NULL_DOUBLE
          : createDouble(encodeValue(type, literal.value()));
    }
    return switch (type.kind()) {
      case BOOLEAN -> selectCase(value, ONE, selectCase(createNot(value), ZERO, NULL_DOUBLE));
      case TEXT, VARCHAR, CHAR, ARRAY, UUID, TIME ->
          selectCase(createIsNull(value), NULL_DOUBLE, ZERO);
      case DATE, TIMESTAMP -> applyFunction(ScalarFunction.EXTRACT, EPOCH, value);
      // The epoch counts a year as 365.25 days, but a comparison as 360.
      case INTERVAL ->
          createDifference(
              applyFunction(ScalarFunction.EXTRACT, EPOCH, value),
              createProduct(
                  MonthIntervals.extractField("year", value),
                  createDouble(5.25 * SECONDS_PER_DAY)));
      case TIMESTAMPTZ -> applyFunction(ScalarFunction.EXTRACT, EPOCH, value, UTC);
      default -> createCast(value, DataType.DOUBLE);
    };
  }

  /** Returns an expression for the value of {@code type} that is nearest to {@code encoded}. */
  public static Expression decodeExpression(Expression encoded, DataType type) {
    if (type.kind() == TypeKind.INTERVAL) {
      Literal second = new Literal(type, new Interval(0, 0, (long) MICROS_PER_SECOND));
      return Call.createCall(type, ScalarFunction.MULTIPLY, second, encoded);
    }
    return type.kind().isTemporal()
        ? createCast(
            Call.createCall(DataType.TIMESTAMPTZ, ScalarFunction.TO_TIMESTAMP, encoded), type)
        : createCast(encoded, type);
  }

  /** Returns whether {@code encoded} is small enough for {@link #decodeExpression}. */
  public static Expression isDecodable(Expression encoded, DataType type) {
    double limit = type.kind().isNumber() ? Long.MAX_VALUE : MAX_TEMPORAL_SECONDS;
    return isLess(applyFunction(ScalarFunction.ABS, encoded), createDouble(limit));
  }

  public static double encodeValue(DataType type, Object value) {
    return switch (value) {
      case Number number -> number.doubleValue();
      case Interval interval -> interval.getComparisonMicros().doubleValue() / MICROS_PER_SECOND;
      default -> isOpaque(type) ? 0 : encodeLong(type, LongEncoding.encodeValue(type, value));
    };
  }

  /** Returns the encodings of one column, with NaN for NULL. */
  public static double[] encodeColumn(Batch batch, int columnIndex) {
    DataType type = batch.types().get(columnIndex);
    Vector vector = batch.columns().get(columnIndex);
    double[] encoded = new double[batch.rowCount()];
    boolean[] nulls = vector.nulls();
    for (int rowIndex = 0; rowIndex < encoded.length; rowIndex++) {
      if (nulls != null && nulls[rowIndex]) {
        encoded[rowIndex] = Double.NaN;
      } else if (vector instanceof DoubleVector doubles) {
        encoded[rowIndex] = doubles.values()[rowIndex];
      } else if (vector instanceof LongVector longs) {
        encoded[rowIndex] = encodeLong(type, longs.values()[rowIndex]);
      } else if (vector instanceof ObjectVector objects) {
        encoded[rowIndex] = encodeValue(type, requireNonNull(objects.values()[rowIndex]));
      }
    }
    return encoded;
  }

  /** Returns the nearest numbers of {@code type}, with NULL for what is not finite. */
  public static Vector decodeColumn(DataType type, double[] encoded) {
    boolean[] areNull = new boolean[encoded.length];
    boolean hasNull = false;
    for (int rowIndex = 0; rowIndex < encoded.length; rowIndex++) {
      areNull[rowIndex] = !Double.isFinite(encoded[rowIndex]);
      hasNull |= areNull[rowIndex];
    }
    if (type.kind() == TypeKind.DOUBLE) {
      return new DoubleVector(encoded, hasNull ? areNull : null);
    }
    double scale = type.kind() == TypeKind.NUMERIC ? Math.pow(10, type.scale()) : 1;
    if (type.hasLongEncoding()
        && Arrays.stream(encoded).noneMatch(value -> Math.abs(value * scale) > MAX_EXACT_UNITS)) {
      return new LongVector(
          Arrays.stream(encoded).mapToLong(value -> Math.round(value * scale)).toArray(),
          hasNull ? areNull : null);
    }
    VectorBuilder builder = new VectorBuilder(type);
    Arrays.stream(encoded)
        .forEach(value -> builder.appendValue(decodeValue(type, value, RoundingMode.HALF_EVEN)));
    return builder.build();
  }

  /** Returns {@code encoded} as a value of {@code type}, or null if the type cannot hold it. */
  public static @Nullable Object decodeValue(DataType type, double encoded, RoundingMode rounding) {
    if (!Double.isFinite(encoded) || isOpaque(type)) {
      return null;
    }
    return switch (type.kind()) {
      case DOUBLE -> encoded;
      case REAL -> decodeReal(encoded, rounding);
      case NUMERIC -> decodeNumeric(type, encoded, rounding);
      default -> decodeIntegral(type, encoded, rounding);
    };
  }

  /** Returns the distance from {@code encoded} to a neighboring value that an answer can show. */
  public static double getResolution(DataType type, double encoded) {
    if (type.kind() == TypeKind.NUMERIC && type.scale() != DataType.UNSPECIFIED) {
      return Math.max(0.5 / Math.pow(10, type.scale()), getMinimumMargin(encoded));
    }
    return type.kind() == TypeKind.NUMERIC || type.kind().isFloatingPoint()
        ? Math.max(Math.abs(encoded), 1) / Math.pow(10, SIGNIFICANT_DIGITS - 2)
        : Math.max(0.5 * getUnit(type), getMinimumMargin(encoded));
  }

  private static double encodeLong(DataType type, long value) {
    return switch (type.kind()) {
      case NUMERIC -> value / Math.pow(10, type.scale());
      case TIMESTAMP, TIMESTAMPTZ -> value / MICROS_PER_SECOND;
      default -> value * getUnit(type);
    };
  }

  private static BigDecimal decodeNumeric(DataType type, double encoded, RoundingMode rounding) {
    int scale = type.scale();
    if (scale == DataType.UNSPECIFIED) {
      scale =
          encoded == 0
              ? 0
              : Math.max(
                  0, SIGNIFICANT_DIGITS - 1 - (int) Math.floor(Math.log10(Math.abs(encoded))));
    }
    double scaled = encoded * Math.pow(10, scale);
    return Math.abs(scaled) < MAX_EXACT_UNITS
        ? BigDecimal.valueOf(roundUnits(scaled, rounding), scale)
        : new BigDecimal(encoded).setScale(scale, rounding);
  }

  /** A value that is whole but for the error of its encoding is not rounded away from there. */
  private static long roundUnits(double units, RoundingMode rounding) {
    if (rounding == RoundingMode.HALF_EVEN
        || Math.abs(units - Math.rint(units)) <= 2 * Math.ulp(units)) {
      return (long) Math.rint(units);
    }
    return (long) (rounding == RoundingMode.FLOOR ? Math.floor(units) : Math.ceil(units));
  }

  /** Returns {@code bounds}, widened if a double cannot hold each value of {@code type} there. */
  public static Range allowForRounding(DataType type, Range bounds) {
    double limit = MAX_EXACT_UNITS / Math.pow(10, Math.max(0, type.scale()));
    DoubleUnaryOperator margin =
        end ->
            type.kind().isNumber() && Double.isFinite(end) && Math.abs(end) > limit
                ? getMinimumMargin(end)
                : 0;
    return new Range(
            bounds.low() - margin.applyAsDouble(bounds.low()),
            bounds.high() + margin.applyAsDouble(bounds.high()))
        .spanRange(RoundingErrors.widenRange(type, bounds));
  }

  /** Returns a margin around {@code encoded} that survives the rounding of {@link #decodeValue}. */
  public static double getMinimumMargin(double encoded) {
    return 16 * Math.ulp(Math.max(1, Math.abs(encoded)));
  }

  private static @Nullable Double decodeReal(double encoded, RoundingMode rounding) {
    float value = (float) encoded;
    if (rounding == RoundingMode.FLOOR && value > encoded) {
      value = Math.nextDown(value);
    } else if (rounding == RoundingMode.CEILING && value < encoded) {
      value = Math.nextUp(value);
    }
    return Float.isFinite(value) ? Double.valueOf(value) : null;
  }

  private static @Nullable Object decodeIntegral(
      DataType type, double encoded, RoundingMode rounding) {
    double limit =
        switch (type.kind()) {
          case SMALLINT -> Short.MAX_VALUE;
          case INTEGER -> Integer.MAX_VALUE;
          case BIGINT -> Long.MAX_VALUE / 2.0;
          default -> MAX_TEMPORAL_SECONDS;
        };
    if (Math.abs(encoded) > limit) {
      return null;
    }
    long units = roundUnits(encoded / getUnit(type), rounding);
    return type.kind() == TypeKind.INTERVAL
        ? new Interval(0, (int) (units / Interval.MICROS_PER_DAY), units % Interval.MICROS_PER_DAY)
        : LongEncoding.decodeValue(type, units);
  }
}
