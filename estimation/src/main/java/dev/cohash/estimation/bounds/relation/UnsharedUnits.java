package dev.cohash.estimation.bounds.relation;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.ZERO;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.estimation.bounds.value.SupportThresholds;

/**
 * The units that the round of a join counted and a broadcast lacks, per unit that all have. A pair
 * of one family has the weight 1, which is too low by that ratio. It is known only after the round.
 *
 * @param correctedRatio the ratio, if it holds for every row with {@link RowState#isSameFamily}
 * @param uncorrectedRatio otherwise the largest relative error of the weight of a row with {@link
 *     RowState#hasEqualSampleKeys}
 * @param missingShare the largest share of the buckets that the round or a broadcast lacks
 */
public record UnsharedUnits(
    Expression correctedRatio, Expression uncorrectedRatio, Expression missingShare) {
  public static final UnsharedUnits NONE = new UnsharedUnits(ZERO, ZERO, ZERO);

  /** Returns whether the measured {@link #uncorrectedRatio} is more than an estimate may have. */
  public boolean hasUncorrectedBias() {
    return uncorrectedRatio instanceof Literal(_, Double ratio)
        && ratio > SupportThresholds.MAX_RELATIVE_BIAS;
  }
}
