package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.type.Constants.createInteger;
import static java.util.Objects.requireNonNull;

import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds the aggregation of one SELECT, and rewrites expressions to read its outputs. */
final class Aggregation {
  private final StatementContext context;
  private final Namespace namespace;
  private final SelectCalls calls;
  private final List<Set<Expression>> groupingSets;
  private final Set<Variable> inputVariables;
  private final Projection projection;

  /** The variable that each grouped expression has after the aggregation. */
  private final Map<Expression, Variable> keys = new LinkedHashMap<>();

  /** The argument of each {@code mode()}, by its result. */
  private final Map<Variable, SortKey> modeOrders = new LinkedHashMap<>();

  /** Replacements for the placeholders of GROUPING, and for counts that an outer join may lose. */
  private final Map<Variable, Expression> replacements = new HashMap<>();

  /** {@code groupingSets} is empty for an aggregation without GROUP BY. */
  Aggregation(
      StatementContext context,
      PlanNode input,
      Namespace namespace,
      SelectCalls calls,
      List<Set<Expression>> groupingSets) {
    this.context = context;
    this.namespace = namespace;
    this.calls = calls;
    this.groupingSets = groupingSets.isEmpty() ? List.of(Set.of()) : groupingSets;
    this.inputVariables = new HashSet<>(input.getOutputs());
    this.projection = new Projection(context, input);
  }

  /**
   * Returns the plan. {@code laterExpressions} are those that will be passed to {@link
   * #rewriteExpression}; a column that they read and that a grouped primary key determines becomes
   * a further key.
   */
  PlanNode buildPlan(List<Expression> laterExpressions) {
    groupingSets.forEach(set -> set.forEach(this::addKey));
    Set<Expression> grouped = Set.copyOf(keys.keySet());
    laterExpressions.forEach(expression -> addDependentKeys(expression, grouped));
    List<AggregateCall> aggregateCalls = new ArrayList<>();
    calls
        .aggregates()
        .forEach(
            (function, output) -> {
              switch (function) {
                case SelectCalls.Aggregate call -> aggregateCalls.add(convertCall(call, output));
                case SelectCalls.Mode mode ->
                    modeOrders.put(
                        output, projection.addSortKeys(List.of(mode.order())).getFirst());
              }
            });
    if (groupingSets.size() > 1) {
      return expandGroupingSets(grouped, aggregateCalls);
    }
    replaceGroupingMasks(grouped, createInteger(0));
    return createAggregate(projection.buildPlan(), keys.values(), aggregateCalls);
  }

  /** Returns {@code expression} in terms of the outputs of {@link #buildPlan}. */
  Expression rewriteExpression(Expression expression) {
    Variable key = expression instanceof Literal ? null : keys.get(expression);
    if (key != null) {
      return key;
    }
    if (expression instanceof Variable variable) {
      return findMergedValue(variable)
          .map(this::rewriteExpression)
          .orElse(replacements.getOrDefault(variable, variable));
    }
    Expression rewritten = Expressions.mapOperands(expression, this::rewriteExpression);
    if (rewritten instanceof Subquery subquery) {
      Map<Variable, Expression> correlations = new HashMap<>();
      Plans.getFreeVariables(subquery.plan())
          .forEach(variable -> correlations.put(variable, rewriteExpression(variable)));
      return subquery.replacePlan(Plans.substituteVariables(subquery.plan(), correlations));
    }
    return rewritten;
  }

  private PlanNode createAggregate(
      PlanNode input, Collection<Variable> keyVariables, List<AggregateCall> aggregateCalls) {
    return new ModeBuilder(context)
        .joinModes(
            new PlanNode.Aggregate(input, List.copyOf(keyVariables), List.copyOf(aggregateCalls)),
            modeOrders);
  }

  private void addKey(Expression expression) {
    keys.computeIfAbsent(expression, _ -> projection.addExpression(expression, "key"));
  }

  private void addDependentKeys(Expression expression, Set<Expression> grouped) {
    if (grouped.contains(expression)) {
      return;
    }
    if (expression instanceof Variable variable && inputVariables.contains(variable)) {
      Optional<Expression> merged = findMergedValue(variable);
      if (merged.isPresent()) {
        addDependentKeys(merged.get(), grouped);
      } else {
        checkDependentColumn(variable);
        addKey(variable);
      }
    }
    Expressions.getOperands(expression).forEach(operand -> addDependentKeys(operand, grouped));
    if (expression instanceof Subquery subquery) {
      Plans.getFreeVariables(subquery.plan()).forEach(item -> addDependentKeys(item, grouped));
    }
  }

  /** A column of USING that is not grouped itself may be computed from grouped ones. */
  private Optional<Expression> findMergedValue(Variable variable) {
    return context.findMergedValue(variable).filter(_ -> inputVariables.contains(variable));
  }

  private void checkDependentColumn(Variable column) {
    String name = column.name();
    for (Namespace.Relation relation : namespace.relations()) {
      int index = Field.getValues(relation.fields()).indexOf(column);
      if (index < 0) {
        continue;
      }
      if (!relation.primaryKey().isEmpty()
          && groupingSets.stream().allMatch(set -> set.containsAll(relation.primaryKey()))) {
        return;
      }
      name = relation.name() + "." + relation.fields().get(index).name();
    }
    throw createError(
        SqlState.GROUPING_ERROR,
        "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
        name);
  }

  private AggregateCall convertCall(SelectCalls.Aggregate call, Variable output) {
    return Plans.mapExpressions(
        new AggregateCall(
            output,
            call.function(),
            call.arguments(),
            call.distinct(),
            call.filter(),
            projection.addSortKeys(call.orderBy())),
        projection::extractSubqueries);
  }

  /** Repeats each row once per set, with NULL for the keys outside that set. */
  private PlanNode expandGroupingSets(Set<Expression> grouped, List<AggregateCall> aggregateCalls) {
    PlanNode input = projection.buildPlan();
    Map<Expression, Variable> sources = Map.copyOf(keys);
    keys.replaceAll((_, key) -> context.deriveVariable(key.name(), key.type(), List.of(key)));
    Variable setIndex = context.createVariable("grouping_set", DataType.INTEGER);
    List<Variable> keyVariables = new ArrayList<>(keys.values());
    keyVariables.add(setIndex);
    Set<Variable> arguments =
        Plans.getReferencedVariables(new PlanNode.Aggregate(input, List.of(), aggregateCalls));
    modeOrders.values().forEach(order -> arguments.add(order.variable()));
    arguments.retainAll(new HashSet<>(input.getOutputs()));
    List<List<Expression>> projections = new ArrayList<>();
    for (Set<Expression> set : groupingSets) {
      List<Expression> row = new ArrayList<>();
      keys.forEach(
          (expression, key) ->
              row.add(
                  set.contains(expression) || !grouped.contains(expression)
                      ? requireNonNull(sources.get(expression))
                      : Expressions.createNull(key.type())));
      row.add(createInteger(projections.size()));
      row.addAll(arguments);
      projections.add(List.copyOf(row));
    }
    PlanNode aggregate =
        createAggregate(
            new PlanNode.Expand(
                input,
                Stream.concat(keyVariables.stream(), arguments.stream()).toList(),
                List.copyOf(projections)),
            keyVariables,
            aggregateCalls);
    return addGrandTotals(aggregate, grouped, setIndex);
  }

  /** An empty grouping set has a row even if the input has none; an outer join supplies it. */
  private PlanNode addGrandTotals(PlanNode aggregate, Set<Expression> grouped, Variable setIndex) {
    if (groupingSets.stream().noneMatch(Set::isEmpty)) {
      replaceGroupingMasks(grouped, setIndex);
      return aggregate;
    }
    Variable listedIndex = context.createVariable("grouping_set", DataType.INTEGER);
    Variable isTotal = context.createVariable("is_total", DataType.BOOLEAN);
    List<List<Object>> rows =
        IntStream.range(0, groupingSets.size())
            .mapToObj(index -> List.<Object>of((long) index, groupingSets.get(index).isEmpty()))
            .toList();
    replaceGroupingMasks(grouped, listedIndex);
    calls
        .aggregates()
        .forEach(
            (call, output) -> {
              if (call instanceof SelectCalls.Aggregate plain
                  && plain.function() == AggregateFunction.COUNT) {
                replacements.put(
                    output, Expressions.createCoalesce(output, Expressions.createBigint(0)));
              }
            });
    return new PlanNode.Filter(
        new PlanNode.Join(
            JoinType.LEFT,
            Plans.createValues(List.of(listedIndex, isTotal), rows),
            aggregate,
            List.of(),
            Expressions.createComparison(ScalarFunction.EQUAL, listedIndex, setIndex)),
        Expressions.createOr(isTotal, Expressions.createIsNotNull(setIndex)));
  }

  /** GROUPING has one bit per argument, which is set if the row's grouping set lacks it. */
  private void replaceGroupingMasks(Set<Expression> grouped, Expression setIndex) {
    for (Map.Entry<List<Expression>, Variable> call : calls.groupingMasks().entrySet()) {
      if (!grouped.containsAll(call.getKey())) {
        throw createError(
            SqlState.GROUPING_ERROR,
            "arguments to GROUPING must be grouping expressions of the associated query level");
      }
      List<Expression> branches = new ArrayList<>();
      for (int index = 0; index < groupingSets.size(); index++) {
        int mask = 0;
        for (Expression argument : call.getKey()) {
          mask = mask << 1 | (groupingSets.get(index).contains(argument) ? 0 : 1);
        }
        branches.add(
            Expressions.createComparison(ScalarFunction.EQUAL, setIndex, createInteger(index)));
        branches.add(createInteger(mask));
      }
      branches.add(createInteger(0));
      replacements.put(
          call.getValue(), new Call(DataType.INTEGER, ScalarFunction.CASE, List.copyOf(branches)));
    }
  }
}
