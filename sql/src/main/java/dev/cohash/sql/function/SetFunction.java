package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.type.Constants.createInteger;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.syntax.Limits;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A call of a set-returning function, as a function of the row's position.
 *
 * @param rowCount the count of rows; NULL or less than 1 for none
 * @param valueAtPosition gives the value of the row at an integer position, counted from 1
 */
public record SetFunction(Expression rowCount, UnaryOperator<Expression> valueAtPosition) {
  private static final Set<String> NAMES =
      Set.of(
          "unnest",
          "generate_series",
          "generate_subscripts",
          "_pg_expandarray",
          "pg_partition_ancestors");

  public static boolean isSetFunction(String name) {
    return NAMES.contains(name);
  }

  public static SetFunction resolveCall(
      String name, List<Expression> arguments, FunctionContext context) {
    int arrayArgumentCount =
        !arguments.isEmpty() && arguments.getFirst().type().kind() == TypeKind.ARRAY
            ? arguments.size()
            : 0;
    if (name.equals("generate_series") && (arguments.size() == 2 || arguments.size() == 3)) {
      return createSeries(arguments, context);
    } else if (name.equals("pg_partition_ancestors")) {
      // No table has declarative partitions.
      return new SetFunction(createInteger(0), _ -> Expressions.createNull(PseudoTypes.REGCLASS));
    } else if (name.equals("unnest") && arrayArgumentCount == 1) {
      return unnestArray(arguments.getFirst());
    } else if (name.equals("unnest") && arrayArgumentCount > 1) {
      throw Errors.createUnsupportedError(
          "unnest of several arrays", "Call unnest for each array in the select list.");
    } else if (name.equals("generate_subscripts") && arrayArgumentCount == 2) {
      return new SetFunction(
          ScalarFunctions.createCall("array_length", arguments, context),
          position -> ArrayFunctions.getSubscript(arguments.getFirst(), position));
    } else if (name.equals("_pg_expandarray")
        && arrayArgumentCount == 1
        && Types.getElementType(arguments.getFirst().type()).kind().isInteger()) {
      SetFunction elements = unnestArray(arguments.getFirst());
      return new SetFunction(
          elements.rowCount(),
          position ->
              createCall(
                  PseudoTypes.ARRAY_ENTRY,
                  ScalarFunction.ARRAY_CONSTRUCT,
                  elements.valueAtPosition().apply(position),
                  position));
    }
    throw ScalarFunctions.createUndefinedError(name, arguments);
  }

  private static SetFunction unnestArray(Expression array) {
    return new SetFunction(
        createCall(DataType.INTEGER, ScalarFunction.CARDINALITY, array),
        position ->
            createCall(
                Types.removePrecision(Types.getElementType(array.type())),
                ScalarFunction.ARRAY_SUBSCRIPT,
                array,
                position));
  }

  private static SetFunction createSeries(List<Expression> arguments, FunctionContext context) {
    Coercer coercer = context.coercer();
    if (arguments.size() == 3
        && (arguments.getLast().type().equals(DataType.INTERVAL)
            || arguments.stream().anyMatch(argument -> argument.type().kind().isTemporal()))) {
      return createTimeSeries(arguments, context);
    }
    List<Expression> numbers =
        coercer.unifyTypes(
            "generate_series",
            List.of(
                arguments.getFirst(),
                arguments.get(1),
                arguments.size() == 3 ? arguments.getLast() : createInteger(1)));
    DataType type = Types.removePrecision(numbers.getFirst().type());
    if (!type.kind().isNumber() || type.kind().isFloatingPoint()) {
      throw ScalarFunctions.createUndefinedError("generate_series", arguments);
    }
    Expression start = coercer.convertValue(numbers.getFirst(), DataType.NUMERIC);
    Expression step = numbers.getLast();
    Expression distance = createArithmetic(ScalarFunction.SUBTRACT, numbers.get(1), start);
    return new SetFunction(
        NumberFunctions.divideTruncating(
            List.of(createArithmetic(ScalarFunction.ADD, distance, step), step)),
        position -> {
          Expression index =
              createArithmetic(ScalarFunction.SUBTRACT, position, Expressions.createBigint(1));
          return Expressions.createCast(
              createArithmetic(
                  ScalarFunction.ADD,
                  start,
                  createArithmetic(ScalarFunction.MULTIPLY, index, step)),
              type);
        });
  }

  /** Computes the series now, because each month step starts from the previous value. */
  private static SetFunction createTimeSeries(List<Expression> arguments, FunctionContext context) {
    Coercer coercer = context.coercer();
    List<TypeKind> kinds = arguments.stream().map(argument -> argument.type().kind()).toList();
    boolean local = kinds.contains(TypeKind.TIMESTAMP) && !kinds.contains(TypeKind.TIMESTAMPTZ);
    DataType type = local ? DataType.TIMESTAMP : DataType.TIMESTAMPTZ;
    ZoneId zone = local ? ZoneOffset.UTC : context.coercer().getTimeZone();
    List<@Nullable Object> values = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      Object value =
          Constants.requireConstant(
              coercer.convertArgument(
                  arguments.get(index), index == 2 ? DataType.INTERVAL : type, "generate_series"),
              "a series of timestamps");
      values.add(value instanceof LocalDateTime time ? time.toInstant(ZoneOffset.UTC) : value);
    }
    // Every argument is converted first, because that gives a parameter its type.
    if (values.contains(null)) {
      return unnestArray(new Literal(DataType.createArray(type), List.of()));
    }
    Interval step = (Interval) requireNonNull(values.getLast());
    int direction = step.getComparisonMicros().signum();
    if (direction == 0) {
      throw createError(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    List<Object> series = new ArrayList<>();
    ZonedDateTime time = ((Instant) requireNonNull(values.getFirst())).atZone(zone);
    Instant stop = (Instant) requireNonNull(values.get(1));
    while (Integer.signum(time.toInstant().compareTo(stop)) != direction) {
      series.add(local ? time.toLocalDateTime() : time.toInstant());
      Limits.CONSTANT_SERIES_LENGTH.checkCount(series.size());
      if (step.months() != 0 || step.days() != 0) {
        time = time.plusMonths(step.months()).plusDays(step.days()).withLaterOffsetAtOverlap();
      }
      time = time.plus(step.micros(), ChronoUnit.MICROS);
    }
    return unnestArray(new Literal(DataType.createArray(type), List.copyOf(series)));
  }
}
