package dev.cohash.estimation.bounds.replicate;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds the groups in which one large unseen row changes a result most. Random groups hardly ever
 * include the few that decide a weighted sum or a regression.
 */
record InfluentialGroups(ReplicatePlan plan, BoundingContext context) {
  /** Returns the groups of {@code input} with the least and the greatest change of each term. */
  Set<Integer> findGroups(GroupReplicator input) {
    Set<Integer> groups = new LinkedHashSet<>();
    if (!input.hasUnseenAmount() || !plan.passesSign(input)) {
      return groups;
    }
    double[][] before = sumTerms(input, GroupReplicator::getEstimates);
    double[][] after =
        sumTerms(input, changed -> changed.concentrateAmounts(true, true, _ -> true));
    for (int term = 0; term < before.length; term++) {
      double[] oldValues = before[term];
      double[] newValues = after[term];
      Comparator<Integer> order =
          Comparator.comparingDouble(group -> newValues[group] - oldValues[group]);
      for (Comparator<Integer> direction : List.of(order, order.reversed())) {
        IntStream.range(0, oldValues.length)
            .filter(group -> oldValues[group] != newValues[group])
            .boxed()
            .max(direction)
            .ifPresent(groups::add);
      }
    }
    return groups;
  }

  /**
   * Returns whether the groups that a random {@code share} of all may entirely omit hold a
   * noticeable part of the variance of a term.
   *
   * @param givenShare the share of the other groups that the plan, which must be separable, has
   *     beside those
   */
  boolean hasConcentratedErrors(double share, double givenShare) {
    GroupReplicator input = plan.inputs().getFirst();
    double[][] before = sumTerms(input, GroupReplicator::getEstimates);
    double[][] after = sumTerms(input, changed -> changed.shiftValues(1));
    for (int term = 0; term < before.length; term++) {
      double[] oldValues = before[term];
      double[] newValues = after[term];
      double[] variances =
          IntStream.range(0, oldValues.length)
              .mapToDouble(group -> Math.pow(newValues[group] - oldValues[group], 2))
              .sorted()
              .toArray();
      int otherCount = Math.max(0, variances.length - countOmittedGroups(share));
      double largest = Arrays.stream(variances, otherCount, variances.length).sum();
      double others = Arrays.stream(variances, 0, otherCount).sum() / givenShare;
      if (!(largest <= SupportThresholds.MAX_RELATIVE_BIAS * (largest + others))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the most given groups that a random {@code share} too often omits altogether. */
  static int countOmittedGroups(double share) {
    return Math.max(1, ScoreInterval.countJointlyMissing(1 - share, BoundingContext.ERROR_RATE));
  }

  /** Returns the aggregated values of a variant of {@code input}, by term and then by group. */
  private double[][] sumTerms(GroupReplicator input, Function<GroupReplicator, Batch> variant) {
    int groupCount = input.getErrors().getGroupCount();

    PlanNode sums =
        plan.sumTermsBySign(
            input,
            other ->
                other.equals(input)
                    ? GroupReplicator.numberGroups(variant.apply(input))
                    : other.getEstimates());
    Batch rows = context.executePlan(sums);
    double[] groups = ValueEncoding.encodeColumn(rows, 0);
    double[][] terms = new double[rows.columns().size() - 1][groupCount];
    for (int term = 0; term < terms.length; term++) {
      double[] values = ValueEncoding.encodeColumn(rows, term + 1);
      for (int row = 0; row < groups.length; row++) {
        if (!Double.isNaN(groups[row] + values[row])) {
          terms[term][(int) groups[row]] = values[row];
        }
      }
    }
    return terms;
  }
}
