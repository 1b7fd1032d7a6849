package dev.cohash.estimation.bounds.window;

import com.google.common.graph.Traverser;
import dev.cohash.common.analysis.ConstantComparison;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import java.util.List;
import java.util.Optional;

/** Finds the constants with which a query compares the ranks of a Window. */
public final class RankComparisons {
  private RankComparisons() {}

  /**
   * Returns a rank above which {@code query} treats all values of {@code rank} alike, or infinity
   * unless it only compares them with constants.
   */
  static double findMaxComparedRank(PlanNode query, Variable rank) {
    double maxRank = 0;
    for (PlanNode node : Traverser.forTree(PlanNode::getInputs).breadthFirst(query)) {
      boolean readsValue =
          node instanceof PlanNode.UnionAll
              ? node.getInputs().stream().anyMatch(input -> input.getOutputs().contains(rank))
              : readsAsKey(node, rank);
      if (readsValue) {
        return Double.POSITIVE_INFINITY;
      }
      List<Expression> expressions =
          node instanceof PlanNode.Project project
              ? project.assignments().stream()
                  .filter(item -> !item.output().equals(rank))
                  .map(item -> item.expression())
                  .toList()
              : Plans.getExpressions(node);
      for (Expression expression : expressions) {
        maxRank = Math.max(maxRank, findMaxComparedRank(expression, rank));
      }
    }
    return maxRank;
  }

  public static List<Variable> listRanks(PlanNode.Window window) {
    return window.calls().stream()
        .filter(
            call ->
                switch (call.function()) {
                  case ROW_NUMBER, RANK, DENSE_RANK -> true;
                  default -> false;
                })
        .map(WindowCall::output)
        .toList();
  }

  private static boolean readsAsKey(PlanNode node, Variable rank) {
    return Plans.getReferencedVariables(
            Plans.mapExpressions(node, expression -> new Literal(expression.type(), null)))
        .contains(rank);
  }

  private static double findMaxComparedRank(Expression expression, Variable rank) {
    if (expression.equals(rank)) {
      return Double.POSITIVE_INFINITY;
    }
    return matchComparison(expression, rank)
        .map(RankComparisons::getHighestRank)
        .orElseGet(
            () ->
                Expressions.getOperands(expression).stream()
                    .mapToDouble(operand -> findMaxComparedRank(operand, rank))
                    .reduce(0, Math::max));
  }

  private static Optional<ConstantComparison> matchComparison(Expression predicate, Variable rank) {
    return ConstantComparison.matchPredicate(predicate)
        .filter(comparison -> comparison.findVariable().equals(Optional.of(rank)))
        .filter(comparison -> comparison.constant().type().kind().isInteger());
  }

  /** Returns the highest rank for which the result differs from that of all higher ranks. */
  private static double getHighestRank(ConstantComparison comparison) {
    double constant = ((Number) comparison.getValue()).doubleValue();
    return switch (comparison.function()) {
      case LESS, GREATER_OR_EQUAL -> constant - 1;
      default -> constant;
    };
  }
}
