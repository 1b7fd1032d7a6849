package dev.cohash.estimation.bounds.source;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Estimated groups that are too many to be bounded one by one. They may stay on the nodes.
 *
 * @param estimates outputs the point estimates of all groups, and the following columns
 * @param smoothColumns the estimate of each smooth expression, which rounded totals would bias
 * @param mergedColumns the keys, which are the first {@code keyCount}, the totals and the moments
 * @param sample the merged columns of a random {@code sampledShare} of the groups
 * @param listsSortedPrefix whether a Sort without a Limit lists only its first groups and the
 *     sample
 * @param subsets returns the relation of some groups, given their merged columns
 */
public record HeldGroups(
    PlanNode estimates,
    Map<Expression, Variable> smoothColumns,
    List<Variable> mergedColumns,
    int keyCount,
    Batch sample,
    double sampledShare,
    boolean listsSortedPrefix,
    Function<Batch, Source> subsets) {
  /** Makes an operator above {@link #estimates} read its additional columns, and pass them on. */
  public PlanNode adaptOperator(PlanNode operator) {
    Set<Variable> available = new HashSet<>();
    operator.getInputs().forEach(input -> available.addAll(input.getOutputs()));
    PlanNode adapted = Plans.mapExpressions(operator, root -> readSmoothColumns(root, available));
    if (!(adapted instanceof PlanNode.Project project)) {
      return adapted;
    }
    List<Variable> passed =
        Stream.concat(smoothColumns.values().stream(), mergedColumns.stream())
            .filter(available::contains)
            .toList();
    return new PlanNode.Project(
        project.input(),
        Stream.concat(
                project.assignments().stream(), Plans.createIdentityAssignments(passed).stream())
            .toList());
  }

  /**
   * Returns the merged columns of the groups of {@code selection}, a plan over {@link #estimates},
   * and of {@link #sample}, each once.
   */
  public Batch addSample(PlanNode selection, BoundingContext context) {
    Batch selected = context.executePlan(Plans.selectOutputs(selection, mergedColumns));
    return context.executePlan(
        new PlanNode.Aggregate(
            new PlanNode.Values(
                mergedColumns,
                Batch.concatenateBatches(selected.types(), List.of(selected, sample))),
            mergedColumns.subList(0, keyCount),
            mergedColumns.stream()
                .skip(keyCount)
                .map(
                    column ->
                        AggregateCall.createCall(
                            context.createVariable(column.name(), column.type()),
                            AggregateFunction.ANY_VALUE,
                            column))
                .toList()));
  }

  /** Where a column is NULL, the guards in its expression decide. */
  private Expression readSmoothColumns(Expression expression, Set<Variable> available) {
    Variable column = smoothColumns.get(expression);
    return column != null && available.contains(column)
        ? Expressions.createCoalesce(column, expression)
        : Expressions.mapOperands(expression, operand -> readSmoothColumns(operand, available));
  }
}
