package dev.cohash.sql.function;

import static dev.cohash.sql.type.Coercer.isUnknown;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** A table of overloaded functions or operators. */
final class Overloads {
  private final Table<String, List<DataType>, Implementation> implementations =
      HashBasedTable.create();

  /** Builds the expression for a call whose arguments have the types of the signature. */
  interface Implementation {
    Expression createExpression(List<Expression> arguments, FunctionContext context);
  }

  /** Adds an overload of each of the space-separated {@code names}. */
  void addOverload(String names, Implementation implementation, DataType... parameterTypes) {
    for (String name : names.split(" ", -1)) {
      implementations.put(name, List.of(parameterTypes), implementation);
    }
  }

  /** Adds an overload that is one call of {@code function}. */
  void addCall(String names, DataType type, ScalarFunction function, DataType... parameterTypes) {
    addOverload(names, (arguments, _) -> new Call(type, function, arguments), parameterTypes);
  }

  /** Like {@link #addCall}, and passes the session's time zone as a last argument. */
  void addZonedCall(
      String names, DataType type, ScalarFunction function, DataType... parameterTypes) {
    addOverload(
        names,
        (arguments, context) -> {
          List<Expression> extended = new ArrayList<>(arguments);
          extended.add(context.coercer().getZoneArgument());
          return new Call(type, function, List.copyOf(extended));
        },
        parameterTypes);
  }

  Set<List<DataType>> getSignatures(String name) {
    return implementations.row(name).keySet();
  }

  /** Returns the call of the best overload of {@code name}, if any accepts {@code arguments}. */
  Optional<Expression> findCall(String name, List<Expression> arguments, FunctionContext context) {
    Collection<List<DataType>> signatures =
        context.resolvesOverloads()
            ? getSignatures(name)
            : OverloadResolver.keepBestOfFormat4(getSignatures(name), arguments);
    return OverloadResolver.selectSignature(name, signatures, arguments)
        .map(
            types ->
                Objects.requireNonNull(implementations.get(name, types))
                    .createExpression(convertArguments(arguments, types, context), context));
  }

  static String describeCall(String name, List<Expression> arguments) {
    return arguments.stream()
        .map(argument -> Types.describeType(argument.type()))
        .collect(joining(", ", name + "(", ")"));
  }

  private static List<Expression> convertArguments(
      List<Expression> arguments, List<DataType> types, FunctionContext context) {
    return Streams.zip(
            arguments.stream(),
            types.stream(),
            (argument, type) ->
                needsConversion(argument, type.kind())
                    ? context.coercer().convertValue(argument, type)
                    : argument)
        .toList();
  }

  private static boolean needsConversion(Expression argument, TypeKind target) {
    TypeKind kind = argument.type().kind();
    return isUnknown(argument)
        || !(kind == target
            || (kind.isString() && target.isString())
            || (kind.isInteger() && target.isInteger()));
  }
}
