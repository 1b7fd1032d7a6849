package dev.cohash.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.graph.Traverser;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.HashRange;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.rewrite.ColumnPruner;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Merges one hash range of a fragment's results, and runs a plan on it. Only the columns that the
 * plan reads are merged, so an exact answer computes no moments. See journal/range-merge.md.
 *
 * @param resultFragment merges results as the nodes produce them; it scans nothing
 * @param columnIndexes the outputs of {@code resultFragment} that are merged
 * @param ownerFragment reads the merged columns as its input 0
 */
public record RangePlan(
    Fragment resultFragment, List<Integer> columnIndexes, byte[] ownerFragment) {
  /** The input with merged columns in the plans of a {@link RangeMerger}; 0 has partition rows. */
  static final int MERGED_INPUT_INDEX = 1;

  /** {@code owner} reads every output of {@code fragment} as its input 0. */
  public static RangePlan createPlan(Fragment fragment, Fragment owner) {
    PlanNode pruned = ColumnPruner.prunePlan(owner.plan());
    Set<Variable> used = new HashSet<>(pruned.getOutputs());
    List<Variable> columns = new ArrayList<>();
    for (PlanNode node : Traverser.forTree(PlanNode::getInputs).breadthFirst(pruned)) {
      used.addAll(Plans.getReferencedVariables(node));
      if (node instanceof PlanNode.Input input) {
        columns.addAll(input.outputs());
      }
    }
    int keyCount = getMergePlan(fragment).keys().size();
    List<Integer> columnIndexes =
        IntStream.range(0, columns.size())
            .filter(index -> index < keyCount || used.contains(columns.get(index)))
            .boxed()
            .toList();
    PlanNode merged = new PlanNode.Input(0, columnIndexes.stream().map(columns::get).toList());
    PlanNode ownerPlan =
        Plans.transformBottomUp(pruned, node -> node instanceof PlanNode.Input ? merged : node);
    PlanNode resultPlan =
        PartialResults.findPartitionRows(fragment).isEmpty()
            ? new PlanNode.Input(0, fragment.plan().getOutputs())
            : Plans.transformBottomUp(
                fragment.plan(),
                node ->
                    node instanceof PlanNode.ForEachPartition
                        ? new PlanNode.Input(0, node.getOutputs())
                        : node);
    return new RangePlan(
        new Fragment(
            resultPlan, fragment.mergePlan(), List.of(), List.of(), 1, fragment.rangeKeyIndexes()),
        columnIndexes,
        WireCodec.encodeValue(
            new Fragment(ownerPlan, null, owner.tables(), List.of()), Fragment.class));
  }

  public static RangePlan fromBytes(byte[] bytes) {
    return WireCodec.decodeValue(bytes, RangePlan.class);
  }

  public byte[] toBytes() {
    return WireCodec.encodeValue(this, RangePlan.class);
  }

  /** Returns the smaller plan of the nodes that only merge. */
  public RangePlan removeOwnerFragment() {
    return new RangePlan(resultFragment, columnIndexes, new byte[0]);
  }

  /**
   * Returns the merged columns of the groups in {@code range}.
   *
   * @param results encoded results of the fragment, which may have rows of other ranges
   * @param mergedParts results of {@link #mergePart}, for other results and the same range
   */
  public Batch mergeRange(
      HashRange range, List<byte[]> results, List<byte[]> mergedParts, ExecutionContext context) {
    try (RangeMerger merger = new RangeMerger(this, range, results, mergedParts, context)) {
      return merger.collectGroups();
    }
  }

  /** Like {@link #mergeRange}, but encodes the groups for a further merge. */
  public byte[] mergePart(
      HashRange range, List<byte[]> results, List<byte[]> mergedParts, ExecutionContext context) {
    try (RangeMerger merger = new RangeMerger(this, range, results, mergedParts, context)) {
      return merger.encodeGroups();
    }
  }

  /** Runs the owner's plan on the result of {@link #mergeRange} for all results. */
  public Batch finishRange(Batch merged, PartitionSnapshot replicated, ExecutionContext context) {
    Fragment owner = WireCodec.decodeValue(ownerFragment, Fragment.class);
    SharedState shared =
        new SharedState(
            Maps.uniqueIndex(owner.tables(), Table::id), List.of(merged), replicated, context);
    try (ExecutionLimits limits = shared.getLimits()) {
      limits.reserveBytes(merged.estimateHeapBytes());
      return limits.runWithCheckpoints(
          () -> new BufferMemory(limits).runExecution(() -> shared.getRows(owner.plan())));
    }
  }

  PlanNode createMergedInput() {
    return new PlanNode.Input(
        MERGED_INPUT_INDEX, getMergedColumns(getMergePlan(resultFragment).input()));
  }

  /** Returns the plan that computes the merged columns from partition rows. */
  PlanNode createPartitionRowPlan() {
    return Plans.selectOutputs(resultFragment.plan(), getMergedColumns(resultFragment.plan()));
  }

  /** Returns the plan that merges both inputs. */
  PlanNode createMergePlan() {
    PlanNode.Aggregate merge = getMergePlan(resultFragment);
    PlanNode input = createMergedInput();
    List<Variable> outputs = getMergedColumns(merge);
    return new PlanNode.Aggregate(
        new PlanNode.UnionAll(List.of(input, createPartitionRowPlan()), input.getOutputs()),
        merge.keys(),
        merge.calls().stream().filter(call -> outputs.contains(call.output())).toList());
  }

  private List<Variable> getMergedColumns(PlanNode plan) {
    return columnIndexes.stream().map(plan.getOutputs()::get).toList();
  }

  private static PlanNode.Aggregate getMergePlan(Fragment fragment) {
    return (PlanNode.Aggregate) requireNonNull(fragment.mergePlan(), "mergePlan is null");
  }
}
