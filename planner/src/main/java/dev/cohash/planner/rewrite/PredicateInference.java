package dev.cohash.planner.rewrite;

import dev.cohash.common.analysis.NullAnalysis;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Joins;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Derives redundant predicates that let one input of a join discard rows early. */
final class PredicateInference {
  private PredicateInference() {}

  /**
   * Returns predicates over {@code target} that hold for each of its rows that matches a row of
   * {@code source} on {@code condition}, given that {@code sourcePredicates} filter the source.
   */
  static List<Expression> inferPredicates(
      List<Expression> condition,
      PlanNode source,
      List<Expression> sourcePredicates,
      PlanNode target) {
    Set<Variable> sourceOutputs = new HashSet<>(source.getOutputs());
    Set<Variable> targetOutputs = new HashSet<>(target.getOutputs());
    List<Expression> inferred = new ArrayList<>();
    for (Expression conjunct : condition) {
      List<Expression> operands = Joins.getEqualityOperands(conjunct, sourceOutputs, targetOutputs);
      if (operands.isEmpty() || !(operands.getLast() instanceof Variable targetKey)) {
        continue;
      }
      if (operands.getFirst() instanceof Variable sourceKey) {
        List<Expression> known = new ArrayList<>();
        addConstantComparisons(sourcePredicates, sourceKey, targetKey, known);
        collectConstantComparisons(source, sourceKey, targetKey, known);
        inferred.addAll(known);
      }
    }
    // Without NULL keys a group is confined to its partition, and an outer join becomes inner.
    boolean hasGroups =
        Plans.containsMatch(
            target, node -> node instanceof PlanNode.Aggregate || node instanceof PlanNode.Window);
    boolean hasOuterJoin =
        Plans.containsMatch(
            target,
            node ->
                node instanceof PlanNode.Join join
                    && (join.type() == JoinType.LEFT || join.type() == JoinType.FULL));
    for (Expression conjunct : condition) {
      if (hasOuterJoin
          || (hasGroups
              && conjunct instanceof Call call
              && call.function() == ScalarFunction.EQUAL)) {
        NullAnalysis.getNullRejectedVariables(conjunct).stream()
            .filter(targetOutputs::contains)
            .forEach(variable -> inferred.add(Expressions.createIsNotNull(variable)));
      }
    }
    return inferred;
  }

  /** Returns a predicate over {@code outputs} that {@code predicate} implies; TRUE at worst. */
  static Expression weakenPredicate(Expression predicate, Set<Variable> outputs) {
    if (predicate instanceof Call call
        && (call.function() == ScalarFunction.AND || call.function() == ScalarFunction.OR)) {
      List<Expression> operands =
          call.arguments().stream().map(operand -> weakenPredicate(operand, outputs)).toList();
      return call.function() == ScalarFunction.AND
          ? Expressions.createAnd(operands)
          : Expressions.createOr(operands);
    }
    return Joins.readsOnly(predicate, outputs) && !ErrorAnalysis.canFail(predicate)
        ? predicate
        : Literal.TRUE;
  }

  /** Collects the comparisons with constants that {@code variable} passed within {@code node}. */
  private static void collectConstantComparisons(
      PlanNode node, Variable variable, Variable replacement, List<Expression> comparisons) {
    switch (node) {
      case PlanNode.Filter filter -> {
        addConstantComparisons(
            Expressions.splitConjuncts(filter.predicate()), variable, replacement, comparisons);
        collectConstantComparisons(filter.input(), variable, replacement, comparisons);
      }
      case PlanNode.Project project ->
          project.assignments().stream()
              .filter(assignment -> assignment.output().equals(variable))
              .forEach(
                  assignment -> {
                    if (assignment.expression() instanceof Variable source) {
                      collectConstantComparisons(project.input(), source, replacement, comparisons);
                    }
                  });
      case PlanNode.Join join when join.type() != JoinType.FULL -> {
        collectConstantComparisons(join.left(), variable, replacement, comparisons);
        if (join.type() == JoinType.INNER) {
          collectConstantComparisons(join.right(), variable, replacement, comparisons);
        }
      }
      case PlanNode.Aggregate _, PlanNode.Window _, PlanNode.Sort _, PlanNode.Limit _ ->
          collectConstantComparisons(
              node.getInputs().getFirst(), variable, replacement, comparisons);
      default -> {}
    }
  }

  private static void addConstantComparisons(
      List<Expression> conjuncts,
      Variable variable,
      Variable replacement,
      List<Expression> comparisons) {
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Call call
          && (call.function() == ScalarFunction.IN || call.function().isComparison())
          && call.arguments().getFirst().equals(variable)
          && call.arguments().stream().skip(1).allMatch(Literal.class::isInstance)) {
        comparisons.add(Expressions.substituteVariables(call, Map.of(variable, replacement)));
      }
    }
  }
}
