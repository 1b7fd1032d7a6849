package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The order in which set-returning functions such as {@code unnest} produce rows: by the row that
 * they expand, and then by position. The inputs of a UNION ALL follow each other.
 *
 * @param plan outputs {@code keys}
 * @param keys empty if the rows do not come from such a function
 */
record SeriesOrder(PlanNode plan, List<Variable> keys) {
  /**
   * Returns {@code node} with the keys of that order as its first outputs.
   *
   * @param isKeyColumn accepts the columns that may be keys
   */
  static PlanNode prependKeys(
      PlanNode node, Predicate<Variable> isKeyColumn, PlannerContext context) {
    SeriesOrder order = exposeKeys(node, isKeyColumn, context);
    return Plans.selectOutputs(
        order.plan(),
        Stream.concat(order.keys().stream(), node.getOutputs().stream()).distinct().toList());
  }

  private static SeriesOrder exposeKeys(
      PlanNode node, Predicate<Variable> isKeyColumn, PlannerContext context) {
    return switch (node) {
      case PlanNode.Values values ->
          new SeriesOrder(
              node,
              values.outputs().stream()
                  .filter(output -> output.name().equals(Variable.SERIES_POSITION_NAME))
                  .filter(isKeyColumn)
                  .toList());
      case PlanNode.Project project -> {
        SeriesOrder input = exposeKeys(project.input(), isKeyColumn, context);
        Set<Assignment> assignments = new LinkedHashSet<>(project.assignments());
        assignments.addAll(Plans.createIdentityAssignments(input.keys()));
        yield new SeriesOrder(
            new PlanNode.Project(input.plan(), List.copyOf(assignments)), input.keys());
      }
      case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.Window _ -> {
        SeriesOrder input = exposeKeys(node.getInputs().getFirst(), isKeyColumn, context);
        yield new SeriesOrder(node.replaceInputs(List.of(input.plan())), input.keys());
      }
      case PlanNode.Join join -> exposeJoinKeys(join, isKeyColumn, context);
      case PlanNode.UnionAll union -> exposeUnionKeys(union, isKeyColumn, context);
      default -> new SeriesOrder(node, List.of());
    };
  }

  /**
   * The keys are the index of the input, and then those of each input, which are NULL elsewhere.
   */
  private static SeriesOrder exposeUnionKeys(
      PlanNode.UnionAll union, Predicate<Variable> isKeyColumn, PlannerContext context) {
    List<SeriesOrder> orders =
        union.inputs().stream().map(input -> exposeKeys(input, isKeyColumn, context)).toList();
    if (orders.stream().allMatch(order -> order.keys().isEmpty())) {
      return new SeriesOrder(union, List.of());
    }
    List<PlanNode> inputs = new ArrayList<>();
    List<Variable> keys = List.of();
    for (int inputIndex = 0; inputIndex < orders.size(); inputIndex++) {
      List<Expression> values = new ArrayList<>(List.of(Expressions.createBigint(inputIndex)));
      for (int otherIndex = 0; otherIndex < orders.size(); otherIndex++) {
        for (Variable key : orders.get(otherIndex).keys()) {
          values.add(otherIndex == inputIndex ? key : Expressions.createNull(key.type()));
        }
      }
      List<Assignment> assignments =
          new ArrayList<>(
              Plans.createIdentityAssignments(union.inputs().get(inputIndex).getOutputs()));
      values.forEach(value -> assignments.add(new Assignment(createKey(value, context), value)));
      inputs.add(new PlanNode.Project(orders.get(inputIndex).plan(), assignments));
      if (inputIndex == 0) {
        keys = values.stream().map(value -> createKey(value, context)).toList();
      }
    }
    return new SeriesOrder(
        new PlanNode.UnionAll(
            inputs, Stream.concat(union.outputs().stream(), keys.stream()).toList()),
        keys);
  }

  /** The name makes the variable a key column wherever the position of a series is one. */
  private static Variable createKey(Expression value, PlannerContext context) {
    return context.createVariable(Variable.SERIES_POSITION_NAME, value.type());
  }

  private static SeriesOrder exposeJoinKeys(
      PlanNode.Join join, Predicate<Variable> isKeyColumn, PlannerContext context) {
    SeriesOrder left = exposeKeys(join.left(), isKeyColumn, context);
    SeriesOrder right =
        join.type() == JoinType.SEMI || join.type() == JoinType.ANTI
            ? new SeriesOrder(join.right(), List.of())
            : exposeKeys(join.right(), isKeyColumn, context);
    Set<Variable> keys = new LinkedHashSet<>(left.keys());
    if (!right.keys().isEmpty()) {
      join.left().getOutputs().stream().filter(isKeyColumn).forEach(keys::add);
      keys.addAll(right.keys());
    }
    return new SeriesOrder(
        join.replaceInputs(List.of(left.plan(), right.plan())), List.copyOf(keys));
  }
}
