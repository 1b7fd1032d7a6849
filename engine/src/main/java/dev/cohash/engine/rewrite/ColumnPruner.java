package dev.cohash.engine.rewrite;

import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Removes unused variables. Streaming operators never read a column that nobody requests, so this
 * matters where rows are buffered or sent: in hash tables, sorts, windows and gathers.
 */
public final class ColumnPruner {
  private ColumnPruner() {}

  /** Returns an equivalent plan with the same outputs. */
  public static PlanNode prunePlan(PlanNode plan) {
    return Plans.selectOutputs(pruneNode(plan, Set.copyOf(plan.getOutputs())), plan.getOutputs());
  }

  /** Returns a plan that outputs at least those of {@code used} that {@code node} does. */
  private static PlanNode pruneNode(PlanNode node, Set<Variable> used) {
    PlanNode narrowed = removeDefinitions(node, used);
    Set<Variable> usedBelow = new HashSet<>(Plans.getReferencedVariables(narrowed));
    if (!(narrowed instanceof PlanNode.Project || narrowed instanceof PlanNode.Aggregate)) {
      usedBelow.addAll(used);
    }
    return switch (narrowed) {
      case PlanNode.UnionAll union -> Plans.mapInputs(union, ColumnPruner::prunePlan);
      case PlanNode.Join join ->
          join.replaceInputs(
              List.of(pruneNode(join.left(), usedBelow), pruneExactly(join.right(), usedBelow)));
      case PlanNode.Sort _, PlanNode.Window _, PlanNode.Gather _ ->
          Plans.mapInputs(narrowed, input -> pruneExactly(input, usedBelow));
      default -> Plans.mapInputs(narrowed, input -> pruneNode(input, usedBelow));
    };
  }

  private static PlanNode pruneExactly(PlanNode node, Set<Variable> used) {
    PlanNode pruned = pruneNode(node, used);
    return Plans.selectOutputs(
        pruned, pruned.getOutputs().stream().filter(used::contains).toList());
  }

  private static PlanNode removeDefinitions(PlanNode node, Set<Variable> used) {
    return switch (node) {
      case PlanNode.Scan scan -> {
        List<Variable> outputs = scan.outputs().stream().filter(used::contains).toList();
        List<Integer> columnIndexes =
            outputs.stream()
                .map(output -> scan.columnIndexes().get(scan.outputs().indexOf(output)))
                .toList();
        yield new PlanNode.Scan(scan.tableId(), columnIndexes, outputs);
      }
      case PlanNode.Project project ->
          new PlanNode.Project(
              project.input(),
              project.assignments().stream().filter(item -> used.contains(item.output())).toList());
      case PlanNode.Aggregate aggregate ->
          new PlanNode.Aggregate(
              aggregate.input(),
              aggregate.keys(),
              aggregate.calls().stream()
                  .filter(
                      call ->
                          call.function() == AggregateFunction.SINGLE_VALUE
                              || used.contains(call.output()))
                  .toList());
      default -> node;
    };
  }
}
