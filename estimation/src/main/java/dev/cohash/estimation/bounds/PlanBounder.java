package dev.cohash.estimation.bounds;

import static dev.cohash.common.plan.Expressions.createAnd;

import com.google.common.collect.Streams;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.estimation.bounds.aggregate.AggregateBounder;
import dev.cohash.estimation.bounds.join.IncompleteBroadcastJoin;
import dev.cohash.estimation.bounds.join.JoinBounder;
import dev.cohash.estimation.bounds.join.NullExtension;
import dev.cohash.estimation.bounds.relation.BoundedPlan;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.BranchBounder;
import dev.cohash.estimation.bounds.relation.ExpressionBounder;
import dev.cohash.estimation.bounds.relation.FilterBounder;
import dev.cohash.estimation.bounds.relation.ProjectionBuilder;
import dev.cohash.estimation.bounds.relation.SortBounder;
import dev.cohash.estimation.bounds.replicate.ReplicateBounder;
import dev.cohash.estimation.bounds.source.HeldGroups;
import dev.cohash.estimation.bounds.source.Source;
import dev.cohash.estimation.bounds.value.BoundedValue;
import dev.cohash.estimation.bounds.window.LimitBounder;
import dev.cohash.estimation.bounds.window.RankComparisons;
import dev.cohash.estimation.bounds.window.UnseenWindowRows;
import dev.cohash.estimation.bounds.window.WindowBounder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Rewrites a plan, some of whose inputs are uncertain, into a {@link BoundedPlan}. */
public final class PlanBounder {
  private final BoundingContext context;
  private final Function<PlanNode, @Nullable Source> sources;

  /**
   * @param sources returns the relation of a node that has already run, and null for any other
   */
  public PlanBounder(BoundingContext context, Function<PlanNode, @Nullable Source> sources) {
    this.context = context;
    this.sources = sources;
  }

  public BoundedPlan boundPlan(PlanNode node) {
    Source source = sources.apply(node);
    if (source != null) {
      return source.boundRows(context);
    }
    Optional<BoundedPlan> held = boundHeldGroups(node);
    if (held.isPresent()) {
      return held.get();
    }
    return node instanceof PlanNode.Aggregate aggregate
        ? new ReplicateBounder(aggregate, sources, context)
            .boundAggregate(() -> boundOperator(node))
        : boundOperator(node);
  }

  /** Returns empty unless {@code node} reduces groups that are too many to be gathered. */
  private Optional<BoundedPlan> boundHeldGroups(PlanNode node) {
    if (!(node instanceof PlanNode.Aggregate
        || node instanceof PlanNode.Limit
        || node instanceof PlanNode.Sort
        || node instanceof PlanNode.Filter)) {
      return Optional.empty();
    }
    return findHeldGroups(node.getInputs().getFirst(), sources).stream()
        .findFirst()
        .flatMap(
            held ->
                node instanceof PlanNode.Aggregate aggregate
                    ? new HeldAggregateBounder(aggregate, sources, context)
                        .boundAggregate(held.getKey(), held.getValue())
                    : new HeldSelectionBounder(sources, context, held.getKey(), held.getValue())
                        .boundSelection(node));
  }

  /** Returns the held groups, by their node, that no Aggregate or Limit of {@code plan} reduces. */
  static List<Map.Entry<PlanNode, HeldGroups>> findHeldGroups(
      PlanNode plan, Function<PlanNode, @Nullable Source> sources) {
    Source source = sources.apply(plan);
    if (source != null) {
      return source.findHeldGroups().map(groups -> Map.entry(plan, groups)).stream().toList();
    }
    return plan instanceof PlanNode.Aggregate
            || (plan instanceof PlanNode.Limit limit && limit.count() != null)
        ? List.of()
        : plan.getInputs().stream()
            .flatMap(input -> findHeldGroups(input, sources).stream())
            .toList();
  }

  private BoundedPlan boundOperator(PlanNode node) {
    if (node instanceof PlanNode.Limit limit && limit.input() instanceof PlanNode.Sort sort) {
      // The limit sorts only the rows that it keeps.
      BoundedPlan rows = boundPlan(sort.input());
      return rows.isCertain()
          ? BoundedPlan.createCertain(
              limit.replaceInputs(List.of(sort.replaceInputs(List.of(rows.node())))))
          : new LimitBounder(limit, rows.replaceOrder(sort.keys()), context)
              .boundLimit()
              .retainVariables(node.getOutputs());
    }
    List<BoundedPlan> inputs = node.getInputs().stream().map(this::boundPlan).toList();
    if (inputs.stream().allMatch(BoundedPlan::isCertain)) {
      return BoundedPlan.createCertain(
          node.replaceInputs(inputs.stream().map(BoundedPlan::node).toList()));
    }
    BoundedPlan input = inputs.getFirst();
    BoundedPlan result =
        switch (node) {
          case PlanNode.Filter(PlanNode.Window window, Expression predicate) ->
              boundWindowFilter(window, input, predicate);
          case PlanNode.Filter filter ->
              FilterBounder.boundFilter(input, filter.predicate(), true, context);
          case PlanNode.Project project -> {
            NullExtension extension = NullExtension.describeNulls(project, input, context);
            yield boundProject(extension.input(), extension.assignments());
          }
          case PlanNode.Sort sort -> SortBounder.sortByEstimates(input, sort.keys(), context);
          case PlanNode.Limit limit -> new LimitBounder(limit, input, context).boundLimit();
          case PlanNode.Window window -> new WindowBounder(window, input, context).boundWindow();
          case PlanNode.Join join -> boundJoin(join, input, inputs.getLast());
          case PlanNode.Aggregate aggregate -> {
            // Rows with uncertain keys are read several times.
            BoundedPlan rows =
                context.canExecute() && aggregate.keys().stream().anyMatch(input::isUncertain)
                    ? context.materializePlan(input)
                    : input;
            AggregateBounder bounder = new AggregateBounder(aggregate, rows, context);
            yield bounder.boundGroups(BoundedPlan.createCertain(bounder.getPlainAggregate()));
          }
          case PlanNode.UnionAll union -> boundUnion(union, inputs);
          case PlanNode.Expand expand -> BranchBounder.boundExpand(expand, input, context);
          default -> throw new IllegalArgumentException("no source provides " + node);
        };
    if (listsEstimatedSelection(node, inputs)) {
      result = context.materializePlan(result);
      context.recordPresentRows(
          context.countRows(result.node(), result.state().certain()),
          context.countRows(result.node(), result.state().estimated()));
    }
    return result.retainVariables(node.getOutputs());
  }

  /** Returns whether intervals decide the predicate of {@code node} for the rows of an answer. */
  private boolean listsEstimatedSelection(PlanNode node, List<BoundedPlan> inputs) {
    Expression predicate =
        switch (node) {
          case PlanNode.Filter filter -> filter.predicate();
          case PlanNode.Join join -> join.condition();
          default -> Literal.TRUE;
        };
    return context.canExecute()
        && !context.requiresHardBounds()
        && inputs.stream().anyMatch(input -> input.isUncertain(predicate))
        && !context.isAggregated(node);
  }

  /** A count of split and NULL keys is sound only as a small part of that of all keys. */
  private BoundedPlan boundUnion(PlanNode.UnionAll union, List<BoundedPlan> inputs) {
    List<BoundedPlan> branches =
        context.isAggregated(union)
            ? Streams.zip(
                    union.inputs().stream(),
                    inputs.stream(),
                    (branch, rows) ->
                        rows.removeSupport(
                            context.getSpanningKeys().listIgnoredOutputs(union, branch)))
                .toList()
            : inputs;
    return BranchBounder.boundUnion(union, branches, context);
  }

  private BoundedPlan boundJoin(PlanNode.Join join, BoundedPlan left, BoundedPlan right) {
    IncompleteBroadcastJoin broadcastJoin = new IncompleteBroadcastJoin(join, left, right, context);
    return Optional.ofNullable(sources.apply(join.right()))
        .filter(_ -> broadcastJoin.isApplicable())
        .flatMap(source -> source.describeMatches(join))
        .map(broadcastJoin::boundJoin)
        .orElseGet(() -> new JoinBounder(join, left, right, context).boundJoin());
  }

  private BoundedPlan boundWindowFilter(
      PlanNode.Window window, BoundedPlan input, Expression predicate) {
    BoundedPlan rows = new UnseenWindowRows(window, input, context).limitByRowNumber(predicate);
    if (readsEstimates(window, input) || context.isAggregated(window)) {
      return FilterBounder.boundFilter(rows, predicate, readsEstimates(window, input), context);
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(predicate);
    List<Expression> rankConjuncts =
        conjuncts.stream()
            .filter(
                conjunct ->
                    RankComparisons.listRanks(window)
                        .containsAll(Expressions.getVariables(conjunct)))
            .toList();
    // The other conjuncts may select just the rows that are first because another one is missing.
    BoundedPlan ranked = FilterBounder.boundFilter(rows, createAnd(rankConjuncts), false, context);
    Expression rest =
        createAnd(
            conjuncts.stream().filter(conjunct -> !rankConjuncts.contains(conjunct)).toList());
    if (rankConjuncts.isEmpty() || rest.equals(Literal.TRUE) || !context.measuresSelection()) {
      return FilterBounder.boundFilter(ranked, rest, true, context);
    }
    ranked = context.materializePlan(ranked);
    BoundedPlan result =
        context.materializePlan(FilterBounder.boundFilter(ranked, rest, false, context));
    context.recordSelection(
        context.countRows(result.node(), result.state().estimated()),
        context.countRows(ranked.node(), ranked.state().estimated()));
    return result;
  }

  /** A rank by known values, as that of a customer's first order, selects no lucky estimate. */
  private static boolean readsEstimates(PlanNode.Window window, BoundedPlan rows) {
    return window.input().getOutputs().stream().anyMatch(rows::isUncertain);
  }

  private BoundedPlan boundProject(BoundedPlan input, List<Assignment> assignments) {
    List<Assignment> computed =
        assignments.stream().filter(item -> !item.output().equals(item.expression())).toList();
    ProjectionBuilder columns = new ProjectionBuilder(context);
    ExpressionBounder bounder = new ExpressionBounder(input, columns::bindExpression);
    Map<Expression, BoundedValue> values = new LinkedHashMap<>(input.values());
    for (Assignment item : computed) {
      if (input.isUncertain(item.expression())) {
        values.put(item.output(), bounder.boundProjection(item.expression()));
      } else {
        columns.assignVariable(
            item.output(),
            ExpressionBounder.suppressErrors(item.expression(), input.state().certain()));
      }
    }
    return new BoundedPlan(
        columns.buildPlan(input.node()),
        values,
        input.state(),
        input.unseenRows().stream().map(rows -> rows.applyAssignments(computed)).toList(),
        input.order());
  }
}
