package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.sql.syntax.Errors.createError;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lowers PostgreSQL's aggregates to expressions over the engine's, whose partial results merge. */
public final class AggregateFunctions {
  private static final Set<String> NAMES =
      Set.of(
          "count",
          "sum",
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          "array_agg",
          "string_agg",
          "any_value");
  private static final Set<String> ORDERED_SET_NAMES =
      Set.of("percentile_cont", "percentile_disc", "mode");

  private final AggregateSink sink;
  private final Coercer coercer;

  public AggregateFunctions(AggregateSink sink, Coercer coercer) {
    this.sink = sink;
    this.coercer = coercer;
  }

  public static boolean isAggregate(String name) {
    return NAMES.contains(name) || isOrderedSetAggregate(name) || Statistics.isStatistic(name);
  }

  public static boolean isOrderedSetAggregate(String name) {
    return ORDERED_SET_NAMES.contains(name);
  }

  /** Lowers {@code name(arguments)}; {@code count(*)} has no arguments. */
  public Expression lowerAggregate(String name, List<Expression> arguments, boolean distinct) {
    List<Expression> typed = arguments.stream().map(coercer::resolveUnknown).toList();
    Expression result;
    if (Statistics.isStatistic(name)) {
      result = new Statistics(sink, distinct).lowerStatistic(name, typed);
    } else if (name.equals("count") && typed.size() <= 1) {
      result = sink.addAggregate(AggregateFunction.COUNT, DataType.BIGINT, typed);
    } else if (name.equals("string_agg")) {
      result = lowerStringAggregate(typed);
    } else {
      result = typed.size() == 1 ? lowerUnaryAggregate(name, typed.getFirst()) : null;
    }
    if (result == null) {
      throw ScalarFunctions.createUndefinedError(name, arguments);
    }
    return result;
  }

  /** Lowers {@code name(arguments) WITHIN GROUP (ORDER BY value)}. */
  public Expression lowerOrderedSetAggregate(
      String name, List<Expression> arguments, Expression value, boolean descending) {

    boolean continuous = name.equals("percentile_cont");
    boolean interpolable = value.type().kind().isNumber() || value.type().equals(DataType.INTERVAL);
    if (arguments.size() != 1 || (continuous && !interpolable)) {
      List<Expression> allArguments = new ArrayList<>(arguments);
      allArguments.add(value);
      throw ScalarFunctions.createUndefinedError(name, allArguments);
    }
    Expression sorted =
        continuous && value.type().kind().isNumber()
            ? coercer.convertValue(value, DataType.DOUBLE)
            : coercer.resolveUnknown(value);
    AggregateFunction function =
        continuous ? AggregateFunction.PERCENTILE_CONT : AggregateFunction.PERCENTILE_DISC;
    boolean several = arguments.getFirst().type().kind() == TypeKind.ARRAY;
    DataType fractionType = several ? DataType.createArray(DataType.DOUBLE) : DataType.DOUBLE;
    Object fractions =
        Constants.requireConstant(
            coercer.convertArgument(arguments.getFirst(), fractionType, name), "a fraction");
    if (!several) {
      return addPercentile(function, sorted, fractions, descending);
    }
    DataType resultType = Types.removePrecision(sorted.type());
    if (fractions == null) {
      return Expressions.createNull(ArrayFunctions.createArrayType(resultType));
    }
    Expression percentiles =
        ArrayFunctions.createArray(
            resultType,
            ((List<?>) fractions)
                .stream().map(item -> addPercentile(function, sorted, item, descending)).toList());
    return Expressions.createCase(
        Expressions.createComparison(
            ScalarFunction.GREATER, sink.addCount(sorted), Constants.createInteger(0)),
        percentiles,
        Expressions.createNull(percentiles.type()));
  }

  private Expression addPercentile(
      AggregateFunction function, Expression value, @Nullable Object fraction, boolean descending) {
    if (fraction instanceof Double number && !(number >= 0 && number <= 1)) {
      throw createError(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1",
          number);
    }
    // A NULL fraction gives NULL, which is the percentile of no values.
    List<Expression> arguments =
        fraction == null
            ? List.of(Expressions.createNull(value.type()), Expressions.createDouble(0))
            : List.of(
                value,
                Expressions.createDouble(Math.copySign((Double) fraction, descending ? -1 : 1)));
    return sink.addAggregate(function, Types.removePrecision(value.type()), arguments);
  }

  private @Nullable Expression lowerUnaryAggregate(String name, Expression value) {
    TypeKind kind = value.type().kind();
    boolean summable = kind.isNumber() || kind == TypeKind.INTERVAL;
    return switch (name) {
      case "sum" -> summable ? sink.addSum(value) : null;
      case "avg" -> summable ? lowerAverage(value) : null;
      case "min", "max" -> kind == TypeKind.BOOLEAN ? null : addExtremum(name.equals("min"), value);
      case "bool_and", "every", "bool_or" ->
          kind == TypeKind.BOOLEAN
              ? Expressions.createComparison(
                  ScalarFunction.EQUAL,
                  addExtremum(
                      !name.equals("bool_or"), Expressions.createCast(value, DataType.INTEGER)),
                  Constants.createInteger(1))
              : null;
      case "any_value" -> addExtremum(true, value);
      case "array_agg" -> addArray(value);
      default -> null;
    };
  }

  /** The sum of no values is NULL, so the division by a count of 0 is NULL and not an error. */
  private Expression lowerAverage(Expression value) {
    Expression sum =
        sink.addSum(
            value.type().kind() == TypeKind.REAL
                ? Expressions.createCast(value, DataType.DOUBLE)
                : value);
    Expression count = sink.addCount(value);
    if (sum.type().equals(DataType.INTERVAL)) {
      return createCall(
          sum.type(), ScalarFunction.DIVIDE, sum, Expressions.createCast(count, DataType.DOUBLE));
    }
    return createArithmetic(
        ScalarFunction.DIVIDE,
        sum.type().kind().isInteger() ? coercer.convertValue(sum, DataType.NUMERIC) : sum,
        count);
  }

  private @Nullable Expression lowerStringAggregate(List<Expression> arguments) {
    if (arguments.size() != 2
        || !arguments.stream().allMatch(argument -> argument.type().kind().isString())) {
      return null;
    }
    Object delimiter = Constants.requireConstant(arguments.getLast(), "a string_agg delimiter");
    Expression value = coercer.convertValue(arguments.getFirst(), DataType.TEXT);
    return Expressions.createCase(
        Expressions.createComparison(
            ScalarFunction.GREATER, sink.addCount(value), Constants.createInteger(0)),
        createCall(
            DataType.TEXT,
            ScalarFunction.ARRAY_TO_STRING,
            addArray(value),
            Constants.createText(delimiter == null ? "" : (String) delimiter)),
        Expressions.createNull(DataType.TEXT));
  }

  private Expression addArray(Expression value) {
    return sink.addAggregate(
        AggregateFunction.ARRAY_AGG,
        ArrayFunctions.createArrayType(Types.removePrecision(value.type())),
        List.of(value));
  }

  private Expression addExtremum(boolean minimum, Expression value) {
    return sink.addAggregate(
        minimum ? AggregateFunction.MIN : AggregateFunction.MAX,
        value.type().kind() == TypeKind.VARCHAR
            ? DataType.TEXT
            : Types.removePrecision(value.type()),
        List.of(value));
  }
}
