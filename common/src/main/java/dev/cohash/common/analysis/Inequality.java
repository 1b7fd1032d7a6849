package dev.cohash.common.analysis;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.ScalarFunction;
import java.util.List;
import java.util.Optional;

/** The comparison {@code lower <= upper}, or {@code lower < upper} if {@code isStrict}. */
public record Inequality(Expression lower, Expression upper, boolean isStrict) {

  /** Returns empty unless {@code predicate} is such a comparison, in either direction. */
  public static Optional<Inequality> matchPredicate(Expression predicate) {
    if (!(predicate instanceof Call call) || call.arguments().size() != 2) {
      return Optional.empty();
    }
    Expression first = call.arguments().getFirst();
    Expression second = call.arguments().getLast();
    return Optional.ofNullable(
        switch (call.function()) {
          case LESS -> new Inequality(first, second, true);
          case LESS_OR_EQUAL -> new Inequality(first, second, false);
          case GREATER -> new Inequality(second, first, true);
          case GREATER_OR_EQUAL -> new Inequality(second, first, false);
          default -> null;
        });
  }

  /**
   * Returns the comparison of a predicate {@code bound IS NULL OR value < bound}, with any
   * operator.
   */
  public static Optional<Inequality> matchOpenBound(Expression predicate, Expression bound) {
    List<Expression> disjuncts = Expressions.splitDisjuncts(predicate);
    return disjuncts.remove(Expressions.createIsNull(bound)) && disjuncts.size() == 1
        ? matchPredicate(disjuncts.getFirst())
            .filter(
                comparison ->
                    Expressions.stripLosslessCasts(comparison.lower).equals(bound)
                        || Expressions.stripLosslessCasts(comparison.upper).equals(bound))
        : Optional.empty();
  }

  /** Returns the comparison that is true where this one is false. */
  public Inequality negateComparison() {
    return new Inequality(/* lower= */ upper, /* upper= */ lower, !isStrict);
  }

  public Inequality replaceOperand(Expression operand, Expression replacement) {
    return lower.equals(operand)
        ? new Inequality(replacement, upper, isStrict)
        : new Inequality(lower, upper.equals(operand) ? replacement : upper, isStrict);
  }

  public Expression getOperand(boolean isLower) {
    return isLower ? lower : upper;
  }

  public Expression toPredicate() {
    return Expressions.createComparison(
        isStrict ? ScalarFunction.LESS : ScalarFunction.LESS_OR_EQUAL, lower, upper);
  }
}
