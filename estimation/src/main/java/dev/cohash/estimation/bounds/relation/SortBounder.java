package dev.cohash.estimation.bounds.relation;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import java.util.List;

/** Orders uncertain rows by the point estimates of their sort keys. */
public final class SortBounder {
  private SortBounder() {}

  public static BoundedPlan sortByEstimates(
      BoundedPlan input, List<SortKey> keys, BoundingContext context) {
    if (keys.isEmpty()) {
      return input;
    }
    ProjectionBuilder columns = new ProjectionBuilder(context);
    List<SortKey> estimateKeys = bindEstimateKeys(input, keys, columns);
    return input
        .replaceNode(new PlanNode.Sort(columns.buildPlan(input.node()), estimateKeys))
        .replaceOrder(keys);
  }

  public static List<SortKey> bindEstimateKeys(
      BoundedPlan input, List<SortKey> keys, ProjectionBuilder columns) {
    return keys.stream()
        .map(
            key ->
                new SortKey(
                    columns.bindVariable(input.getValue(key.variable()).estimate()),
                    key.descending(),
                    key.nullsFirst()))
        .toList();
  }
}
