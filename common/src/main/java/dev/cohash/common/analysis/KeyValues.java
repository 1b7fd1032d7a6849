package dev.cohash.common.analysis;

import com.google.common.math.LongMath;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Finds the values that a predicate allows in one column of a distribution key.
 *
 * @param variables each holds the value of the column
 * @param hashType the type as which the column is hashed
 */
record KeyValues(Set<Variable> variables, DataType hashType) {
  /** With more keys than this, their rows are spread like any other rows. */
  static final int MAX_KEY_COUNT = 1000;

  /**
   * Returns values, boxed as {@code hashType}, of which the column equals one wherever {@code
   * predicate} is true. Returns empty if the column may be NULL there, or have any other value.
   */
  Optional<Set<Object>> findValues(Expression predicate) {
    if (!(predicate instanceof Call call)) {
      return Optional.empty();
    }
    List<Expression> operands = call.arguments();
    return switch (call.function()) {
      case AND ->
          operands.stream()
              .flatMap(operand -> findValues(operand).stream())
              .min(Comparator.comparingInt(Set::size))
              .or(() -> findRangeValues(Expressions.splitConjuncts(call)));
      case OR -> findAlternativeValues(operands);
      case IN -> findListedValues(operands.getFirst(), operands.subList(1, operands.size()));
      case EQUAL ->
          findListedValues(operands.getFirst(), List.of(operands.getLast()))
              .or(() -> findListedValues(operands.getLast(), List.of(operands.getFirst())));
      default -> Optional.empty();
    };
  }

  private Optional<Set<Object>> findAlternativeValues(List<Expression> disjuncts) {
    Set<Object> union = new HashSet<>();
    for (Expression disjunct : disjuncts) {
      Optional<Set<Object>> values = findValues(disjunct);
      if (values.isEmpty()) {
        return values;
      }
      union.addAll(values.get());
    }
    return Optional.of(union);
  }

  private Optional<Set<Object>> findListedValues(Expression operand, List<Expression> candidates) {
    if (!isColumn(operand)) {
      return Optional.empty();
    }
    Set<Object> values = new HashSet<>();
    for (Expression candidate : candidates) {
      if (!(candidate instanceof Literal(DataType type, var value))
          || !hasHashKind(type)
          || (value instanceof BigDecimal decimal && !hasEncoding(decimal))) {
        return Optional.empty();
      }
      if (value != null) {
        values.add(value);
      }
    }
    return Optional.of(values);
  }

  private Optional<Set<Object>> findRangeValues(List<Expression> conjuncts) {
    if (!hashType.kind().isInteger()) {
      return Optional.empty();
    }
    long low = Long.MIN_VALUE;
    long high = Long.MAX_VALUE;
    for (Expression conjunct : conjuncts) {
      ConstantComparison comparison = ConstantComparison.matchPredicate(conjunct).orElse(null);
      if (comparison != null
          && isColumn(comparison.operand())
          && comparison.getValue() instanceof Long bound) {
        int offset = comparison.isStrict() ? 1 : 0;
        if (comparison.isLowerBound()) {
          low = Math.max(low, LongMath.saturatedAdd(bound, offset));
        }
        if (comparison.isUpperBound()) {
          high = Math.min(high, LongMath.saturatedSubtract(bound, offset));
        }
      }
    }
    return LongMath.saturatedSubtract(high, low) < MAX_KEY_COUNT
        ? Optional.of(LongStream.rangeClosed(low, high).boxed().collect(Collectors.toSet()))
        : Optional.empty();
  }

  private boolean isColumn(Expression operand) {
    return Expressions.stripLosslessCasts(operand) instanceof Variable variable
        && variables.contains(variable)
        && hasHashKind(variable.type())
        && hasHashKind(operand.type());
  }

  /** A value of another kind may equal the key, but is not hashed as the key is. */
  private boolean hasHashKind(DataType type) {
    return PartitionHash.getHashType(type).kind() == hashType.kind();
  }

  /** A numeric is hashed at the scale of its column. */
  private boolean hasEncoding(BigDecimal value) {
    return hashType.scale() >= 0 && value.scale() <= hashType.scale();
  }
}
