package dev.cohash.estimation.round;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.expression.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.BoundedPlan;
import dev.cohash.estimation.bounds.BoundingContext;
import dev.cohash.estimation.bounds.PlanBounder;
import dev.cohash.estimation.bounds.Range;
import dev.cohash.estimation.bounds.Source;
import dev.cohash.estimation.manifest.RowSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The input of a Gather, with its Broadcast nodes replaced by the results of earlier rounds.
 *
 * @param rows reads {@code inputs}, and carries their uncertainty
 * @param ranges the ranges of the broadcast variables
 */
record NodePlan(BoundedPlan rows, List<Batch> inputs, Map<Expression, Range> ranges) {

  /** {@code results} holds the materialized relation of each Broadcast. */
  static NodePlan createPlan(
      GatherSite site,
      Map<PlanNode, BoundedPlan> results,
      Map<Expression, Range> ranges,
      QueryScope scope) {
    List<Batch> inputs = new ArrayList<>();
    Map<PlanNode, Source> sources = new HashMap<>();
    for (PlanNode.Broadcast broadcast : site.getBroadcasts()) {
      BoundedPlan result = requireNonNull(results.get(broadcast));
      PlanNode.Values values = (PlanNode.Values) result.node();
      BoundedPlan rows =
          result.dropSample().replaceNode(new PlanNode.Input(inputs.size(), values.outputs()));
      sources.put(broadcast, _ -> rows);
      inputs.add(values.rows());
    }
    PlanBounder bounder =
        new PlanBounder(
            scope.createContext(null, BoundingContext.ERROR_RATE),
            node -> node instanceof PlanNode.Broadcast ? sources.get(node) : null);
    return new NodePlan(bounder.boundPlan(site.gather().input()), inputs, ranges);
  }

  RowSource createSource(GatherSite site, QueryScope scope) {
    return new RowSource(site.gather().input(), scope.catalog(), scope.manifest(), ranges);
  }
}
