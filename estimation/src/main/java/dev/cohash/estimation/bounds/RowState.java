package dev.cohash.estimation.bounds;

import static dev.cohash.common.expression.Expressions.createAnd;
import static dev.cohash.estimation.bounds.DoubleExpressions.ZERO;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Literal;
import java.util.List;

/**
 * The expressions that describe whether each row belongs in the true relation. Every row may. None
 * of the expressions is ever NULL.
 *
 * @param estimated whether the row belongs according to the estimates
 * @param certain whether the row belongs for all values within the bounds
 * @param expansionRatio for a row that comes from one partition, the number of similar rows that
 *     the missing partitions are expected to hold; 0 for any other row
 */
public record RowState(Expression estimated, Expression certain, Expression expansionRatio) {
  public static final RowState CERTAIN = new RowState(Literal.TRUE, Literal.TRUE, ZERO);

  boolean isCertain() {
    return certain.equals(Literal.TRUE);
  }

  RowState restrictRows(Expression alsoEstimated, Expression alsoCertain) {
    return new RowState(
        createAnd(estimated, alsoEstimated), createAnd(certain, alsoCertain), expansionRatio);
  }

  List<Expression> getParts() {
    return List.of(estimated, certain, expansionRatio);
  }

  /** The inverse of {@link #getParts}. */
  static RowState fromParts(List<? extends Expression> parts) {
    return new RowState(parts.get(0), parts.get(1), parts.get(2));
  }
}
