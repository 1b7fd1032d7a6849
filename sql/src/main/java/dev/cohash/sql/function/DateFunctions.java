package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BIGINT;
import static dev.cohash.common.type.DataType.DATE;
import static dev.cohash.common.type.DataType.DOUBLE;
import static dev.cohash.common.type.DataType.INTEGER;
import static dev.cohash.common.type.DataType.INTERVAL;
import static dev.cohash.common.type.DataType.NUMERIC;
import static dev.cohash.common.type.DataType.REAL;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.common.type.DataType.TIMESTAMP;
import static dev.cohash.common.type.DataType.TIMESTAMPTZ;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;
import static dev.cohash.sql.type.Constants.createText;

import com.google.common.collect.Sets;
import dev.cohash.common.format.DateField;
import dev.cohash.common.format.TimeOfDay;
import dev.cohash.common.format.TimeZones;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.type.Constants;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** The date, time and formatting functions. */
final class DateFunctions {
  private static final Set<DateField> TIME_FIELDS =
      Sets.immutableEnumSet(EnumSet.range(DateField.HOUR, DateField.MICROSECOND));

  private DateFunctions() {}

  static void addOverloads(Overloads table) {
    addCurrentTime(table);
    addConstructors(table);
    for (DataType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL)) {
      table.addOverload("extract", DateFunctions::extractNumeric, TEXT, type);
      table.addOverload(
          "date_part",
          (arguments, context) -> {
            Expression source = arguments.getLast();
            return extractField(
                DOUBLE,
                List.of(
                    arguments.getFirst(),
                    type.equals(DATE) ? Expressions.createCast(source, TIMESTAMP) : source),
                context);
          },
          TEXT,
          type);
    }
    table.addOverload(
        "extract",
        (arguments, context) -> extractNumeric(convertTime(arguments), context),
        TEXT,
        DataType.TIME);
    table.addOverload(
        "date_part",
        (arguments, context) -> extractField(DOUBLE, convertTime(arguments), context),
        TEXT,
        DataType.TIME);
    table.addCall("date_trunc", TIMESTAMP, ScalarFunction.DATE_TRUNC, TEXT, TIMESTAMP);
    table.addOverload("date_trunc", DateFunctions::truncateInSessionZone, TEXT, TIMESTAMPTZ);
    table.addOverload("date_trunc", DateFunctions::truncateInZone, TEXT, TIMESTAMPTZ, TEXT);
    table.addOverload(
        "date_trunc",
        (_, _) -> {
          throw Errors.createUnsupportedError(
              "date_trunc of an interval", "Use extract to get its fields.");
        },
        TEXT,
        INTERVAL);
    for (DataType type : List.of(INTEGER, BIGINT, NUMERIC, REAL, DOUBLE, TIMESTAMP)) {
      table.addCall("to_char", TEXT, ScalarFunction.TO_CHAR, type, TEXT);
    }
    table.addZonedCall("to_char", TEXT, ScalarFunction.TO_CHAR, TIMESTAMPTZ, TEXT);
    for (DataType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      DataType otherType = type.equals(TIMESTAMP) ? TIMESTAMPTZ : TIMESTAMP;
      table.addOverload(
          "timezone",
          (arguments, _) ->
              createCall(
                  otherType,
                  ScalarFunction.AT_TIME_ZONE,
                  arguments.getLast(),
                  arguments.getFirst()),
          TEXT,
          type);
      table.addOverload(
          "timezone",
          (_, _) -> {
            throw Errors.createUnsupportedError(
                "an interval as a time zone", "Use a zone name, or add the interval.");
          },
          INTERVAL,
          type);
      table.addCall("date_bin", type, ScalarFunction.DATE_BIN, INTERVAL, type, type);
      table.addOverload("age", DateFunctions::computeAge, type, type);
      table.addOverload(
          "age",
          (arguments, context) ->
              computeAge(List.of(getCurrentDate(context), arguments.getFirst()), context),
          type);
    }
  }

  private static void addCurrentTime(Overloads table) {
    table.addOverload(
        "now current_timestamp transaction_timestamp",
        (_, context) -> new Literal(TIMESTAMPTZ, getInstant(context)));
    table.addOverload(
        "localtimestamp", (_, context) -> new Literal(TIMESTAMP, getLocalTime(context)));
    table.addOverload(
        "localtime",
        (_, context) ->
            new Literal(
                DataType.TIME,
                TimeOfDay.fromMicros(getLocalTime(context).getLong(ChronoField.MICRO_OF_DAY))));
    table.addOverload("current_date", (_, context) -> getCurrentDate(context));
  }

  private static void addConstructors(Overloads table) {
    table.addCall("to_date", DATE, ScalarFunction.TO_DATE, TEXT, TEXT);
    table.addZonedCall("to_timestamp", TIMESTAMPTZ, ScalarFunction.TO_TIMESTAMP, TEXT, TEXT);
    table.addCall("to_timestamp", TIMESTAMPTZ, ScalarFunction.TO_TIMESTAMP, DOUBLE);
    table.addCall("make_date", DATE, ScalarFunction.MAKE_DATE, INTEGER, INTEGER, INTEGER);
    table.addCall(
        "make_timestamp",
        TIMESTAMP,
        ScalarFunction.MAKE_TIMESTAMP,
        new DataType[] {INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE});
    table.addCall(
        "make_interval",
        INTERVAL,
        ScalarFunction.MAKE_INTERVAL,
        new DataType[] {INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE});
  }

  private static Expression truncateInSessionZone(
      List<Expression> arguments, FunctionContext context) {
    return createCall(
        TIMESTAMPTZ,
        ScalarFunction.DATE_TRUNC,
        arguments.getFirst(),
        arguments.getLast(),
        context.coercer().getZoneArgument());
  }

  private static Expression truncateInZone(List<Expression> arguments, FunctionContext context) {
    return Constants.requireConstant(arguments.getLast(), "a date_trunc time zone")
            instanceof String zone
        ? createCall(
            TIMESTAMPTZ,
            ScalarFunction.DATE_TRUNC,
            arguments.getFirst(),
            arguments.get(1),
            createText(TimeZones.parseZone(zone).getId()))
        : Expressions.createNull(TIMESTAMPTZ);
  }

  private static Expression extractNumeric(List<Expression> arguments, FunctionContext context) {
    if (!(arguments.getFirst() instanceof Literal(_, String name))) {
      return extractField(NUMERIC, arguments, context);
    }
    DateField field = DateField.parseField(name);
    TypeKind sourceKind = arguments.getLast().type().kind();
    if (sourceKind == TypeKind.DATE && TIME_FIELDS.contains(field)) {
      throw createUnsupportedError(
          "unit \"" + name + "\" for type date", "A date has no time of day.");
    }
    return extractField(field.getResultType(sourceKind), arguments, context);
  }

  /** Returns the arguments of an extraction, with the time as the interval since midnight. */
  private static List<Expression> convertTime(List<Expression> arguments) {
    if (Constants.requireConstant(arguments.getFirst(), "a unit of a time") instanceof String name
        && DateField.parseField(name) != DateField.EPOCH
        && !TIME_FIELDS.contains(DateField.parseField(name))) {
      throw createUnsupportedError("unit \"" + name + "\" for type time", "A time has no date.");
    }
    return List.of(arguments.getFirst(), Expressions.createCast(arguments.getLast(), INTERVAL));
  }

  private static Expression extractField(
      DataType type, List<Expression> arguments, FunctionContext context) {
    List<Expression> extended = new ArrayList<>(arguments);
    if (arguments.getLast().type().kind() == TypeKind.TIMESTAMPTZ) {
      extended.add(context.coercer().getZoneArgument());
    }
    return new Call(type, ScalarFunction.EXTRACT, List.copyOf(extended));
  }

  private static Expression computeAge(List<Expression> arguments, FunctionContext context) {
    return new Call(
        INTERVAL,
        ScalarFunction.AGE,
        arguments.stream().map(item -> context.coercer().convertValue(item, TIMESTAMP)).toList());
  }

  private static Literal getCurrentDate(FunctionContext context) {
    return new Literal(DATE, getLocalTime(context).toLocalDate());
  }

  private static LocalDateTime getLocalTime(FunctionContext context) {
    return LocalDateTime.ofInstant(getInstant(context), context.coercer().getTimeZone());
  }

  private static Instant getInstant(FunctionContext context) {
    return context.systemCatalog().getTransactionTime().truncatedTo(ChronoUnit.MICROS);
  }
}
