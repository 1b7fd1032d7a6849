package dev.cohash.estimation.round;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;

/**
 * A uniform sample of the rows of a Gather.
 *
 * @param share the probability that a row satisfies {@code isSelected}
 * @param skippedDataShare the other rows, as a share of their table
 */
public record RowSample(Expression isSelected, double share, double skippedDataShare) {
  public static final RowSample ALL = new RowSample(Literal.TRUE, 1, 0);
}
