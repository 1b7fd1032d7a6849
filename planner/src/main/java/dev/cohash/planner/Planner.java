package dev.cohash.planner;

import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.Disclosure;
import dev.cohash.common.plan.OrderDependence;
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
import dev.cohash.planner.rewrite.FloatingPointSums;
import dev.cohash.planner.rewrite.KeyReducer;
import dev.cohash.planner.rewrite.NullSimplifier;
import dev.cohash.planner.rewrite.OrderInheritance;
import dev.cohash.planner.rewrite.PredicatePushdown;
import dev.cohash.planner.rewrite.ProjectMerger;
import dev.cohash.planner.rewrite.RepeatedSubplans;
import dev.cohash.planner.rewrite.TieBreaker;
import dev.cohash.planner.rewrite.WindowToJoin;
import dev.cohash.planner.subquery.SubqueryRewriter;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.RelationEstimator;
import dev.cohash.planner.support.Ties;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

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
      List.of(Distributor::distributePlan, RepeatedSubplans::addBarriers);

  private static final List<Rule> FINAL_RULES =
      List.of(
          KeyReducer::reduceKeys,
          NullSimplifier::removeNullTests,
          (plan, _) -> AliasRemover.replaceCopies(plan),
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
    Supplier<PlannerContext> contexts =
        () -> new PlannerContext(catalog, manifest, query.variables(), cancellationCheck);
    return createPlan(query, query.sharedDependences(), contexts);
  }

  /** Returns the root of another plan for the source of {@code plan}, with the same outputs. */
  public static PlanNode planAgain(QueryPlan plan, Supplier<PlannerContext> contexts) {
    QueryPlan query = plan.source();
    return query == null
        ? plan.root()
        : createPlan(query, query.sharedDependences(), contexts).root();
  }

  /** Returns a coarse estimate of the rows of {@code plan}, which {@link #planQuery} returned. */
  public static double estimateRowCount(
      QueryPlan plan, Catalog catalog, Manifest manifest, Runnable cancellationCheck) {
    RelationEstimator estimator =
        new RelationEstimator(
            new PlannerContext(catalog, manifest, plan.variables(), cancellationCheck));
    return estimateRowCount(plan.root(), estimator);
  }

  /** For ordering joins, the estimator takes a LIMIT to be reached. */
  private static double estimateRowCount(PlanNode node, RelationEstimator estimator) {
    return switch (node) {
      case PlanNode.Limit limit when limit.count() != null ->
          Math.min(limit.count().doubleValue(), estimateRowCount(limit.input(), estimator));
      case PlanNode.Project _, PlanNode.Sort _, PlanNode.Gather _ ->
          estimateRowCount(node.getInputs().getFirst(), estimator);
      default -> estimator.estimateRowCount(node);
    };
  }

  /**
   * Every evaluation of a subplan must have the same rows. Removing a dependence on the order of
   * rows costs time, so {@code query} is planned again without one only if its plan needs that.
   *
   * @param removed the dependences that no operator of the plan may have
   */
  private static QueryPlan createPlan(
      QueryPlan query, Set<OrderDependence> removed, Supplier<PlannerContext> contexts) {
    PlannerContext context = contexts.get();
    PlannerContext logicalContext = context.ignoreSplitKeys();
    TieBreaker tieBreaker = null;
    if (query.sharedDependences().contains(OrderDependence.TIES)) {
      tieBreaker = TieBreaker.createForSharedPlan();
    } else if (removed.contains(OrderDependence.TIES)) {
      tieBreaker = TieBreaker.createForPlan(query.root());
    }
    PlanNode plan = OrderInheritance.inheritOrders(query.root(), tieBreaker, logicalContext);
    plan = applyRules(LOGICAL_RULES, plan, logicalContext);
    List<Integer> keyIndexes = findKeyIndexes(plan, logicalContext);
    if (removed.contains(OrderDependence.ROUNDING)) {
      plan = FloatingPointSums.replaceAllSums(plan);
    }
    plan = applyRules(DISTRIBUTION_RULES, plan, context);
    FloatingPointSums sums = new FloatingPointSums(plan, context);
    plan = applyRules(FINAL_RULES, sums.replaceRepeatedSums(plan), context);

    Set<OrderDependence> required = new HashSet<>(removed);
    // The stages of a shuffle are not shared between the copies of a subplan.
    if (sums.hasDivergentCopies() || (context.plansShuffle() && sums.hasCopies())) {
      required.add(OrderDependence.ROUNDING);
    }
    if (tieBreaker == null && Ties.mayRepeatChoice(plan, context)) {
      required.add(OrderDependence.TIES);
    }
    return required.equals(removed)
        ? new QueryPlan(
            plan,
            query.columns(),
            query.readsUserTable(),
            query.variables(),
            Set.of(),
            keyIndexes,
            Disclosure.FULL,
            query)
        : createPlan(query, required, contexts);
  }

  /** Returns a single output or a prefix of the outputs that is a key of {@code plan}. */
  private static List<Integer> findKeyIndexes(PlanNode plan, PlannerContext context) {
    PlanProperties properties = context.getProperties(plan);
    List<Variable> outputs = plan.getOutputs();
    if (!properties.isUnique(outputs)) {
      return List.of();
    }
    for (int index = 0; index < outputs.size(); index++) {
      if (properties.isUnique(List.of(outputs.get(index)))) {
        return List.of(index);
      }
      if (properties.isUnique(outputs.subList(0, index + 1))) {
        return IntStream.rangeClosed(0, index).boxed().toList();
      }
    }
    return List.of();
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
