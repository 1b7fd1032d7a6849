package dev.cohash.sql.binder;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import dev.cohash.common.plan.OrderDependence;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Subquery;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The order dependences of the plans that run while a statement is bound. */
final class SharedDependences {
  private static final Traverser<PlanNode> TRAVERSER =
      Traverser.forTree(
          node ->
              Iterables.concat(
                  node.getInputs(), Lists.transform(Plans.getSubqueries(node), Subquery::plan)));

  private final Set<OrderDependence> dependences = EnumSet.noneOf(OrderDependence.class);

  /** The tables below each floating-point sum. All bound copies of a sum scan the same ones. */
  private final Set<Set<Integer>> sumTableIds = new HashSet<>();

  void recordPlan(PlanNode plan) {
    dependences.addAll(OrderDependence.findDependences(plan));
    streamSumTableIds(plan).forEach(sumTableIds::add);
  }

  /** Returns the dependences of the subplans that {@code plan} may share with a recorded plan. */
  Set<OrderDependence> findDependences(PlanNode plan) {
    return dependences.stream()
        .filter(
            dependence ->
                dependence != OrderDependence.ROUNDING
                    || streamSumTableIds(plan).anyMatch(sumTableIds::contains))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static Stream<Set<Integer>> streamSumTableIds(PlanNode plan) {
    return streamNodes(plan)
        .filter(OrderDependence.ROUNDING::appliesTo)
        .map(SharedDependences::findTableIds);
  }

  private static Set<Integer> findTableIds(PlanNode plan) {
    return streamNodes(plan)
        .filter(PlanNode.Scan.class::isInstance)
        .map(node -> ((PlanNode.Scan) node).tableId())
        .collect(Collectors.toUnmodifiableSet());
  }

  private static Stream<PlanNode> streamNodes(PlanNode plan) {
    return Streams.stream(TRAVERSER.depthFirstPreOrder(plan));
  }
}
