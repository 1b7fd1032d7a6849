package dev.cohash.sql.function;

import static dev.cohash.sql.type.Coercer.isUnknown;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.type.Types;
import dev.cohash.sql.type.Types.CastContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * A table of overloaded functions or operators. It chooses among them as the chapter "Type
 * Conversion" of PostgreSQL's manual describes.
 */
final class Overloads {
  private static final Set<TypeKind> PREFERRED_KINDS =
      Set.of(TypeKind.DOUBLE, TypeKind.TEXT, TypeKind.TIMESTAMPTZ);

  private final ListMultimap<String, Signature> signatures = ArrayListMultimap.create();

  /** Builds the expression for a call whose arguments have the types of the signature. */
  interface Implementation {
    Expression createExpression(List<Expression> arguments, FunctionContext context);
  }

  private record Signature(List<DataType> parameterTypes, Implementation implementation) {}

  /** Adds an overload of each of the space-separated {@code names}. */
  void addOverload(String names, Implementation implementation, DataType... parameterTypes) {
    for (String name : names.split(" ", -1)) {
      signatures.put(name, new Signature(List.of(parameterTypes), implementation));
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

  /** Returns the call of the best overload of {@code name}, if any accepts {@code arguments}. */
  Optional<Expression> findCall(String name, List<Expression> arguments, FunctionContext context) {
    List<Signature> candidates =
        signatures.get(name).stream()
            .filter(
                signature ->
                    signature.parameterTypes().size() == arguments.size()
                        && countMatches(signature, arguments, Overloads::canConvert)
                            == arguments.size())
            .toList();
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    Signature signature = selectCandidate(name, candidates, arguments);
    List<Expression> converted = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      Expression argument = arguments.get(index);
      DataType type = signature.parameterTypes().get(index);
      boolean accepted =
          isExact(argument, type)
              || (argument.type().kind().isInteger() && type.kind().isInteger());
      converted.add(accepted ? argument : context.coercer().convertValue(argument, type));
    }
    return Optional.of(
        signature.implementation().createExpression(List.copyOf(converted), context));
  }

  static String describeCall(String name, List<Expression> arguments) {
    return arguments.stream()
        .map(argument -> Types.describeType(argument.type()))
        .collect(joining(", ", name + "(", ")"));
  }

  private static Signature selectCandidate(
      String name, List<Signature> candidates, List<Expression> arguments) {
    List<BiPredicate<Expression, DataType>> criteria =
        List.of(
            Overloads::isExact,
            (argument, type) -> !isUnknown(argument) && isPreferred(type),
            (argument, type) -> isUnknown(argument) && type.kind().isString(),
            (argument, type) -> isUnknown(argument) && type.kind() == TypeKind.DOUBLE);
    List<Signature> remaining = candidates;
    for (BiPredicate<Expression, DataType> criterion : criteria) {
      remaining = keepBest(remaining, signature -> countMatches(signature, arguments, criterion));
    }
    if (remaining.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          "%s %s is not unique"
              .formatted(
                  Character.isLetter(name.charAt(0)) ? "function" : "operator",
                  describeCall(name, arguments)),
          "Could not choose a best candidate. You might need to add explicit type casts.");
    }
    return remaining.getFirst();
  }

  private static List<Signature> keepBest(
      List<Signature> candidates, ToLongFunction<Signature> score) {
    long bestScore = candidates.stream().mapToLong(score).max().orElseThrow();
    return candidates.stream().filter(item -> score.applyAsLong(item) == bestScore).toList();
  }

  private static long countMatches(
      Signature signature, List<Expression> arguments, BiPredicate<Expression, DataType> matcher) {
    return IntStream.range(0, arguments.size())
        .filter(index -> matcher.test(arguments.get(index), signature.parameterTypes().get(index)))
        .count();
  }

  private static boolean canConvert(Expression argument, DataType type) {
    return Types.canCast(argument.type(), type, CastContext.IMPLICIT);
  }

  private static boolean isExact(Expression argument, DataType type) {
    TypeKind kind = argument.type().kind();
    return !isUnknown(argument)
        && (kind == type.kind() || (kind.isString() && type.kind().isString()));
  }

  private static boolean isPreferred(DataType type) {
    return PREFERRED_KINDS.contains(type.kind());
  }
}
