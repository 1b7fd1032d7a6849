package dev.cohash.planner.rewrite;

import com.google.common.collect.Sets;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.OrderDependence;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.planner.support.Barriers;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Ties;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Removes the columns, computations, sorts and joins that nothing above them needs. */
public final class ColumnPruner {
  private final PlannerContext context;

  private ColumnPruner(PlannerContext context) {
    this.context = context;
  }

  public static PlanNode pruneColumns(PlanNode plan, PlannerContext context) {
    return new ColumnPruner(context).pruneNode(plan, new HashSet<>(plan.getOutputs()), true);
  }

  /**
   * Returns a plan that has the outputs of {@code node} in {@code required}, and perhaps others.
   */
  private PlanNode pruneNode(PlanNode node, Set<Variable> required, boolean orderRequired) {
    return switch (node) {
      case PlanNode.Scan scan -> {
        List<Integer> indexes = getRequiredIndexes(scan.outputs(), required);
        yield new PlanNode.Scan(
            scan.tableId(),
            selectItems(scan.columnIndexes(), indexes),
            selectItems(scan.outputs(), indexes));
      }
      case PlanNode.Values values -> pruneValues(values, required);
      case PlanNode.Project project -> {
        List<Assignment> assignments =
            project.assignments().stream()
                .filter(item -> required.contains(item.output()))
                .toList();
        yield pruneInput(
            new PlanNode.Project(project.input(), assignments), Set.of(), orderRequired);
      }
      case PlanNode.Filter _ -> pruneInput(node, required, orderRequired);
      case PlanNode.Limit _ when Barriers.isBarrier(node) ->
          pruneInput(node, new HashSet<>(node.getOutputs()), orderRequired);
      case PlanNode.Limit _ -> pruneInput(node, required, true);
      case PlanNode.Sort sort when !orderRequired -> pruneNode(sort.input(), required, false);
      case PlanNode.Join join -> pruneJoin(join, required);
      case PlanNode.Aggregate aggregate -> pruneAggregate(aggregate, required);
      case PlanNode.Window window -> pruneWindow(window, required);
      case PlanNode.Expand expand -> pruneExpand(expand, required);
      case PlanNode.UnionAll union -> pruneUnion(union, required);
      default -> pruneBufferedInput(node, required);
    };
  }

  private PlanNode pruneInput(PlanNode node, Set<Variable> required, boolean orderRequired) {
    Set<Variable> inputRequired = addReferencedVariables(node, required);
    return Plans.mapInputs(node, input -> pruneNode(input, inputRequired, orderRequired));
  }

  /** Prunes the input of a node that stores or sends whole rows to exactly the required columns. */
  private PlanNode pruneBufferedInput(PlanNode node, Set<Variable> required) {
    Set<Variable> inputRequired = addReferencedVariables(node, required);
    return Plans.mapInputs(
        node,
        input -> {
          PlanNode pruned = pruneNode(input, inputRequired, false);
          return Plans.selectOutputs(
              pruned, pruned.getOutputs().stream().filter(inputRequired::contains).toList());
        });
  }

  private PlanNode pruneJoin(PlanNode.Join join, Set<Variable> required) {
    Set<Variable> inputRequired = addReferencedVariables(join, required);
    PlanNode right = pruneNode(join.right(), inputRequired, false);
    return JoinEliminator.eliminateJoin(join, right, required, context)
        .map(replacement -> pruneNode(replacement, required, false))
        .orElseGet(
            () -> join.replaceInputs(List.of(pruneNode(join.left(), inputRequired, false), right)));
  }

  private PlanNode pruneAggregate(PlanNode.Aggregate aggregate, Set<Variable> required) {
    List<AggregateCall> calls =
        aggregate.calls().stream().filter(call -> required.contains(call.output())).toList();
    return pruneInput(
        new PlanNode.Aggregate(aggregate.input(), aggregate.keys(), calls), Set.of(), false);
  }

  private PlanNode pruneWindow(PlanNode.Window window, Set<Variable> required) {
    List<WindowCall> calls =
        window.calls().stream().filter(call -> required.contains(call.output())).toList();
    if (calls.isEmpty()) {
      return pruneNode(window.input(), required, false);
    }
    List<SortKey> tieBreakers =
        calls.stream().anyMatch(OrderDependence::dependsOnTies)
            ? removeDeterminedKeys(window)
            : List.of();
    return pruneBufferedInput(
        new PlanNode.Window(
            window.input(), window.partitionBy(), window.orderBy(), tieBreakers, calls),
        required);
  }

  /** Returns the tie breakers of {@code window} on which peers may differ. */
  private List<SortKey> removeDeterminedKeys(PlanNode.Window window) {
    if (window.tieBreakers().isEmpty()) {
      return List.of();
    }
    Set<Variable> determined =
        Ties.getDeterminedVariables(
            window.input(), window.partitionBy(), window.orderBy(), context);
    return window.tieBreakers().stream()
        .filter(key -> !determined.contains(key.variable()))
        .toList();
  }

  private PlanNode pruneExpand(PlanNode.Expand expand, Set<Variable> required) {
    List<Integer> indexes = getRequiredIndexes(expand.outputs(), required);
    return pruneInput(
        new PlanNode.Expand(
            expand.input(),
            selectItems(expand.outputs(), indexes),
            expand.projections().stream().map(row -> selectItems(row, indexes)).toList()),
        Set.of(),
        false);
  }

  private PlanNode pruneUnion(PlanNode.UnionAll union, Set<Variable> required) {
    List<Integer> indexes = getRequiredIndexes(union.outputs(), required);
    List<PlanNode> inputs =
        union.inputs().stream()
            .map(
                input -> {
                  List<Variable> outputs = selectItems(input.getOutputs(), indexes);
                  return Plans.selectOutputs(
                      pruneNode(input, new HashSet<>(outputs), false), outputs);
                })
            .toList();
    return new PlanNode.UnionAll(inputs, selectItems(union.outputs(), indexes));
  }

  private static PlanNode pruneValues(PlanNode.Values values, Set<Variable> required) {
    List<Integer> indexes = getRequiredIndexes(values.outputs(), required);
    return new PlanNode.Values(
        selectItems(values.outputs(), indexes), values.rows().selectColumns(indexes));
  }

  private static Set<Variable> addReferencedVariables(PlanNode node, Set<Variable> required) {
    return new HashSet<>(Sets.union(required, Plans.getReferencedVariables(node)));
  }

  private static List<Integer> getRequiredIndexes(List<Variable> outputs, Set<Variable> required) {
    return IntStream.range(0, outputs.size())
        .filter(index -> required.contains(outputs.get(index)))
        .boxed()
        .toList();
  }

  private static <T> List<T> selectItems(List<T> items, List<Integer> indexes) {
    return indexes.stream().map(items::get).toList();
  }
}
