package dev.cohash.estimation.statistics;

import dev.cohash.common.expression.AggregateFunction;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.estimation.manifest.Covariate;
import dev.cohash.estimation.manifest.OutlierPartitions;
import dev.cohash.estimation.manifest.RowSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The choices, made before a round runs, that decide which moments the nodes compute.
 *
 * @param covariates for the totals that do not use {@code rowCovariate}
 * @param smoothExpressions need the products of each pair of their totals
 */
public record MomentDesign(
    Covariate rowCovariate,
    Map<Variable, Covariate> covariates,
    Set<Expression> smoothExpressions,
    OutlierPartitions outliers) {

  /**
   * Chooses the moments of {@code aggregate}.
   *
   * @param totals the SUM and COUNT calls that add up over partitions, in terms of {@code source}
   * @param query the whole plan, whose expressions over the totals are linearized
   */
  public static MomentDesign designMoments(
      RowSource source, PlanNode.Aggregate aggregate, List<AggregateCall> totals, PlanNode query) {
    Set<Expression> smoothExpressions =
        SmoothFunction.findSmoothExpressions(
            query, totals.stream().map(AggregateCall::output).collect(Collectors.toSet()));
    Set<Variable> linearized = new HashSet<>();
    smoothExpressions.forEach(expression -> Expressions.collectVariables(expression, linearized));
    Map<Variable, Covariate> covariates = new HashMap<>();
    List<Expression> summands = new ArrayList<>();
    for (AggregateCall call : totals) {
      if (call.function() == AggregateFunction.SUM) {
        summands.add(call.arguments().getFirst());
        // The totals of a ratio share a scale factor, so that the ratio of a constant is that
        // constant.
        if (!linearized.contains(call.output())) {
          covariates.put(call.output(), source.getSumCovariate(summands.getLast()));
        }
      }
    }
    return new MomentDesign(
        source.getRowCovariate(),
        covariates,
        smoothExpressions,
        source
            .analyzeFamilies()
            .findGroupOutliers(summands, Plans.getReferencedVariables(aggregate)));
  }

  Covariate getCovariate(Variable total) {
    return covariates.getOrDefault(total, rowCovariate);
  }
}
