package dev.cohash.sql.function;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.syntax.Errors;
import dev.cohash.sql.type.Coercer;
import dev.cohash.sql.type.Constants;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Resolves calls of scalar functions. */
public final class ScalarFunctions {
  private static final Overloads OVERLOADS = new Overloads();
  private static final Set<String> VOLATILE_NAMES =
      Set.of("gen_random_uuid", "clock_timestamp", "pg_sleep", "nextval", "set_config");

  /** PostgreSQL's more common functions that Cohash lacks, to tell them from misspellings. */
  private static final Pattern UNSUPPORTED_NAME =
      Pattern.compile(
          "a?(sin|cos|tan)[dh]?|atan2|degrees|radians|gcd|lcm|factorial|scale|trim_scale|to_number|to_hex"
              + "|date_bin|isfinite|justify_\\w+|make_time(stamptz)?|statement_timestamp|bit_(and|or|xor)"
              + "|regexp_(count|instr|matches|split_to_\\w+|substr)|encode|decode|sha\\d+|num_(non)?nulls"
              + "|(to_|row_to_)?jsonb?(_\\w+)?");

  static {
    NumberFunctions.addOverloads(OVERLOADS);
    TextFunctions.addOverloads(OVERLOADS);
    DateFunctions.addOverloads(OVERLOADS);
    PeriodOverlap.addOverloads(OVERLOADS);
    CatalogFunctions.addOverloads(OVERLOADS);
  }

  private ScalarFunctions() {}

  /** Returns the call of {@code name}; SQLSTATE 42883 if no overload accepts the arguments. */
  public static Expression createCall(
      String name, List<Expression> arguments, FunctionContext context) {
    if (VOLATILE_NAMES.contains(name)) {
      throw Errors.createUnsupportedError(
          "volatile function " + name,
          "Every replica must compute the same result. Use random() or now().");
    }
    if (name.equals("to_char") && arguments.stream().anyMatch(TimeArithmetic::isTime)) {
      throw Errors.createUnsupportedError("to_char of a time", "Add it to a date first.");
    }
    if (!context.resolvesOverloads() && name.equals("overlaps") && arguments.size() == 4) {
      return PeriodOverlap.createCondition(arguments, context);
    }
    return findCall(name, arguments, context)
        .orElseThrow(
            () ->
                UNSUPPORTED_NAME.matcher(name).matches()
                    ? Errors.createUnsupportedError(
                        "function " + name, "docs/functions.md lists the functions.")
                    : createUndefinedError(name, arguments));
  }

  /** Returns the parameter types of the built-in functions that could take {@code arguments}. */
  public static Collection<List<DataType>> listSignatures(String name, List<Expression> arguments) {
    Set<List<DataType>> signatures = OVERLOADS.getSignatures(name);
    if (!signatures.isEmpty() || arguments.isEmpty()) {
      return signatures;
    }
    DataType firstType = Types.removeModifiers(arguments.getFirst().type());
    List<DataType> types =
        new ArrayList<>(Collections.nCopies(arguments.size(), OverloadResolver.ANY));
    switch (name) {
      case "concat", "pg_typeof" -> {}
      case "concat_ws", "format" -> types.set(0, DataType.TEXT);
      default -> {
        DataType castType = Types.findType(name).filter(_ -> arguments.size() == 1).orElse(null);
        if (castType == null
            ? !ArrayFunctions.hasCall(name, arguments)
            : !Types.canCast(firstType, castType, Types.CastContext.EXPLICIT)) {
          return List.of();
        }
        // PostgreSQL has a function for each cast, except for those from and to text.
        if (castType != null && !castType.kind().isString() && !firstType.kind().isString()) {
          types.set(0, firstType);
        }
      }
    }
    return List.of(types);
  }

  private static Optional<Expression> findCall(
      String name, List<Expression> arguments, FunctionContext context) {
    return OVERLOADS
        .findCall(name, arguments, context)
        .or(() -> findPolymorphicCall(name, arguments, context))
        .or(() -> ArrayFunctions.findCall(name, arguments, context));
  }

  public static SqlException createUndefinedError(String name, List<Expression> arguments) {
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION,
        "function %s does not exist".formatted(Overloads.describeCall(name, arguments)),
        name.equals("median")
            ? "Use percentile_cont(0.5) WITHIN GROUP (ORDER BY value)."
            : "No function matches the given name and argument types. You might need to add"
                + " explicit type casts. docs/functions.md lists the functions.");
  }

  private static Optional<Expression> findPolymorphicCall(
      String name, List<Expression> arguments, FunctionContext context) {
    if (arguments.isEmpty()) {
      return Optional.empty();
    }
    Coercer coercer = context.coercer();
    return switch (name) {
      case "coalesce", "greatest", "least" -> {
        String construct = name.toUpperCase(Locale.ROOT);
        List<Expression> unified = coercer.unifyTypes(construct, arguments);
        yield Optional.of(
            new Call(unified.getFirst().type(), ScalarFunction.valueOf(construct), unified));
      }
      case "concat", "concat_ws" -> {
        List<Expression> texts =
            new ArrayList<>(arguments.stream().map(coercer::formatValue).toList());
        if (name.equals("concat_ws")) {
          texts.set(0, coercer.convertValue(arguments.getFirst(), DataType.TEXT));
        }
        yield Optional.of(
            new Call(
                DataType.TEXT,
                name.equals("concat") ? ScalarFunction.CONCAT : ScalarFunction.CONCAT_WS,
                List.copyOf(texts)));
      }
      case "format" -> Optional.of(TextFunctions.createFormatCall(arguments, coercer));
      // SQLAlchemy's reflection applies it to the rows of system tables that are always empty.
      case "json_build_object" ->
          Optional.of(
              Errors.createRaisingCall(
                  DataType.TEXT, SqlState.FEATURE_NOT_SUPPORTED, "JSON is not supported"));
      case "pg_typeof" ->
          Optional.of(Constants.createText(Types.describeType(arguments.getFirst().type())));
      // A type name works as a function, as in date(order_time).
      default ->
          Types.findType(name)
              .filter(_ -> arguments.size() == 1)
              .map(type -> coercer.castValue(arguments.getFirst(), type));
    };
  }
}
