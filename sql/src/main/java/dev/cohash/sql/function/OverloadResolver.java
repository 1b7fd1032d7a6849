package dev.cohash.sql.function;

import static dev.cohash.sql.type.Coercer.isUnknown;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.type.PseudoTypes;
import dev.cohash.sql.type.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses among the signatures of a function or operator, as the chapter "Type Conversion" of
 * PostgreSQL's manual describes.
 */
public final class OverloadResolver {
  /** The type of a parameter that accepts every argument, and matches none exactly. */
  static final DataType ANY = PseudoTypes.UNKNOWN;

  private OverloadResolver() {}

  /**
   * Returns the best of the {@code signatures} that accept {@code arguments}; SQLSTATE 42725 if
   * several are equally good.
   */
  public static Optional<List<DataType>> selectSignature(
      String name, Collection<List<DataType>> signatures, List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    List<List<DataType>> candidates = keepAccepting(signatures, types);
    if (candidates.size() > 1) {
      candidates = keepBest(candidates, types, OverloadResolver::isExact);
      candidates =
          keepBest(
              candidates,
              types,
              (argument, parameter) ->
                  isExact(argument, parameter) || isPreferredFor(argument, parameter));
      candidates = selectCategories(candidates, arguments);
    }
    if (candidates.size() > 1) {
      candidates = assumeKnownType(candidates, arguments);
    }
    if (candidates.size() > 1) {
      throw new SqlException(
          SqlState.AMBIGUOUS_FUNCTION,
          "%s %s is not unique"
              .formatted(
                  Character.isLetter(name.charAt(0)) ? "function" : "operator",
                  Overloads.describeCall(name, arguments)),
          "Could not choose a best candidate. You might need to add explicit type casts.");
    }
    return candidates.stream().findFirst();
  }

  /** Returns the {@code signatures} that a call can mean in a definition of formats 1 to 4. */
  static List<List<DataType>> keepBestOfFormat4(
      Collection<List<DataType>> signatures, List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    List<BiPredicate<DataType, DataType>> criteria =
        List.of(
            (argument, parameter) ->
                !argument.equals(ANY)
                    && (argument.kind() == parameter.kind()
                        || (argument.kind().isString() && parameter.kind().isString())),
            (argument, parameter) ->
                !argument.equals(ANY)
                    && Set.of(TypeKind.DOUBLE, TypeKind.TEXT, TypeKind.TIMESTAMPTZ)
                        .contains(parameter.kind()),
            (argument, parameter) -> argument.equals(ANY) && parameter.kind().isString(),
            (argument, parameter) -> argument.equals(ANY) && parameter.kind() == TypeKind.DOUBLE);
    List<List<DataType>> candidates = keepAccepting(signatures, types);
    for (BiPredicate<DataType, DataType> criterion : criteria) {
      if (candidates.size() > 1) {
        candidates = keepBest(candidates, types, criterion);
      }
    }
    return candidates;
  }

  public static boolean hasAcceptingSignature(
      Collection<List<DataType>> signatures, List<Expression> arguments) {
    return !keepAccepting(signatures, arguments.stream().map(Expression::type).toList()).isEmpty();
  }

  private static List<List<DataType>> keepAccepting(
      Collection<List<DataType>> signatures, List<DataType> types) {
    return signatures.stream()
        .filter(
            signature ->
                signature.size() == types.size()
                    && countMatches(signature, types, OverloadResolver::canConvert) == types.size())
        .toList();
  }

  private static List<List<DataType>> keepBest(
      List<List<DataType>> candidates,
      List<DataType> types,
      BiPredicate<DataType, DataType> matcher) {
    ToLongFunction<List<DataType>> score = signature -> countMatches(signature, types, matcher);
    long bestScore = candidates.stream().mapToLong(score).max().orElseThrow();
    return candidates.stream().filter(item -> score.applyAsLong(item) == bestScore).toList();
  }

  /**
   * Reads each argument of unknown type as a string, or else in the only category that the
   * candidates have at its position, and in that category's preferred type if one has it.
   */
  private static List<List<DataType>> selectCategories(
      List<List<DataType>> candidates, List<Expression> arguments) {
    List<List<DataType>> remaining = new ArrayList<>(candidates);
    for (int index : findUnknownIndexes(arguments)) {
      List<DataType> parameters = candidates.stream().map(item -> item.get(index)).toList();
      Set<DataType> categories =
          parameters.stream().map(OverloadResolver::getCategory).collect(Collectors.toSet());
      if (categories.size() > 1 && !categories.contains(DataType.TEXT)) {
        return candidates;
      }
      DataType category = categories.size() > 1 ? DataType.TEXT : categories.iterator().next();
      remaining.removeIf(
          item ->
              parameters.contains(category)
                  ? !item.get(index).equals(category)
                  : !getCategory(item.get(index)).equals(category));
    }
    return remaining.isEmpty() ? candidates : remaining;
  }

  /** If all other arguments have one type, assumes it for those of unknown type. */
  private static List<List<DataType>> assumeKnownType(
      List<List<DataType>> candidates, List<Expression> arguments) {
    List<DataType> knownTypes =
        arguments.stream()
            .filter(argument -> !isUnknown(argument))
            .map(argument -> Types.removeModifiers(argument.type()))
            .distinct()
            .toList();
    if (knownTypes.size() != 1) {
      return candidates;
    }
    List<List<DataType>> accepting =
        keepAccepting(candidates, Collections.nCopies(arguments.size(), knownTypes.getFirst()));
    return accepting.size() == 1 ? accepting : candidates;
  }

  private static int[] findUnknownIndexes(List<Expression> arguments) {
    return IntStream.range(0, arguments.size())
        .filter(index -> isUnknown(arguments.get(index)))
        .toArray();
  }

  private static long countMatches(
      List<DataType> signature, List<DataType> types, BiPredicate<DataType, DataType> matcher) {
    return IntStream.range(0, types.size())
        .filter(index -> matcher.test(types.get(index), signature.get(index)))
        .count();
  }

  private static boolean canConvert(DataType argument, DataType parameter) {
    return parameter.equals(ANY) || Types.canCast(argument, parameter, Types.CastContext.IMPLICIT);
  }

  private static boolean isExact(DataType argument, DataType parameter) {
    return !argument.equals(PseudoTypes.UNKNOWN)
        && !parameter.equals(ANY)
        && argument.kind() == parameter.kind()
        && (argument.kind() != TypeKind.ARRAY
            || Types.getElementType(argument).kind() == Types.getElementType(parameter).kind());
  }

  private static boolean isPreferredFor(DataType argument, DataType parameter) {
    return !argument.equals(PseudoTypes.UNKNOWN) && parameter.equals(getCategory(argument));
  }

  /** Returns the preferred type of the category of {@code type}, which stands for the category. */
  private static DataType getCategory(DataType type) {
    if (type.equals(ANY)) {
      return ANY;
    }
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, NUMERIC, REAL, DOUBLE -> DataType.DOUBLE;
      case TEXT, VARCHAR, CHAR -> DataType.TEXT;
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DataType.TIMESTAMPTZ;
      // No array type is preferred, and no parameter has this one.
      case ARRAY -> PseudoTypes.ARRAY_ENTRY;
      case BOOLEAN, INTERVAL, UUID -> type;
    };
  }
}
