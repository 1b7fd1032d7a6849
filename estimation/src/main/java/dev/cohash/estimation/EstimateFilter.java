package dev.cohash.estimation;

import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.ValueType;
import dev.cohash.estimation.types.ValueType.Trait;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Selects the unproven values that an answer shows as NULL beside their bounds.
 *
 * @param type that of the final plan, which an answer with narrow intervals does not need
 */
record EstimateFilter(Supplier<RelationType> type) {
  /** A value without a sound estimator is shown if both its bounds are within this share of it. */
  private static final double MAX_RELATIVE_MARGIN = 0.05;

  /** The same for a date or a timestamp, whose magnitude is arbitrary. */
  private static final Duration MAX_TEMPORAL_MARGIN = Duration.ofDays(7);

  boolean hidesValue(Variable output, EstimatedRows.Column column, int rowIndex) {
    if (isNarrow(column, rowIndex)) {
      return false;
    }
    if (column.lacksSupport()[rowIndex] == 1) {
      return true;
    }
    ValueType valueType = type.get().getValueType(output);
    return valueType.isBounded()
        || valueType.hasTrait(Trait.SQUARED_DIFFERENCE)
        || (valueType.hasTrait(Trait.VALIDATED_BY_ROW) && column.isUnvalidated()[rowIndex] == 1)
        || ((valueType.hasTrait(Trait.CONDITIONAL) || valueType.hasTrait(Trait.DIFFERENCE))
            && column.encodedEstimates()[rowIndex] == 0);
  }

  private static boolean isNarrow(EstimatedRows.Column column, int rowIndex) {
    double estimate = column.encodedEstimates()[rowIndex];
    double maxMargin =
        column.type().kind().isTemporal()
            ? (double) MAX_TEMPORAL_MARGIN.toSeconds()
            : MAX_RELATIVE_MARGIN * Math.abs(estimate);
    return maxMargin > 0
        && Math.abs(estimate - column.lows()[rowIndex]) <= maxMargin
        && Math.abs(column.highs()[rowIndex] - estimate) <= maxMargin;
  }
}
