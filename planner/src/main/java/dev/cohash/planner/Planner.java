package dev.cohash.planner;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.distribution.Distributor;
import dev.cohash.planner.join.JoinOrderer;
import dev.cohash.planner.join.SemiJoinReducer;
import dev.cohash.planner.rewrite.AliasRemover;
import dev.cohash.planner.rewrite.BroadcastAggregation;
import dev.cohash.planner.rewrite.ColumnPruner;
import dev.cohash.planner.rewrite.ExpressionPushdown;
import dev.cohash.planner.rewrite.KeyReducer;
import dev.cohash.planner.rewrite.NullSimplifier;
import dev.cohash.planner.rewrite.OrderInheritance;
import dev.cohash.planner.rewrite.PredicatePushdown;
import dev.cohash.planner.rewrite.ProjectMerger;
import dev.cohash.planner.rewrite.RepeatedSubplans;
import dev.cohash.planner.rewrite.WindowToJoin;
import dev.cohash.planner.subquery.SubqueryRewriter;
import dev.cohash.planner.support.PlannerContext;
import java.util.List;

/** Optimizes a logical plan and decides what runs in the partitions. */
public final class Planner {
  /** Rewrites a whole plan to an equivalent one, which may have further outputs. */
  private interface Rule {
    PlanNode rewritePlan(PlanNode plan, PlannerContext context);
  }

  private static final Rule MERGE_PROJECTS = (plan, _) -> ProjectMerger.mergeProjects(plan);

  /** These rules choose the same plan whether or not keys are split. */
  private static final List<Rule> LOGICAL_RULES =
      List.of(
          OrderInheritance::inheritOrders,
          SubqueryRewriter::rewriteSubqueries,
          RepeatedSubplans::addBarriers,
          ColumnPruner::pruneColumns,
          PredicatePushdown::pushPredicates,
          NullSimplifier::removeNullTests,
          ColumnPruner::pruneColumns,
          WindowToJoin::replaceWindows,
          MERGE_PROJECTS,
          JoinOrderer::orderJoins,
          SemiJoinReducer::reduceAggregates,
          ColumnPruner::pruneColumns,
          MERGE_PROJECTS,
          BroadcastAggregation::aggregateInputs,
          ExpressionPushdown::pushExpressions);

  private static final List<Rule> DISTRIBUTION_RULES =
      List.of(
          Distributor::distributePlan,
          RepeatedSubplans::addBarriers,
          KeyReducer::reduceKeys,
          NullSimplifier::removeNullTests,
          ColumnPruner::pruneColumns,
          (plan, _) -> AliasRemover.removeAliases(plan),
          RepeatedSubplans::removeBarriers,
          MERGE_PROJECTS);

  private Planner() {}

  /**
   * Returns a plan without subqueries in which every scan is below a Gather. The plan relies on the
   * NULL counts and split keys of {@code manifest}, so it is valid only at that load version.
   *
   * @param cancellationCheck runs often, and stops planning by throwing
   * @throws SqlException 0A000 if the query cannot run on this layout
   */
  public static QueryPlan planQuery(
      QueryPlan query, Catalog catalog, Manifest manifest, Runnable cancellationCheck) {
    PlannerContext context =
        new PlannerContext(catalog, manifest, query.variables(), cancellationCheck);
    PlanNode logical = applyRules(LOGICAL_RULES, query.root(), context.ignoreSplitKeys());
    PlanNode plan = applyRules(DISTRIBUTION_RULES, logical, context);
    return new QueryPlan(plan, query.columns(), query.readsUserTable(), query.variables());
  }

  private static PlanNode applyRules(List<Rule> rules, PlanNode input, PlannerContext context) {
    List<Variable> outputs = input.getOutputs();
    PlanNode plan = input;
    for (Rule rule : rules) {
      context.checkCancellation();
      plan = Plans.selectOutputs(rule.rewritePlan(plan, context), outputs);
    }
    return plan;
  }
}
