package dev.cohash.planner.subquery;

import dev.cohash.common.analysis.Inequality;
import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.TypeKind;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.RelationEstimator;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Rewrites a subquery for the last row at or before an outer value, or the first after it. Each
 * inner row gets the period until the next row of its key, and the outer row joins the one period
 * that contains its value. General decorrelation would pair it with every earlier row.
 */
final class AsOfLookup {
  /**
   * The right input of a join on {@code conjuncts}, which has at most one match.
   *
   * @param values the outputs of the subquery, over those of the join; NULL without a match
   */
  record Result(PlanNode periods, List<Expression> conjuncts, Map<Variable, Expression> values) {}

  private final PlannerContext context;
  private final Set<Variable> outerVariables;
  private final Map<Variable, Expression> values = new LinkedHashMap<>();
  private final List<Expression> conjuncts = new ArrayList<>();
  private final List<SortKey> order = new ArrayList<>();

  /** The value of each key of {@link #order}. */
  private final List<Expression> sortValues = new ArrayList<>();

  private final List<Assignment> assignments = new ArrayList<>();
  private boolean isLimited;

  private AsOfLookup(PlanNode outer, PlannerContext context) {
    this.context = context;
    outerVariables = Set.copyOf(outer.getOutputs());
  }

  /** Returns empty unless {@code inner} is such a subquery, whose periods need no gathering. */
  static Optional<Result> rewriteSubquery(PlanNode outer, PlanNode inner, PlannerContext context) {
    AsOfLookup lookup = new AsOfLookup(outer, context);
    if (!lookup.outerVariables.containsAll(Plans.getFreeVariables(inner))) {
      return Optional.empty();
    }
    inner.getOutputs().forEach(output -> lookup.values.put(output, output));
    PlanNode source = inner;
    while (!Collections.disjoint(Plans.getFreeVariables(source), lookup.outerVariables)) {
      if (!lookup.absorbNode(source)) {
        return Optional.empty();
      }
      source = source.getInputs().getFirst();
    }
    RelationEstimator estimator = new RelationEstimator(context);
    return lookup
        .createResult(source)
        .filter(
            result ->
                !estimator.isLocal(result.periods().getInputs().getFirst())
                    || (estimator.isLocal(result.periods()) && estimator.isLocal(outer)));
  }

  /** Restates the collected expressions over the input of {@code node}, if it fits the pattern. */
  private boolean absorbNode(PlanNode node) {
    switch (node) {
      case PlanNode.Project project -> {
        Map<Variable, Expression> definitions = Rewrites.getDefinitions(project);
        values.replaceAll((_, value) -> Expressions.substituteVariables(value, definitions));
        sortValues.replaceAll(value -> Expressions.substituteVariables(value, definitions));
        conjuncts.replaceAll(value -> Expressions.substituteVariables(value, definitions));
        return List.of(values.values(), sortValues, conjuncts).stream()
            .allMatch(expressions -> expressions.stream().allMatch(Rewrites::canInline));
      }
      case PlanNode.Limit limit
          when !isLimited && limit.offset() == 0 && Long.valueOf(1).equals(limit.count()) ->
          isLimited = true;
      case PlanNode.Sort sort when isLimited && order.isEmpty() -> {
        order.addAll(sort.keys());
        sortValues.addAll(Plans.getSortVariables(sort.keys()));
      }
      case PlanNode.Sort _ when isLimited -> {}
      case PlanNode.Aggregate aggregate when !isLimited && isOnlyExtreme(aggregate) -> {
        AggregateCall call = aggregate.calls().getFirst();
        isLimited = true;
        order.add(new SortKey(call.output(), call.function() == AggregateFunction.MAX, false));
        sortValues.add(call.arguments().getFirst());
        values.put(call.output(), call.arguments().getFirst());
      }
      case PlanNode.Filter filter when !order.isEmpty() ->
          conjuncts.addAll(0, Expressions.splitConjuncts(filter.predicate()));
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Above an aggregate, an expression would be evaluated for an outer row without a match too. */
  private boolean isOnlyExtreme(PlanNode.Aggregate aggregate) {
    return aggregate.keys().isEmpty()
        && aggregate.calls().size() == 1
        && values.keySet().equals(Set.copyOf(aggregate.getOutputs()))
        && aggregate.calls().getFirst().filter() == null
        && Set.of(AggregateFunction.MIN, AggregateFunction.MAX)
            .contains(aggregate.calls().getFirst().function());
  }

  private Optional<Result> createResult(PlanNode source) {
    if (order.isEmpty() || sortValues.stream().anyMatch(this::isCorrelated)) {
      return Optional.empty();
    }
    boolean findsLast = order.getFirst().descending();
    List<Expression> filters = new ArrayList<>();
    List<Variable> keys = new ArrayList<>();
    List<Expression> condition = new ArrayList<>();
    List<Inequality> bounds = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<Expression> operands =
          Joins.getEqualityOperands(conjunct, outerVariables, Set.copyOf(source.getOutputs()));
      Optional<Inequality> bound = findBound(conjunct, findsLast);
      if (!isCorrelated(conjunct)) {
        filters.add(conjunct);
      } else if (!operands.isEmpty()) {
        keys.add(defineVariable(operands.getLast()));
        condition.add(
            Expressions.createComparison(
                ((Call) conjunct).function(), operands.getFirst(), keys.getLast()));
      } else if (bound.isPresent()) {
        bounds.add(bound.get());
      } else if (Joins.readsOnly(conjunct, outerVariables)
          || findBound(conjunct, !findsLast).isPresent()) {
        // If the nearest row is too far from the outer value, so are all others.
        condition.add(conjunct);
      } else {
        return Optional.empty();
      }
    }
    if (bounds.size() != 1) {
      return Optional.empty();
    }

    Expression startValue = bounds.getFirst().getOperand(findsLast);
    Variable start = defineVariable(startValue);
    Variable end = context.createVariable("next_" + start.name(), start.type());
    Inequality bound = bounds.getFirst().replaceOperand(startValue, start);
    condition.addAll(
        0,
        List.of(
            bound.toPredicate(),
            Expressions.createOr(
                Expressions.createIsNull(end),
                bound.replaceOperand(start, end).negateComparison().toPredicate())));
    filters.add(Expressions.createIsNotNull(startValue));
    PlanNode periods =
        createWindow(
            Plans.createFilter(source, Expressions.createAnd(filters)),
            keys.stream().distinct().toList(),
            start,
            end);
    values.replaceAll(
        (_, value) ->
            !isCorrelated(value) && NullAnalysis.propagatesNull(value, source.getOutputs())
                ? value
                : Expressions.createCase(
                    Expressions.createIsNotNull(start),
                    value,
                    Expressions.createNull(value.type())));
    return Optional.of(new Result(periods, condition, values));
  }

  /**
   * Sorts in the reverse of the subquery's order, so that of the rows with one {@code start}, all
   * but its first have an empty period. The selected columns break any tie, alike on every node.
   */
  private PlanNode createWindow(
      PlanNode source, List<Variable> keys, Variable start, Variable end) {
    Map<Variable, SortKey> sortKeys = new LinkedHashMap<>();
    sortKeys.put(start, new SortKey(start, !order.getFirst().descending(), false));
    for (int index = 1; index < order.size(); index++) {
      Variable variable = defineVariable(sortValues.get(index));
      SortKey key = order.get(index);
      sortKeys.putIfAbsent(variable, new SortKey(variable, !key.descending(), !key.nullsFirst()));
    }
    PlanNode rows = Plans.appendAssignments(source, assignments);
    Set<Variable> sorted = new HashSet<>(keys);
    sorted.addAll(sortKeys.keySet());
    if (!context.getProperties(rows).isUnique(sorted)) {
      Set<Variable> selected = new LinkedHashSet<>();
      values.values().forEach(value -> Expressions.collectVariables(value, selected));
      selected.retainAll(source.getOutputs());
      selected.forEach(
          variable -> sortKeys.putIfAbsent(variable, new SortKey(variable, false, false)));
    }
    List<Expression> arguments =
        List.of(start, Expressions.createBigint(1), Expressions.createNull(start.type()));
    return new PlanNode.Window(
        rows,
        keys,
        List.copyOf(sortKeys.values()),
        List.of(
            new WindowCall(end, WindowCall.Function.LEAD, arguments, WindowCall.DEFAULT_FRAME)));
  }

  /**
   * Matches a comparison of an outer value with the first sort key, which {@code isLower} or upper.
   */
  private Optional<Inequality> findBound(Expression conjunct, boolean isLower) {
    return Inequality.matchPredicate(conjunct)
        .filter(
            bound ->
                stripOrderedCasts(bound.getOperand(isLower))
                        .equals(stripOrderedCasts(sortValues.getFirst()))
                    && Joins.readsOnly(bound.getOperand(!isLower), outerVariables));
  }

  /** A later date starts later in every time zone. */
  private static Expression stripOrderedCasts(Expression value) {
    return value instanceof Call call
            && call.function() == ScalarFunction.CAST
            && call.type().kind() == TypeKind.TIMESTAMPTZ
            && call.arguments().getFirst().type().kind() == TypeKind.DATE
        ? call.arguments().getFirst()
        : Expressions.stripLosslessCasts(value);
  }

  private Variable defineVariable(Expression value) {
    if (value instanceof Variable variable) {
      return variable;
    }
    assignments.add(new Assignment(context.createVariable("key", value.type()), value));
    return assignments.getLast().output();
  }

  private boolean isCorrelated(Expression expression) {
    return !Collections.disjoint(Expressions.getVariables(expression), outerVariables);
  }
}
