package dev.cohash.common.analysis;

import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import java.util.List;
import java.util.Optional;

/**
 * States that the rows of one value of {@code keys} have disjoint periods, because each {@code end}
 * is the {@code start} of the next row.
 */
record Periods(List<Variable> keys, SortKey start, Variable end) {

  /**
   * Returns empty unless {@code call} is the {@code lead} of the first sort key of {@code window}.
   */
  static Optional<Periods> matchCall(PlanNode.Window window, WindowCall call) {
    return window.orderBy().stream()
        .findFirst()
        .filter(
            start ->
                call.function() == WindowCall.Function.LEAD
                    && call.arguments().getFirst().equals(start.variable())
                    && call.arguments().get(1).equals(Expressions.createBigint(1))
                    && call.arguments().getLast() instanceof Literal otherwise
                    && otherwise.value() == null)
        .map(start -> new Periods(window.partitionBy(), start, call.output()));
  }

  /** Returns whether the condition of {@code join} requires the period to contain a left value. */
  boolean containsLeftValue(PlanNode.Join join) {
    List<Expression> conjuncts = Expressions.splitConjuncts(join.condition());
    List<Inequality> endTests =
        conjuncts.stream().flatMap(item -> Inequality.matchOpenBound(item, end).stream()).toList();
    return conjuncts.stream()
        .flatMap(item -> Inequality.matchPredicate(item).stream())
        .anyMatch(
            test ->
                test.getOperand(!start.descending()).equals(start.variable())
                    && join.left()
                        .getOutputs()
                        .containsAll(Expressions.getVariables(test.getOperand(start.descending())))
                    && endTests.contains(
                        test.replaceOperand(start.variable(), end).negateComparison()));
  }
}
