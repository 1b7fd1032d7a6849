package dev.cohash.planner.distribution;

import com.google.common.math.LongMath;
import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Barriers;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps every operator inside the partitions for as long as its result is right there. */
public final class Distributor {
  private final PlannerContext context;
  private final GroupDistributor groups;
  private final JoinDistributor joins;
  private final @Nullable SplitKeyDistributor splitKeys;

  private Distributor(PlannerContext context, boolean readsSplitKeys) {
    this.context = context;
    this.groups = new GroupDistributor(context);
    this.joins = new JoinDistributor(groups, context, readsSplitKeys);
    this.splitKeys =
        readsSplitKeys
            ? new SplitKeyDistributor(context, this::distributeNode, this::distributeOperator)
            : null;
  }

  public static PlanNode distributePlan(PlanNode plan, PlannerContext context) {
    Distributor distributor = new Distributor(context, context.readsSplitKeys(plan));
    return Sites.moveToCoordinator(distributor.distributeNode(plan).mergeParts(context));
  }

  private SplitPlan distributeNode(PlanNode node) {
    return splitKeys == null
        ? distributeOperator(node)
        : splitKeys.distributePlan(node).orElseGet(() -> distributeOperator(node));
  }

  private SplitPlan distributeOperator(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _, PlanNode.Values _ ->
          context.getProperties(node).isPartitioned()
              ? SplitPlan.createLocal(node)
              : SplitPlan.createGlobal(node);
      case PlanNode.Filter filter -> distributeFilter(filter);
      case PlanNode.Project project ->
          applyProject(distributeNode(project.input()), project.assignments());
      case PlanNode.Expand expand -> {
        SplitPlan rows = applyToParts(distributeNode(expand.input()), expand);
        yield new SplitPlan(rows.outputs(), rows.local(), rows.global(), Set.of());
      }
      case PlanNode.Join join ->
          joins.distributeLogicalJoin(
              join, distributeNode(join.left()), distributeNode(join.right()));
      case PlanNode.Aggregate aggregate -> {
        SplitPlan input = distributeNode(aggregate.input());
        yield DimensionAggregation.aggregateMatches(aggregate, input, context)
            .map(SplitPlan::createGlobal)
            .orElseGet(() -> groups.distributeAggregate(aggregate, input));
      }
      case PlanNode.Window window ->
          groups.distributeWindow(window, distributeNode(window.input()), null);
      case PlanNode.Sort sort -> sortRows(sort, distributeNode(sort.input()));
      case PlanNode.Limit limit when Barriers.isBarrier(limit) ->
          applyToParts(distributeNode(limit.input()), limit);
      case PlanNode.Limit limit -> distributeLimit(limit);
      case PlanNode.UnionAll union ->
          SplitPlan.concatenatePlans(
              union.outputs(),
              union.inputs().stream()
                  .map(
                      input ->
                          applyProject(
                              distributeNode(input),
                              Rewrites.createAssignments(union.outputs(), input.getOutputs())))
                  .toList(),
              context);
      default -> throw new IllegalArgumentException("node is not logical: " + node);
    };
  }

  private SplitPlan distributeFilter(PlanNode.Filter filter) {
    SplitPlan input =
        filter.input() instanceof PlanNode.Window window
            ? groups.distributeWindow(
                window,
                distributeNode(window.input()),
                RankLimit.findLimit(window, Expressions.splitConjuncts(filter.predicate())))
            : distributeNode(filter.input());
    if (input.hasBothParts()
        && NullAnalysis.rejectsNull(filter.predicate(), input.nullInGlobal())) {
      input = input.removeGlobal();
    }
    return applyToParts(input, filter);
  }

  private static SplitPlan applyProject(SplitPlan input, List<Assignment> assignments) {
    Set<Variable> nullInGlobal =
        assignments.stream()
            .filter(item -> NullAnalysis.propagatesNull(item.expression(), input.nullInGlobal()))
            .map(Assignment::output)
            .collect(Collectors.toSet());
    SplitPlan rows =
        input.mapParts(
            assignments.stream().map(Assignment::output).toList(),
            part -> new PlanNode.Project(part, assignments));
    return new SplitPlan(rows.outputs(), rows.local(), rows.global(), nullInGlobal);
  }

  private static SplitPlan applyToParts(SplitPlan input, PlanNode operator) {
    return input.mapParts(operator.getOutputs(), part -> operator.replaceInputs(List.of(part)));
  }

  /** A Gather does not preserve order, so the coordinator sorts. */
  private SplitPlan sortRows(PlanNode.Sort sort, SplitPlan input) {
    return SplitPlan.createGlobal(
        new PlanNode.Sort(Sites.moveToCoordinator(input.mergeParts(context)), sort.keys()));
  }

  /** Each partition sends only the rows that could be within the limit. */
  private SplitPlan distributeLimit(PlanNode.Limit limit) {
    PlanNode.Sort sort = limit.input() instanceof PlanNode.Sort node ? node : null;
    SplitPlan rows = distributeNode(sort == null ? limit.input() : sort.input());
    if (limit.count() != null) {
      long rowCount = LongMath.saturatedAdd(limit.offset(), limit.count());
      rows =
          rows.mapParts(
              rows.outputs(),
              part ->
                  context.getProperties(part).isPartitioned() || !Sites.containsGather(part)
                      ? new PlanNode.Limit(
                          sort == null ? part : new PlanNode.Sort(part, sort.keys()), 0, rowCount)
                      : part);
    }
    PlanNode merged = (sort == null ? rows : sortRows(sort, rows)).mergeParts(context);
    return SplitPlan.createGlobal(Plans.mapInputs(limit, _ -> merged));
  }
}
