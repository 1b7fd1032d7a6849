package dev.cohash.estimation.bounds.relation;

import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.analysis.RankLimit;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import java.util.Collections;
import java.util.List;
import java.util.function.ToDoubleBiFunction;

/**
 * Recognizes the branch that an operator by root key has for the split keys and the NULL key, whose
 * rows span partitions, if it has only a few rows per key. Beside the rows of all other keys, such
 * a branch biases no count or percentile, whatever its own type. It can dominate a sum.
 */
public record SpanningKeys(
    PropertyDeriver properties, ToDoubleBiFunction<PlanNode, List<Variable>> maxGroupCounts) {
  /**
   * Returns the outputs of {@code branch} that the type of an Aggregate of {@code union} ignores.
   */
  public List<Variable> listIgnoredOutputs(PlanNode.UnionAll union, PlanNode branch) {
    return hasFewRows(branch) && !hasFewRows(union)
        ? branch.getOutputs().stream().filter(output -> !isSumOfValues(branch, output)).toList()
        : List.of();
  }

  /** Returns whether {@code node} has a few rows for each such key, or aggregates such rows. */
  public boolean hasFewRows(PlanNode node) {
    return switch (node) {
      case PlanNode.Values _ -> true;
      case PlanNode.Aggregate aggregate ->
          isListedKey(aggregate.input(), aggregate.keys())
              || hasFewRows(aggregate.input())
              || (aggregate.calls().stream().anyMatch(AggregateCall::distinct)
                  && aggregate.calls().stream().allMatch(call -> countsKeys(aggregate, call)));
      case PlanNode.Filter(PlanNode.Window window, Expression predicate)
          when RankLimit.findLimit(window, Expressions.splitConjuncts(predicate)) != null ->
          isListedKey(window.input(), window.partitionBy());
      case PlanNode.Join join ->
          hasFewRows(join.left())
              && (join.type() == JoinType.SEMI
                  || join.type() == JoinType.ANTI
                  || properties.getProperties(join.right()).hasOneMatch(join));
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.UnionAll _ ->
          node.getInputs().stream().allMatch(this::hasFewRows);
      default -> false;
    };
  }

  /** Returns false if {@code output} of {@code branch} is a group key, or counts rows. */
  public static boolean isSumOfValues(PlanNode branch, Expression output) {
    return switch (branch) {
      case PlanNode.Project project ->
          project.assignments().stream()
              .filter(item -> item.output().equals(output))
              .flatMap(item -> Expressions.getVariables(item.expression()).stream())
              .anyMatch(operand -> isSumOfValues(project.input(), operand));
      case PlanNode.Aggregate aggregate ->
          aggregate.calls().stream()
              .anyMatch(
                  call ->
                      call.output().equals(output)
                          && call.function() != AggregateFunction.COUNT
                          && !(call.arguments().getFirst() instanceof Literal));
      default -> true;
    };
  }

  private boolean countsKeys(PlanNode.Aggregate aggregate, AggregateCall call) {
    return call.distinct()
        && call.arguments().getFirst() instanceof Variable key
        && isListedKey(aggregate.input(), List.of(key));
  }

  /** Returns whether {@code keys} include the root key of {@code rows}, and have few values. */
  public boolean isListedKey(PlanNode rows, List<Variable> keys) {
    return Double.isFinite(maxGroupCounts.applyAsDouble(rows, keys))
        && properties.getProperties(rows).getPartitionKeys().stream()
            .anyMatch(key -> !Collections.disjoint(key.columns().getFirst(), keys));
  }
}
