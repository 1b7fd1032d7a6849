package dev.cohash.execution.shuffle;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.round.QueryScope;
import dev.cohash.planner.shuffle.Part;
import dev.cohash.planner.shuffle.ShuffleBackend;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The plan of a {@link Part} for the nodes, with its leaves numbered as a fragment's inputs. */
final class PartFragment {
  private final List<Batch> inputs = new ArrayList<>();
  private final List<Integer> exchangeIndexes = new ArrayList<>();
  private final boolean readsRangeIndex;
  private final Fragment fragment;

  /** {@code broadcasts} executes the input of a Broadcast. */
  PartFragment(
      Part part,
      @Nullable ExchangeSink sink,
      QueryScope scope,
      Function<PlanNode, Batch> broadcasts) {
    PlanNode plan = replaceBroadcasts(part.plan(), broadcasts);
    readsRangeIndex = Plans.containsMatch(plan, PartFragment::isRangeIndex);
    if (readsRangeIndex) {
      inputs.add(createRangeIndex(0));
    }
    int firstExchangeInput =
        inputs.size()
            + Iterables.size(
                Iterables.filter(
                    Traverser.forTree(PlanNode::getInputs).depthFirstPreOrder(plan),
                    PlanNode.Values.class));
    plan = Plans.transformBottomUp(plan, node -> numberLeaf(node, firstExchangeInput));
    Fragment rows =
        part.site() instanceof Part.Partitions
            ? aggregateByBucket(
                scope.createFragment(new PlanNode.ForEachPartition(plan, List.of()), null, inputs))
            : scope.createFragment(plan, null, inputs);
    fragment = sink == null ? rows : rows.writeToSink(sink);
  }

  Fragment getFragment() {
    return fragment;
  }

  /** Returns the same object for every {@code rangeIndex}, unless the plan reads that. */
  Fragment getFragment(int rangeIndex) {
    if (!readsRangeIndex) {
      return fragment;
    }
    List<Batch> rangeInputs = new ArrayList<>(inputs);
    rangeInputs.set(0, createRangeIndex(rangeIndex));
    Fragment rows = new Fragment(fragment.plan(), null, fragment.tables(), rangeInputs);
    return fragment.sink() == null ? rows : rows.writeToSink(fragment.sink());
  }

  /** Returns the exchanges that the plan reads, in the order of its inputs. */
  List<Integer> getExchangeIndexes() {
    return exchangeIndexes;
  }

  private static PlanNode replaceBroadcasts(PlanNode node, Function<PlanNode, Batch> broadcasts) {
    return node instanceof PlanNode.Broadcast(PlanNode input)
        ? new PlanNode.Values(input.getOutputs(), broadcasts.apply(input))
        : Plans.mapInputs(node, input -> replaceBroadcasts(input, broadcasts));
  }

  /** Constant rows become inputs too, because those are packed. */
  private PlanNode numberLeaf(PlanNode node, int firstExchangeInput) {
    if (isRangeIndex(node)) {
      return new PlanNode.Input(0, node.getOutputs());
    }
    if (node instanceof PlanNode.Input input) {
      exchangeIndexes.add(input.inputIndex());
      return new PlanNode.Input(firstExchangeInput + exchangeIndexes.size() - 1, input.outputs());
    }
    if (node instanceof PlanNode.Values values) {
      inputs.add(values.rows());
      return new PlanNode.Input(inputs.size() - 1, values.outputs());
    }
    return node;
  }

  /**
   * A unit may be any set of buckets, so its last Aggregate can run per bucket as well. That bounds
   * the memory of a partial aggregation with many groups.
   */
  private static Fragment aggregateByBucket(Fragment fragment) {
    if (fragment.plan().getInputs().getFirst() instanceof PlanNode.Aggregate aggregate
        && !aggregate.keys().isEmpty()
        && aggregate.input() instanceof PlanNode.ForEachBucket(PlanNode rows)) {
      PlanNode buckets = new PlanNode.ForEachBucket(aggregate.replaceInputs(List.of(rows)));
      return new Fragment(
          new PlanNode.ForEachPartition(buckets, List.of()),
          null,
          fragment.tables(),
          fragment.inputs());
    }
    return fragment;
  }

  private static boolean isRangeIndex(PlanNode node) {
    return node instanceof PlanNode.Input input
        && input.inputIndex() == ShuffleBackend.RANGE_INDEX_INPUT;
  }

  private static Batch createRangeIndex(long rangeIndex) {
    return Batch.fromRows(List.of(DataType.BIGINT), List.of(List.of(rangeIndex)));
  }
}
