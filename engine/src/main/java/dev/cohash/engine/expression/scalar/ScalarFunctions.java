package dev.cohash.engine.expression.scalar;

import static dev.cohash.engine.expression.scalar.ValueOrder.compareValues;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.decimal.NumericMath;
import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The definition of every function on boxed values, except for AND, OR, CASE and COALESCE, which
 * evaluate their arguments conditionally. Vector kernels must agree with it.
 */
public final class ScalarFunctions {
  private ScalarFunctions() {}

  /** Returns the result of the call, in the call's type. */
  public static @Nullable Object applyFunction(Arguments arguments) {
    Checkpoints.passCheckpoint();
    DataType type = arguments.getResultType();
    try {
      Object result = applyToNullableArguments(arguments);
      return result == null ? null : TextFormat.fitValue(type, result);
    } catch (ArithmeticException | DateTimeException _) {
      throw new SqlException(
          type.kind().isNumber()
              ? SqlState.NUMERIC_VALUE_OUT_OF_RANGE
              : SqlState.DATETIME_FIELD_OVERFLOW,
          "%s out of range in %s".formatted(type, arguments));
    }
  }

  /** Returns whether {@code comparison} holds for operands that compare as {@code order}. */
  public static boolean matchesOrder(ScalarFunction comparison, int order) {
    return switch (comparison) {
      case EQUAL -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
      default -> throw new IllegalArgumentException(comparison + " is not a comparison");
    };
  }

  private static @Nullable Object applyToNullableArguments(Arguments arguments) {
    return switch (arguments.getFunction()) {
      case IS_NULL -> arguments.getNullable(0) == null;
      case IS_NOT_DISTINCT ->
          compareValues(arguments.getNullable(0), arguments.getNullable(1)) == 0;
      case IN -> ArrayFunctions.containsValue(arguments.getValuesFrom(1), arguments.getNullable(0));
      case REQUIRE_SINGLE_ROW -> {
        if (arguments.getNullable(0) instanceof Long rowCount && rowCount > 1) {
          throw new SqlException(
              SqlState.CARDINALITY_VIOLATION,
              "more than one row returned by a subquery used as an expression");
        }
        yield arguments.getNullable(1);
      }
      case RANDOM -> RandomNumbers.computeUniform(arguments.getLong(0), arguments.getValuesFrom(1));
      case GREATEST -> findExtreme(arguments, 1);
      case LEAST -> findExtreme(arguments, -1);
      case CONCAT -> TextFunctions.joinTexts("", arguments.getValuesFrom(0));
      case CONCAT_WS ->
          arguments.getNullable(0) instanceof String separator
              ? TextFunctions.joinTexts(separator, arguments.getValuesFrom(1))
              : null;
      case ARRAY_CONSTRUCT -> arguments.getValuesFrom(0);
      case ARRAY_CONCAT ->
          ArrayFunctions.concatenateArrays(
              (List<?>) arguments.getNullable(0), (List<?>) arguments.getNullable(1));
      case EQUAL_ANY ->
          arguments.getNullable(1) instanceof List<?> array
              ? ArrayFunctions.containsValue(array, arguments.getNullable(0))
              : null;
      case ARRAY_POSITION ->
          arguments.getNullable(0) instanceof List<?> array
              ? ArrayFunctions.findPosition(array, arguments.getNullable(1))
              : null;
      case ARRAY_REMOVE ->
          arguments.getNullable(0) instanceof List<?> array
              ? ArrayFunctions.removeElements(array, arguments.getNullable(1))
              : null;
      case ARRAY_TO_STRING ->
          arguments.getNullable(0) == null || arguments.getNullable(1) == null
              ? null
              : ArrayFunctions.joinElements(arguments);
      case STRING_TO_ARRAY ->
          arguments.getNullable(0) instanceof String text
              ? ArrayFunctions.splitText(text, (String) arguments.getNullable(1))
              : null;
      default -> arguments.hasNull() ? null : applyToNonNullArguments(arguments);
    };
  }

  private static @Nullable Object applyToNonNullArguments(Arguments arguments) {
    ScalarFunction function = arguments.getFunction();
    return switch (function) {
      case NOT -> !(Boolean) arguments.getValue(0);
      case BUCKET_INDEX ->
          (long)
              PartitionHash.getBucket(
                  PartitionHash.hashKeys(
                      Batch.fromRows(
                          IntStream.range(0, arguments.getCount())
                              .mapToObj(arguments::getType)
                              .toList(),
                          List.of(arguments.getValuesFrom(0))))[0]);
      case PARTITION_INDEX ->
          (long)
              PartitionHash.computePartition(
                  IntStream.range(1, arguments.getCount()).mapToObj(arguments::getType).toList(),
                  arguments.getValuesFrom(1),
                  arguments.getInt(0));
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          matchesOrder(function, compareValues(arguments.getValue(0), arguments.getValue(1)));
      case RAISE_ERROR -> throw createRequestedError(arguments.getText(0), arguments.getText(1));
      case CAST ->
          Casts.castValue(
              arguments.getValue(0),
              arguments.getType(0),
              arguments.getResultType(),
              arguments.getZone(1),
              DateOrder.fromDateStyle(arguments.getTextOrDefault(2, "")));
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, NEGATE ->
          arguments.getType(0).kind().isNumber()
              ? NumberFunctions.applyFunction(arguments)
              : DateTimeArithmetic.applyOperator(arguments);
      case ABS, SIGN, FLOOR, CEIL, ROUND, TRUNC, SQRT, EXP, LN, LOG10, LOG, POWER, CBRT ->
          NumberFunctions.applyFunction(arguments);
      case EXACT_NUMERIC -> NumericMath.convertExactly(arguments.getDouble(0));
      case SATURATED_DOUBLE -> Casts.saturateNumeric(arguments.getDecimal(0));
      case FRAME_BOUND -> {
        double bound = arguments.getDouble(0) + arguments.getDouble(1);
        yield Double.isNaN(bound) && !Double.isNaN(arguments.getDouble(0))
            ? arguments.getDouble(2)
            : bound;
      }
      case BIT_AND -> arguments.getLong(0) & arguments.getLong(1);
      case BIT_OR -> arguments.getLong(0) | arguments.getLong(1);
      case SHIFT_LEFT -> arguments.getLong(0) << arguments.getLong(1);
      case SHIFT_RIGHT -> arguments.getLong(0) >> arguments.getLong(1);
      case COUNT_COMMON_BITS -> (long) Long.bitCount(arguments.getLong(0) & arguments.getLong(1));
      case HISTOGRAM_BIN -> HistogramBins.applyFunction(arguments);
      case WIDTH_BUCKET -> NumberFunctions.findBucket(arguments);
      case LIKE, ILIKE, SIMILAR_TO, REGEXP_LIKE, REGEXP_REPLACE, REGEXP_MATCH, REGEXP_SUBSTRING ->
          PatternFunctions.applyFunction(arguments);
      case TO_CHAR, TO_DATE, TO_TIMESTAMP, DATE_TRUNC, DATE_BIN, EXTRACT, AGE, AT_TIME_ZONE ->
          DateTimeFunctions.applyFunction(arguments);
      case MAKE_DATE, MAKE_TIMESTAMP, MAKE_INTERVAL -> DateTimeFunctions.constructValue(arguments);
      case ARRAY_SUBSCRIPT, ARRAY_SLICE, ARRAY_PAD, ARRAY_LENGTH, CARDINALITY, ARRAY_SUM ->
          ArrayFunctions.applyFunction(arguments);
      default -> TextFunctions.applyFunction(arguments);
    };
  }

  private static @Nullable Object findExtreme(Arguments arguments, int direction) {
    Object extreme = null;
    for (int index = 0; index < arguments.getCount(); index++) {
      Object argument = arguments.getNullable(index);
      if (argument != null) {
        Object value =
            Casts.castValue(
                argument, arguments.getType(index), arguments.getResultType(), ZoneOffset.UTC);
        if (extreme == null || Integer.signum(compareValues(value, extreme)) == direction) {
          extreme = value;
        }
      }
    }
    return extreme;
  }

  private static SqlException createRequestedError(String code, String message) {
    return new SqlException(
        Arrays.stream(SqlState.values())
            .filter(state -> state.getCode().equals(code))
            .findFirst()
            .orElseThrow(),
        message);
  }
}
