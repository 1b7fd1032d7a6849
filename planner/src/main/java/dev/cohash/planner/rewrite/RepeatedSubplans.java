package dev.cohash.planner.rewrite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import dev.cohash.common.plan.OrderDependence;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.planner.support.Barriers;
import dev.cohash.planner.support.PlanCopy;
import dev.cohash.planner.support.PlannerContext;
import dev.cohash.planner.support.RelationEstimator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the occurrences of a repeated subplan identical, by an optimization barrier above each.
 * Their fragments are then equal and run once. That saves a scan, and gives the occurrences of a
 * floating-point sum on the coordinator one rounding, which {@link FloatingPointSums} verifies.
 */
public final class RepeatedSubplans {

  private final PlannerContext context;
  private final IdentityHashMap<PlanNode, PlanNode> canonicalForms = new IdentityHashMap<>();
  private final Multiset<PlanNode> occurrences = HashMultiset.create();
  private final Map<PlanNode, List<Variable>> firstOutputs = new HashMap<>();

  private RepeatedSubplans(PlannerContext context) {
    this.context = context;
  }

  public static PlanNode addBarriers(PlanNode plan, PlannerContext context) {
    if (!Plans.containsMatch(plan, node -> node.getInputs().size() > 1)) {
      return plan;
    }
    RepeatedSubplans subplans = new RepeatedSubplans(context);
    subplans.countOccurrences(plan);
    return subplans.rewriteNode(plan, 1);
  }

  /**
   * Removes the barriers, except above a floating-point sum on the coordinator. Estimation adds
   * moments to a fragment for the expressions that read its totals, so there the barrier stays and
   * renames them, which keeps the fragments of all occurrences equal.
   */
  public static PlanNode removeBarriers(PlanNode plan, PlannerContext context) {
    return Plans.transformBottomUp(
        plan,
        node -> {
          if (!Barriers.isBarrier(node)) {
            return node;
          }
          PlanNode input = node.getInputs().getFirst();
          if (!Plans.containsMatch(input, PlanNode.Gather.class::isInstance)
              || context.getProperties(input).isPartitioned()
              || !Plans.containsMatch(input, FloatingPointSums::hasSum)) {
            return input;
          }
          PlanCopy copy = new PlanCopy(input, context);
          return Barriers.createBarrier(
              new PlanNode.Project(copy.getPlan(), copy.restoreOutputs(input.getOutputs())));
        });
  }

  private void countOccurrences(PlanNode node) {
    if (shouldRunOnce(node)) {
      PlanNode form = canonicalForms.computeIfAbsent(node, Plans::renumberVariables);
      occurrences.add(form);
      if (OrderDependence.ROUNDING.appliesTo(node)) {
        Streams.forEachPair(
            node.getOutputs().stream(),
            firstOutputs.computeIfAbsent(form, _ -> node.getOutputs()).stream(),
            context::recordCopy);
      }
    }
    node.getInputs().forEach(this::countOccurrences);
  }

  /** A subplan needs no barrier of its own if it is repeated only as a part of a larger one. */
  private PlanNode rewriteNode(PlanNode node, int enclosingCount) {
    int count = Math.max(enclosingCount, occurrences.count(canonicalForms.get(node)));
    PlanNode rewritten = Plans.mapInputs(node, input -> rewriteNode(input, count));
    return count > enclosingCount ? Barriers.createBarrier(rewritten) : rewritten;
  }

  private boolean shouldRunOnce(PlanNode node) {
    return switch (node) {
      case PlanNode.Project _, PlanNode.Filter _ -> shouldRunOnce(node.getInputs().getFirst());
      case PlanNode.Aggregate aggregate ->
          isGathered(aggregate)
              || FloatingPointSums.hasSum(node)
              || OrderDependence.TIES.appliesTo(node);
      case PlanNode.Window _ -> OrderDependence.TIES.appliesTo(node);
      case PlanNode.Limit limit -> !Barriers.isBarrier(limit);
      default -> false;
    };
  }

  private boolean isGathered(PlanNode.Aggregate aggregate) {
    return aggregate.input() instanceof PlanNode.Gather
        || (context.getProperties(aggregate).isPartitioned()
            && !new RelationEstimator(context).isLocal(aggregate));
  }
}
