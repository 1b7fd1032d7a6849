package dev.cohash.execution.stage;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.stage.GatherExchange;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.HashRange;
import dev.cohash.estimation.manifest.RowSource;
import dev.cohash.estimation.round.NodePlan;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.estimation.round.RangeKeys;
import dev.cohash.estimation.round.RowSample;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * An aggregated window whose rows span the partitions, such as those of split keys. The nodes
 * divide the rows by a hash of the window's keys, so the coordinator receives only groups. See
 * journal/split-key-windows.md.
 *
 * @param aggregate reads {@code gather} through windows, filters and projections
 * @param keyIndexes the outputs of {@code gather} that select the range of a row
 */
record WindowShuffle(
    PlanNode.Aggregate aggregate, PlanNode.Gather gather, List<Integer> keyIndexes) {
  /**
   * What the coordinator receives: the groups of the aggregate, or a sample of the gathered rows.
   */
  record ReceivedRows(PlanNode replacedNode, PlanNode rows, RowSample sample) {}

  /** Returns empty unless the keys of the window have enough values to divide its rows evenly. */
  static Optional<WindowShuffle> findShuffle(GatherExchange site, NodePlan plan, QueryScope scope) {
    if (!(site.root() instanceof PlanNode.Gather gather)
        || !site.isPartitioned()
        || !plan.rows().isCertain()) {
      return Optional.empty();
    }
    Iterable<PlanNode> nodes = Traverser.forTree(PlanNode::getInputs).breadthFirst(scope.query());
    if (Iterables.frequency(nodes, gather) > 1) {
      return Optional.empty();
    }
    for (PlanNode node : nodes) {
      if (node instanceof PlanNode.Aggregate aggregate && Plans.isMergeable(aggregate)) {
        List<Variable> keys = findWindowKeys(aggregate, gather);
        if (keys.stream().anyMatch(key -> dividesRows(key, plan.createSource(site, scope)))) {
          return Optional.of(
              new WindowShuffle(
                  aggregate,
                  gather,
                  keys.stream().map(plan.rows().node().getOutputs()::indexOf).toList()));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the hashable keys that all windows between {@code aggregate} and {@code gather} share.
   */
  private static List<Variable> findWindowKeys(
      PlanNode.Aggregate aggregate, PlanNode.Gather gather) {
    List<Variable> keys =
        gather.getOutputs().stream().filter(key -> HashRange.canHash(key.type())).toList();
    boolean hasWindow = false;
    for (PlanNode node = aggregate.input();
        !node.equals(gather);
        node = node.getInputs().getFirst()) {
      if (node instanceof PlanNode.Window window) {
        keys = keys.stream().filter(window.partitionBy()::contains).toList();
        hasWindow = true;
      } else if (!(node instanceof PlanNode.Filter || node instanceof PlanNode.Project)) {
        return List.of();
      }
    }
    return hasWindow ? keys : List.of();
  }

  private static boolean dividesRows(Variable key, RowSource source) {
    return RangeKeys.hasManyValues(key, source)
        && source.getProperties().getPartitionKeys().stream()
            .noneMatch(
                other ->
                    other.kind() == PartitionKey.Kind.SPLIT_KEY
                        && other.columns().getFirst().contains(key));
  }

  Fragment addRangeKeys(Fragment rows) {
    return new Fragment(
        rows.plan(), null, rows.tables(), rows.inputs(), rows.minUnitsPerPartition(), keyIndexes);
  }

  /**
   * Aggregates the rows that the nodes hold if they are complete. Otherwise the window needs
   * bounds, which the coordinator computes from {@code incompleteSample}.
   *
   * @param executor returns empty after a timeout, and then so does this method
   */
  Optional<ReceivedRows> reduceRows(
      PlanNode heldRows,
      Optional<RowSample> incompleteSample,
      Function<PlanNode, Optional<Batch>> executor) {
    PlanNode plan =
        incompleteSample
            .map(sample -> Plans.createFilter(heldRows, sample.isSelected()))
            .orElseGet(
                () ->
                    Plans.transformBottomUp(
                        aggregate, node -> node.equals(gather) ? heldRows : node));
    return executor
        .apply(plan)
        .map(
            rows ->
                new ReceivedRows(
                    incompleteSample.isPresent() ? gather : aggregate,
                    new PlanNode.Values(plan.getOutputs(), rows),
                    incompleteSample.orElse(RowSample.ALL)));
  }
}
