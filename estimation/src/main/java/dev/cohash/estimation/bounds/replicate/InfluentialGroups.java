package dev.cohash.estimation.bounds.replicate;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.ValueEncoding;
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
