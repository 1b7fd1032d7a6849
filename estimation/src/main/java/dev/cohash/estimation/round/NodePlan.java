package dev.cohash.estimation.round;

import static java.util.Objects.requireNonNull;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.PlanBounder;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.types.RelationType;
import dev.cohash.estimation.types.RowType;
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
public record NodePlan(
    BoundedPlan rows,
    List<Batch> inputs,
    Map<Expression, Range> ranges,
    Map<PlanNode, BroadcastSource> broadcasts) {

  /** {@code results} holds the materialized relation of each Broadcast. */
  public static NodePlan createPlan(
      GatherExchange site,
      Map<PlanNode, BroadcastResult> results,
      Map<Expression, Range> ranges,
      QueryScope scope) {
    List<Batch> inputs = new ArrayList<>();
    Map<PlanNode, BroadcastSource> sources = new HashMap<>();
    for (PlanNode.Broadcast broadcast : site.getBroadcasts()) {
      BroadcastResult result = requireNonNull(results.get(broadcast));
      sources.put(broadcast, new BroadcastSource(result, inputs.size(), ranges, scope));
      inputs.add(((PlanNode.Values) result.getRows().node()).rows());
    }
    PlanBounder bounder =
        new PlanBounder(
            scope.createContext(null, BoundingContext.ERROR_RATE),
            node -> node instanceof PlanNode.Broadcast ? sources.get(node) : null);
    return new NodePlan(bounder.boundPlan(site.gather().input()), inputs, ranges, sources);
  }

  /**
   * Returns the type of {@link #rows}, the input of {@code gather}, if its scans have {@code
   * scannedRows}.
   */
  RelationType deriveType(
      PlanNode.Gather gather, RowType scannedRows, QueryScope scope, BoundingContext context) {
    return new SourceTypes(broadcasts, scannedRows, scope, context).deriveType(gather.input());
  }

  public RowSource createSource(GatherExchange site, QueryScope scope) {
    return new RowSource(site.gather().input(), scope.catalog(), scope.manifest(), ranges);
  }

  /** Returns a source with tighter bounds, which may cost a pass over each broadcast. */
  RowSource createMeasuredSource(GatherExchange site, QueryScope scope) {
    return new RowSource(
        site.gather().input(),
        scope.catalog(),
        scope.manifest(),
        ranges,
        join -> requireNonNull(broadcasts.get(join.right())).getMaxMatches(join));
  }
}
