package dev.cohash.planner.stage;

import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.stage.BroadcastExchange;
import dev.cohash.common.stage.CoordinatorStage;
import dev.cohash.common.stage.Exchange;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.stage.NodeStage;
import java.util.List;
import java.util.Optional;

/** Cuts a distributed plan into stages, at its Gather and Broadcast nodes. */
public final class StagePlanner {
  private final PropertyDeriver properties;

  private StagePlanner(PropertyDeriver properties) {
    this.properties = properties;
  }

  /** Returns the final stage of {@code plan}, from which the exchanges lead to all others. */
  public static CoordinatorStage planStages(PlanNode plan, PropertyDeriver properties) {
    return new CoordinatorStage(plan, new StagePlanner(properties).findExchanges(plan));
  }

  /** Returns the topmost exchanges at or below {@code node}. */
  private List<Exchange> findExchanges(PlanNode node) {
    return matchGather(node)
        .or(() -> matchBroadcast(node))
        .map(List::of)
        .orElseGet(
            () ->
                node.getInputs().stream()
                    .flatMap(input -> findExchanges(input).stream())
                    .distinct()
                    .toList());
  }

  private Optional<Exchange> matchBroadcast(PlanNode node) {
    return node instanceof PlanNode.Broadcast broadcast
        ? Optional.of(new BroadcastExchange(broadcast, planStages(broadcast.input(), properties)))
        : Optional.empty();
  }

  private Optional<Exchange> matchGather(PlanNode root) {
    PlanNode node = root;
    if (root instanceof PlanNode.Aggregate aggregate && isDecomposable(aggregate)) {
      node = aggregate.input();
    } else if (root instanceof PlanNode.Limit limit && limit.count() != null) {
      node = limit.input() instanceof PlanNode.Sort sort ? sort.input() : limit.input();
    }
    if (!(node instanceof PlanNode.Gather gather)) {
      return Optional.empty();
    }
    boolean isPartitioned = properties.getProperties(gather.input()).isPartitioned();
    NodeStage producer =
        new NodeStage(gather.input(), isPartitioned, findExchanges(gather.input()));
    return Optional.of(new GatherExchange(isPartitioned ? root : gather, gather, producer));
  }

  /** Returns whether the partial results of {@code aggregate} can be merged. */
  public static boolean isDecomposable(PlanNode.Aggregate aggregate) {
    return aggregate.calls().stream()
        .allMatch(
            call ->
                switch (call.function()) {
                  case COUNT, SUM, MIN, MAX, ANY_VALUE -> true;
                  case PERCENTILE_CONT, PERCENTILE_DISC -> call.arguments().size() == 2;
                  case SINGLE_VALUE, ARRAY_AGG, REPRODUCIBLE_SUM, BIT_OR, COUNTER_SUM -> false;
                });
  }
}
