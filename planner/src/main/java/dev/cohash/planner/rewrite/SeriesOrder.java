package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The order in which set-returning functions such as {@code unnest} produce rows: by the row that
 * they expand, and then by position.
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
  static PlanNode prependKeys(PlanNode node, Predicate<Variable> isKeyColumn) {
    SeriesOrder order = exposeKeys(node, isKeyColumn);
    return Plans.selectOutputs(
        order.plan(),
        Stream.concat(order.keys().stream(), node.getOutputs().stream()).distinct().toList());
  }

  private static SeriesOrder exposeKeys(PlanNode node, Predicate<Variable> isKeyColumn) {
    return switch (node) {
      case PlanNode.Values values ->
          new SeriesOrder(
              node,
              values.outputs().stream()
                  .filter(output -> output.name().equals(Variable.SERIES_POSITION_NAME))
                  .filter(isKeyColumn)
                  .toList());
      case PlanNode.Project project -> {
        SeriesOrder input = exposeKeys(project.input(), isKeyColumn);
        Set<Assignment> assignments = new LinkedHashSet<>(project.assignments());
        assignments.addAll(Plans.createIdentityAssignments(input.keys()));
        yield new SeriesOrder(
            new PlanNode.Project(input.plan(), List.copyOf(assignments)), input.keys());
      }
      case PlanNode.Filter _, PlanNode.Sort _, PlanNode.Limit _, PlanNode.Window _ -> {
        SeriesOrder input = exposeKeys(node.getInputs().getFirst(), isKeyColumn);
        yield new SeriesOrder(node.replaceInputs(List.of(input.plan())), input.keys());
      }
      case PlanNode.Join join -> exposeJoinKeys(join, isKeyColumn);
      default -> new SeriesOrder(node, List.of());
    };
  }

  private static SeriesOrder exposeJoinKeys(PlanNode.Join join, Predicate<Variable> isKeyColumn) {
    SeriesOrder left = exposeKeys(join.left(), isKeyColumn);
    SeriesOrder right =
        join.type() == JoinType.SEMI || join.type() == JoinType.ANTI
            ? new SeriesOrder(join.right(), List.of())
            : exposeKeys(join.right(), isKeyColumn);
    Set<Variable> keys = new LinkedHashSet<>(left.keys());
    if (!right.keys().isEmpty()) {
      join.left().getOutputs().stream().filter(isKeyColumn).forEach(keys::add);
      keys.addAll(right.keys());
    }
    return new SeriesOrder(
        join.replaceInputs(List.of(left.plan(), right.plan())), List.copyOf(keys));
  }
}
