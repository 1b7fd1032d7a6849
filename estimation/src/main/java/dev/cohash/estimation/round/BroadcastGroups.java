package dev.cohash.estimation.round;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.relation.PlanFacts;
import java.util.List;

/**
 * Classifies how {@code query} reads the groups of {@code aggregate}, if its input lacks the
 * matches of an incomplete broadcast. A group whose matches are all in one unit of that broadcast
 * has all of them or none, so its own totals need no weight.
 */
record BroadcastGroups(PlanNode query, PlanNode.Aggregate aggregate, NodePlan plan) {
  enum Usage {
    /** No operator combines groups that have their matches in different units. */
    SEPARATE,
    /** One Aggregate or Window combines the groups, which are a sample by the broadcast's keys. */
    SAMPLE,
    /** Groups are combined, and none represents a group whose matches are missing. */
    COMBINED
  }

  Usage classifyUsage() {
    if (!plan.rows().state().isWeighted() || aggregate.keys().isEmpty()) {
      return Usage.SEPARATE;
    }
    List<PlanNode> readers = listReaders();
    if (readers.stream().noneMatch(this::combinesUnits)) {
      return Usage.SEPARATE;
    }
    // A join or a further grouping would apply the weights twice, or not at all.
    PlanNode first = readers.getLast();
    boolean appliesWeightsOnce =
        combinesUnits(first)
            && (readers.size() == 1
                || (first instanceof PlanNode.Aggregate total && total.keys().isEmpty()));
    return appliesWeightsOnce && hasOneUnitPerGroup(aggregate.keys())
        ? Usage.SAMPLE
        : Usage.COMBINED;
  }

  /** Returns the operators above the groups that relate several rows, from the root down. */
  private List<PlanNode> listReaders() {
    return Streams.stream(Traverser.forTree(PlanNode::getInputs).breadthFirst(query))
        .filter(
            node ->
                !(node instanceof PlanNode.Project
                    || node instanceof PlanNode.Filter
                    || node instanceof PlanNode.Sort
                    || node instanceof PlanNode.Limit))
        .filter(node -> !node.equals(aggregate) && Plans.containsMatch(node, aggregate::equals))
        .toList();
  }

  private boolean combinesUnits(PlanNode reader) {
    return switch (reader) {
      case PlanNode.Aggregate outer -> !hasOneUnitPerGroup(outer.keys());
      case PlanNode.Window window -> !hasOneUnitPerGroup(window.partitionBy());
      default -> false;
    };
  }

  private boolean hasOneUnitPerGroup(List<Variable> keys) {
    PlanFacts facts = new PlanFacts(query);
    List<Expression> values = keys.stream().map(facts::inlineProjections).toList();
    return plan.hasOneUnitPerGroup(
        (PlanNode.Gather) aggregate.input(),
        aggregate.keys().stream()
            .filter(key -> values.contains(facts.inlineProjections(key)))
            .toList());
  }
}
