package dev.cohash.planner.rewrite;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.OrderDependence;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.Ties;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Gives all evaluations of one floating-point sum in a distributed plan the same rounding. On the
 * nodes, such a sum is kept exactly and rounded once. That form has no partial results, so the sums
 * that the coordinator merges rely on equal fragments, which run once.
 */
public final class FloatingPointSums {
  private final PlannerContext context;
  private final Multiset<Variable> nodeEvaluations = HashMultiset.create();
  private final Multiset<Variable> coordinatorEvaluations = HashMultiset.create();
  private final SetMultimap<Variable, PlanNode> coordinatorForms = HashMultimap.create();

  public FloatingPointSums(PlanNode plan, PlannerContext context) {
    this.context = context;
    collectEvaluations(plan, Set.of(), false, false);
  }

  static boolean hasSum(PlanNode node) {
    return node instanceof PlanNode.Aggregate && OrderDependence.ROUNDING.appliesTo(node);
  }

  /**
   * Makes every sum of a logical plan reproducible, so that the coordinator may gather its rows.
   */
  public static PlanNode replaceAllSums(PlanNode plan) {
    return Plans.transformBottomUp(plan, node -> replaceSums(node, _ -> true));
  }

  /** Returns whether the coordinator merges one sum from fragments that differ. */
  public boolean hasDivergentCopies() {
    return coordinatorForms.asMap().values().stream().anyMatch(forms -> forms.size() > 1);
  }

  /** Returns whether the plan has one sum several times, and at least once above a Gather. */
  public boolean hasCopies() {
    return coordinatorEvaluations.stream()
        .anyMatch(sum -> coordinatorEvaluations.count(sum) + nodeEvaluations.count(sum) > 1);
  }

  /** Makes the sums of {@code plan} that the nodes evaluate more than once reproducible. */
  public PlanNode replaceRepeatedSums(PlanNode plan) {
    if (nodeEvaluations.isEmpty()) {
      return plan;
    }
    return Plans.transformBottomUp(
        plan,
        node ->
            hasSum(node) && runsOnNodes(node)
                ? replaceSums(node, sum -> nodeEvaluations.count(context.getOriginal(sum)) > 1)
                : node);
  }

  /**
   * @param enclosingSums the sums above {@code node}, whose partial results it may compute
   * @param isInPartitions whether each partition evaluates {@code node}
   * @param isReread whether several rounds evaluate {@code node}
   */
  private void collectEvaluations(
      PlanNode node, Set<Variable> enclosingSums, boolean isInPartitions, boolean isReread) {
    Set<Variable> sums = hasSum(node) ? listSums((PlanNode.Aggregate) node) : Set.of();
    for (Variable sum : Sets.difference(sums, enclosingSums)) {
      if (runsOnNodes(node)) {
        boolean isReplicated = isInPartitions && !context.getProperties(node).isPartitioned();
        nodeEvaluations.add(sum, isReplicated || isReread ? 2 : 1);
      } else {
        coordinatorEvaluations.add(sum);
        coordinatorForms.put(sum, Plans.renumberVariables(node));
      }
    }
    for (PlanNode input : node.getInputs()) {
      collectEvaluations(
          input,
          sums.isEmpty() ? enclosingSums : Sets.union(enclosingSums, sums),
          node instanceof PlanNode.Gather
              ? context.getProperties(input).isPartitioned()
              : isInPartitions && !(node instanceof PlanNode.Broadcast),
          isReread || Ties.readsInputRepeatedly(node));
    }
  }

  private Set<Variable> listSums(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream()
        .filter(OrderDependence::isFloatingPointSum)
        .map(call -> context.getOriginal(call.output()))
        .collect(Collectors.toSet());
  }

  private boolean runsOnNodes(PlanNode node) {
    return !Plans.containsMatch(node, PlanNode.Gather.class::isInstance)
        || context.getProperties(node).isPartitioned();
  }

  private static PlanNode replaceSums(PlanNode node, Predicate<Variable> isReplaced) {
    if (!(node instanceof PlanNode.Aggregate aggregate)) {
      return node;
    }
    return new PlanNode.Aggregate(
        aggregate.input(),
        aggregate.keys(),
        aggregate.calls().stream()
            .map(
                call ->
                    OrderDependence.isFloatingPointSum(call) && isReplaced.test(call.output())
                        ? call.replaceFunction(AggregateFunction.REPRODUCIBLE_SUM)
                        : call)
            .toList());
  }
}
