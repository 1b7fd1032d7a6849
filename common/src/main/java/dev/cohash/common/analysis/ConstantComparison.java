package dev.cohash.common.analysis;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import java.util.Objects;
import java.util.Optional;

/** The predicate {@code operand function constant}, where {@code constant} is not NULL. */
public record ConstantComparison(Expression operand, ScalarFunction function, Literal constant) {
  /** Returns empty unless {@code predicate} is such a comparison, in either direction. */
  public static Optional<ConstantComparison> matchPredicate(Expression predicate) {
    if (!(predicate instanceof Call call) || !call.function().isComparison()) {
      return Optional.empty();
    }
    Expression left = call.arguments().getFirst();
    Expression right = call.arguments().getLast();
    return matchOperands(left, call.function(), right)
        .or(() -> matchOperands(right, call.function().mirrorComparison(), left));
  }

  /** Returns the variable that is compared, through any lossless casts. */
  public Optional<Variable> findVariable() {
    return Expressions.stripLosslessCasts(operand) instanceof Variable variable
        ? Optional.of(variable)
        : Optional.empty();
  }

  public Object getValue() {
    return Objects.requireNonNull(constant.value());
  }

  /** Returns whether the predicate rejects every value below the constant. */
  public boolean isLowerBound() {
    return function == ScalarFunction.EQUAL
        || function == ScalarFunction.GREATER
        || function == ScalarFunction.GREATER_OR_EQUAL;
  }

  /** Returns whether the predicate rejects every value above the constant. */
  public boolean isUpperBound() {
    return function == ScalarFunction.EQUAL
        || function == ScalarFunction.LESS
        || function == ScalarFunction.LESS_OR_EQUAL;
  }

  /** Returns whether the predicate rejects the constant itself. */
  public boolean isStrict() {
    return function == ScalarFunction.NOT_EQUAL
        || function == ScalarFunction.LESS
        || function == ScalarFunction.GREATER;
  }

  private static Optional<ConstantComparison> matchOperands(
      Expression operand, ScalarFunction function, Expression other) {
    return !(operand instanceof Literal)
            && other instanceof Literal constant
            && constant.value() != null
        ? Optional.of(new ConstantComparison(operand, function, constant))
        : Optional.empty();
  }
}
