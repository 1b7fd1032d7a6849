package dev.cohash.planner.shuffle;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Computes a window on the nodes. A hash exchange keeps each window partition whole. If one is too
 * large for a range, a range exchange divides it, and each range then receives what it needs of the
 * others: their {@link RangeTotals} or their {@link AdjacentRows}.
 */
record WindowShuffler(Exchanges exchanges) {
  /** Returns {@code window} over {@code input}; its own input is ignored. */
  Relation planWindow(PlanNode.Window window, Relation input) {
    UnaryOperator<PlanNode> operator = plan -> window.replaceInputs(List.of(plan));
    if (input.findRanges(window.partitionBy()).isPresent()) {
      return input.mapPlans(operator);
    }
    if (!exchanges.costs().isLarge(input.rowCount())) {
      return exchanges.applyOnCoordinator(window, input);
    }
    Relation rows = input;
    boolean hasLargePartition = true;
    if (!window.partitionBy().isEmpty()) {
      KeySample sample =
          exchanges.sampleKeys(input, Exchanges.createAscendingKeys(window.partitionBy()));
      rows = input.withRowCount(sample.estimateRowCount());
      hasLargePartition = sample.findHeavyKeys(exchanges.chooseRangeCount(rows)).rowCount() > 0;
    }
    boolean isDivisible =
        !rows.outputs().isEmpty()
            && window.calls().stream()
                .allMatch(
                    call -> RangeTotals.supportsCall(call) || AdjacentRows.supportsCall(call));
    return hasLargePartition
            && isDivisible
            && AdjacentRows.canBroadcastEdges(exchanges, window, rows)
        ? dividePartitions(window, rows)
        : exchanges.colocateKeys(rows, window.partitionBy()).mapPlans(operator);
  }

  private Relation dividePartitions(PlanNode.Window window, Relation input) {
    List<WindowCall> adjacentCalls =
        window.calls().stream().filter(AdjacentRows::supportsCall).toList();
    List<WindowCall> totalCalls =
        window.calls().stream().filter(call -> !adjacentCalls.contains(call)).toList();
    // In this order only equal rows tie, so that every pass over a range finds the same edges.
    List<SortKey> allTieBreakers = new ArrayList<>(window.tieBreakers());
    List<Variable> unsorted = new ArrayList<>(input.outputs());
    unsorted.removeAll(window.partitionBy());
    unsorted.removeAll(Plans.getSortVariables(window.getSortKeys()));
    allTieBreakers.addAll(Exchanges.createAscendingKeys(unsorted));

    List<SortKey> peerKeys = new ArrayList<>(Exchanges.createAscendingKeys(window.partitionBy()));
    peerKeys.addAll(window.orderBy());
    List<SortKey> allKeys = Stream.concat(peerKeys.stream(), allTieBreakers.stream()).toList();
    List<SortKey> rangeKeys =
        totalCalls.stream().anyMatch(RangeTotals::needsAllPeers) ? peerKeys : allKeys;
    if (rangeKeys.isEmpty()) {
      return exchanges
          .colocateKeys(input, List.of())
          .mapPlans(plan -> window.replaceInputs(List.of(plan)));
    }
    Relation ranges =
        exchanges.exchangeByOrder(input, rangeKeys, exchanges.sampleKeys(input, rangeKeys));
    List<SortKey> tieBreakers = adjacentCalls.isEmpty() ? window.tieBreakers() : allTieBreakers;
    BiFunction<PlanNode, List<WindowCall>, PlanNode.Window> createWindow =
        (rows, calls) ->
            new PlanNode.Window(rows, window.partitionBy(), window.orderBy(), tieBreakers, calls);
    return ranges.mapPlans(
        range -> {
          PlanNode rows =
              adjacentCalls.isEmpty()
                  ? range
                  : new AdjacentRows(exchanges, ranges, allKeys)
                      .computeWindow(createWindow.apply(range, adjacentCalls));
          return totalCalls.isEmpty()
              ? rows
              : new RangeTotals(exchanges, ranges, createWindow.apply(rows, totalCalls))
                  .computeWindow();
        });
  }
}
