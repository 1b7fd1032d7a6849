package dev.cohash.planner.subquery;

import static dev.cohash.common.plan.Expressions.createAnd;
import static dev.cohash.common.plan.Expressions.createBigint;

import dev.cohash.common.analysis.Representations;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.rewrite.ExpressionSimplifier;
import dev.cohash.planner.rewrite.ProjectMerger;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Rewrites;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Joins subqueries, which contain no further subqueries, to the plan whose rows evaluate them. */
final class SubqueryJoiner {
  private final PlannerContext context;
  private final PlanNode originalPlan;
  private final Map<Subquery, Expression> joinedSubqueries = new HashMap<>();
  private PlanNode plan;

  SubqueryJoiner(PlanNode outer, PlannerContext context) {
    this.context = context;
    this.originalPlan = outer;
    this.plan = outer;
  }

  /** Returns the outer plan with everything joined so far. */
  PlanNode getPlan() {
    return plan;
  }

  /** Keeps the rows that satisfy {@code conjunct}, by a semi or anti join where possible. */
  void applyFilter(Expression conjunct) {
    for (Expression part : Expressions.splitConjuncts(expandQuantifiers(conjunct, true))) {
      if (part instanceof Subquery.Exists exists && isCorrelated(exists.plan())) {
        joinExistenceTest(JoinType.SEMI, exists.plan());
      } else if (part instanceof Call call
          && call.function() == ScalarFunction.NOT
          && call.arguments().getFirst() instanceof Subquery.Exists exists
          && isCorrelated(exists.plan())) {
        joinExistenceTest(JoinType.ANTI, exists.plan());
      } else {
        Expression predicate = replaceSubqueries(part);
        plan = Plans.createFilter(plan, predicate);
      }
    }
  }

  /** Returns {@code expression} over the outputs of {@link #getPlan}, without subqueries. */
  Expression replaceSubqueries(Expression expression) {
    return Expressions.transformBottomUp(
        expandQuantifiers(expression, false),
        operand ->
            operand instanceof Subquery subquery
                ? joinedSubqueries.computeIfAbsent(subquery, this::joinSubquery)
                : operand);
  }

  /** Joins {@code inner}, which may read the outer row. */
  void joinLateral(JoinType type, PlanNode inner, Expression condition) {
    if (condition.equals(Literal.TRUE)
        && (type == JoinType.INNER || type == JoinType.LEFT)
        && hasExactlyOneRow(inner)
        && isCorrelated(inner)) {
      defineOutputs(inner, joinSingleRow(inner));
      return;
    }
    Optional<Map<Variable, Expression>> values =
        (type == JoinType.INNER || type == JoinType.LEFT) && !hasExactlyOneRow(inner)
            ? joinAsOf(type, inner, condition)
            : Optional.empty();
    if (values.isPresent()) {
      defineOutputs(inner, values.get());
    } else {
      joinDecorrelated(type, decorrelatePlan(inner), Expressions.splitConjuncts(condition));
    }
  }

  private void defineOutputs(PlanNode inner, Map<Variable, Expression> values) {
    List<Assignment> assignments =
        inner.getOutputs().stream()
            .filter(output -> !output.equals(values.getOrDefault(output, output)))
            .map(output -> new Assignment(output, values.getOrDefault(output, output)))
            .toList();
    plan = Plans.appendAssignments(plan, assignments);
  }

  /** Joins {@code inner} if it is an {@link AsOfLookup}, and returns the values of its outputs. */
  private Optional<Map<Variable, Expression>> joinAsOf(
      JoinType type, PlanNode inner, Expression condition) {
    Optional<AsOfLookup.Result> lookup = AsOfLookup.rewriteSubquery(plan, inner, context);
    lookup.ifPresent(
        result -> {
          List<Expression> conjuncts = new ArrayList<>(result.conjuncts());
          conjuncts.add(Expressions.substituteVariables(condition, result.values()));
          plan = Joins.createUnkeyedJoin(type, plan, result.periods(), conjuncts);
        });
    return lookup.map(AsOfLookup.Result::values);
  }

  /** Rewrites ANY in terms of EXISTS and scalar subqueries. */
  private Expression expandQuantifiers(Expression expression, boolean nullMeansFalse) {
    if (expression instanceof Subquery.Any any) {
      return createQuantifiedComparison(any).toExpression(nullMeansFalse);
    }
    if (!(expression instanceof Call call)) {
      return expression;
    }
    if (nullMeansFalse
        && call.function() == ScalarFunction.NOT
        && call.arguments().getFirst() instanceof Subquery.Any any) {
      return createQuantifiedComparison(any).toFalseTest();
    }
    boolean connective =
        call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR;
    return Expressions.mapOperands(
        call, operand -> expandQuantifiers(operand, nullMeansFalse && connective));
  }

  private QuantifiedComparison createQuantifiedComparison(Subquery.Any any) {
    List<Expression> operands = any.operands().stream().map(this::replaceSubqueries).toList();
    return new QuantifiedComparison(
        new Subquery.Any(operands, any.comparison(), any.plan()),
        context.getProperties(plan),
        context);
  }

  private Expression joinSubquery(Subquery subquery) {
    if (subquery instanceof Subquery.Scalar) {
      return joinScalar(subquery.plan());
    }
    List<Expression> conjuncts = new ArrayList<>();
    PlanNode source = extractConjuncts(subquery.plan(), conjuncts);
    Variable rowCount = context.createVariable("row_count", DataType.BIGINT);
    PlanNode counted =
        new PlanNode.Aggregate(
            Plans.createFilter(source, createAnd(conjuncts)),
            List.of(),
            List.of(AggregateCall.createCall(rowCount, AggregateFunction.COUNT)));
    return Expressions.createComparison(
        ScalarFunction.GREATER, joinScalar(counted), createBigint(0));
  }

  private void joinExistenceTest(JoinType type, PlanNode inner) {
    List<Expression> conjuncts = new ArrayList<>();
    PlanNode source = extractConjuncts(inner, conjuncts);
    List<Variable> outerVariables = plan.getOutputs();
    List<Expression> correlated = new ArrayList<>(conjuncts);
    conjuncts.removeIf(
        item -> !Collections.disjoint(Expressions.getVariables(item), outerVariables));
    correlated.removeAll(conjuncts);
    joinDecorrelated(
        type, decorrelatePlan(Plans.createFilter(source, createAnd(conjuncts))), correlated);
  }

  /**
   * Strips the top nodes of {@code node}, moving their predicates to {@code conjuncts}. The result
   * has a row that satisfies them if and only if {@code node} had one that satisfied those given.
   */
  private static PlanNode extractConjuncts(PlanNode node, List<Expression> conjuncts) {
    switch (node) {
      case PlanNode.Filter filter ->
          conjuncts.addAll(0, Expressions.splitConjuncts(filter.predicate()));
      case PlanNode.Project project when conjuncts.stream().allMatch(Rewrites::canInline) -> {
        Map<Variable, Expression> definitions = Rewrites.getDefinitions(project);
        conjuncts.replaceAll(item -> Expressions.substituteVariables(item, definitions));
      }
      case PlanNode.Aggregate aggregate
          when aggregate.calls().isEmpty() && !aggregate.keys().isEmpty() -> {}
      case PlanNode.Limit limit
          when conjuncts.isEmpty()
              && limit.offset() == 0
              && !Long.valueOf(0).equals(limit.count()) -> {}
      case PlanNode.Sort _ -> {}
      default -> {
        return node;
      }
    }
    return extractConjuncts(node.getInputs().getFirst(), conjuncts);
  }

  private Expression joinScalar(PlanNode inner) {
    Variable value = inner.getOutputs().getFirst();
    if (hasExactlyOneRow(inner)) {
      return joinSingleRow(inner).getOrDefault(value, value);
    }
    Variable result = context.copyVariable(value);
    if (!isCorrelated(inner)) {
      return joinScalar(
          new PlanNode.Aggregate(
              inner,
              List.of(),
              List.of(AggregateCall.createCall(result, AggregateFunction.SINGLE_VALUE, value))));
    }
    Optional<Map<Variable, Expression>> values = joinAsOf(JoinType.LEFT, inner, Literal.TRUE);
    if (values.isPresent()) {
      return values.get().getOrDefault(value, value);
    }
    Decorrelated rows = decorrelatePlan(inner);
    if (context.getProperties(rows.plan()).isUnique(rows.bindings().values())) {
      joinDecorrelated(JoinType.LEFT, rows, List.of());
      return value;
    }
    // Only a group that an outer row evaluates may raise the cardinality error.
    Variable rowCount = context.createVariable("row_count", DataType.BIGINT);
    List<AggregateCall> calls =
        List.of(
            AggregateCall.createCall(rowCount, AggregateFunction.COUNT),
            AggregateCall.createCall(result, AggregateFunction.ANY_VALUE, value));
    joinDecorrelated(JoinType.LEFT, rows.aggregateRows(List.of(), calls), List.of());
    return Call.createCall(value.type(), ScalarFunction.REQUIRE_SINGLE_ROW, rowCount, result);
  }

  /** Joins a plan with exactly one row, and returns the values of its outputs that are computed. */
  private Map<Variable, Expression> joinSingleRow(PlanNode inner) {
    if (!isCorrelated(inner)) {
      plan = Joins.createUnkeyedJoin(JoinType.INNER, plan, inner, List.of());
      return new HashMap<>();
    }
    PlanNode merged = ProjectMerger.mergeProjects(inner);
    Map<Variable, Expression> values = new HashMap<>();
    if (merged instanceof PlanNode.Project project
        && !(project.input() instanceof PlanNode.Aggregate && isCorrelated(project.input()))) {
      return projectValues(merged, joinSingleRow(project.input()));
    }
    PlanNode source = merged instanceof PlanNode.Project project ? project.input() : merged;
    Optional<Map<Variable, Expression>> extreme = joinAsOf(JoinType.LEFT, source, Literal.TRUE);
    if (extreme.isPresent()) {
      return projectValues(merged, extreme.get());
    }
    PlanNode.Aggregate aggregate = (PlanNode.Aggregate) projectOuterOperands(source);
    Decorrelated groups = createDecorrelator(aggregate).groupByBindings(aggregate, values);
    if (merged instanceof PlanNode.Project project) {
      groups =
          GroupProjection.applyAssignments(
              project.assignments(), aggregate, groups, values, context);
    }
    joinDecorrelated(JoinType.LEFT, groups, List.of());
    return values;
  }

  /**
   * Returns the values of the outputs of {@code node} if it is a Project, or else {@code values}.
   */
  private static Map<Variable, Expression> projectValues(
      PlanNode node, Map<Variable, Expression> values) {
    if (!(node instanceof PlanNode.Project project)) {
      return values;
    }
    Map<Variable, Expression> definitions = Rewrites.getDefinitions(project);
    definitions.replaceAll((_, definition) -> Expressions.substituteVariables(definition, values));
    return definitions;
  }

  private static boolean hasExactlyOneRow(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project -> hasExactlyOneRow(project.input());
      case PlanNode.Aggregate aggregate -> aggregate.keys().isEmpty();
      case PlanNode.Values values -> values.rows().rowCount() == 1;
      default -> false;
    };
  }

  private void joinDecorrelated(JoinType type, Decorrelated inner, List<Expression> conjuncts) {
    List<Expression> condition = new ArrayList<>(inner.matchBindings(Map.of()));
    condition.addAll(conjuncts);
    plan = Joins.createUnkeyedJoin(type, plan, inner.plan(), condition);
  }

  private Decorrelated decorrelatePlan(PlanNode inner) {
    PlanNode prepared = projectOuterOperands(inner);
    return createDecorrelator(prepared).decorrelateNode(prepared);
  }

  private Decorrelator createDecorrelator(PlanNode inner) {
    Set<Variable> correlations = Plans.getFreeVariables(inner);
    correlations.retainAll(plan.getOutputs());
    PlanNode domainSource =
        originalPlan.getOutputs().containsAll(correlations) ? originalPlan : plan;
    return new Decorrelator(domainSource, correlations, context);
  }

  /** Computes f(outer) of each {@code inner = f(outer)} in the outer plan, to correlate on it. */
  private PlanNode projectOuterOperands(PlanNode inner) {
    List<Variable> outerVariables = plan.getOutputs();
    Map<Expression, Variable> projected = new LinkedHashMap<>();
    PlanNode rewritten =
        Plans.transformBottomUp(
            inner,
            node -> {
              if (!(node instanceof PlanNode.Filter filter)) {
                return node;
              }
              List<Expression> conjuncts =
                  Expressions.splitConjuncts(
                      ExpressionSimplifier.simplifyExpression(filter.predicate()));
              conjuncts.replaceAll(item -> replaceOuterOperand(item, outerVariables, projected));
              return Plans.createFilter(filter.input(), createAnd(conjuncts));
            });
    rewritten = correlateOnRepresentations(rewritten, outerVariables, projected);
    plan =
        Plans.appendAssignments(
            plan,
            Rewrites.createAssignments(
                List.copyOf(projected.values()), List.copyOf(projected.keySet())));
    return rewritten;
  }

  /**
   * Decorrelation lets a value stand in for an equal one. Where that could change the result,
   * {@code inner} reads a copy of the outer variable, which no equality binds, and also its text,
   * which keeps 1 month and 30 days apart in the domain.
   */
  private PlanNode correlateOnRepresentations(
      PlanNode inner, List<Variable> outerVariables, Map<Expression, Variable> projected) {
    Function<Expression, Variable> project =
        value ->
            projected.computeIfAbsent(
                value, _ -> context.createVariable("correlation", value.type()));
    Function<Variable, Expression> readExactly =
        variable ->
            outerVariables.contains(variable)
                ? Expressions.createCase(
                    Expressions.createIsNull(
                        project.apply(Expressions.createCast(variable, DataType.TEXT))),
                    Expressions.createNull(variable.type()),
                    project.apply(variable))
                : variable;
    return Plans.transformBottomUp(
        inner,
        node ->
            Plans.mapExpressions(
                node, item -> Representations.replaceExposedVariables(item, false, readExactly)));
  }

  private Expression replaceOuterOperand(
      Expression conjunct, List<Variable> outerVariables, Map<Expression, Variable> projected) {
    if (!(conjunct instanceof Call call)
        || call.function() != ScalarFunction.EQUAL
        || Joins.readsOnly(call, outerVariables)) {
      return conjunct;
    }
    return Expressions.mapOperands(
        call,
        operand ->
            operand instanceof Call && Joins.readsOnly(operand, outerVariables)
                ? projected.computeIfAbsent(
                    operand, _ -> context.createVariable("correlation", operand.type()))
                : operand);
  }

  private boolean isCorrelated(PlanNode inner) {
    return !Collections.disjoint(Plans.getFreeVariables(inner), plan.getOutputs());
  }
}
