package dev.cohash.engine;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.rewrite.ColumnPruner;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Executes plans. A failure of the query is a {@code SqlException}. */
public final class Engine {
  private Engine() {}

  /** Executes a plan that scans no table; its {@code Input} nodes read {@code inputs}. */
  public static Batch executePlan(PlanNode plan, List<Batch> inputs, ExecutionContext context) {
    PartitionSnapshot noTables =
        PartitionSnapshot.createEmpty(PartitionEntry.REPLICATED_PARTITION_INDEX);
    SharedState shared = new SharedState(Map.of(), inputs, noTables, context);
    try (ExecutionLimits limits = shared.getLimits()) {
      return limits.runWithCheckpoints(
          () ->
              new BufferMemory(limits)
                  .runExecution(() -> shared.getRows(ColumnPruner.prunePlan(plan))));
    }
  }

  /** Applies the rewrites that do not depend on the data, once for all nodes. */
  public static OptimizedFragment optimizeFragment(Fragment fragment) {
    return OptimizedFragment.optimizeFragment(fragment);
  }

  /**
   * Prepares a fragment for any number of executions. Work that does not depend on the partition,
   * such as building lookups of replicated tables, is done once, on first use.
   */
  public static PreparedFragment prepareFragment(
      OptimizedFragment fragment, PartitionSnapshot replicated, ExecutionContext context) {
    return prepareFragment(fragment, List.of(), replicated, context);
  }

  /** The same for a plan whose inputs are those of {@code fragment}, and then {@code ranges}. */
  public static PreparedFragment prepareFragment(
      OptimizedFragment fragment,
      List<Batch> ranges,
      PartitionSnapshot replicated,
      ExecutionContext context) {
    new ExecutionLimits(context.cancellation(), context.memory())
        .reserveBytes(fragment.inputs().stream().mapToLong(Batch::getDecodedByteCount).sum());
    List<Batch> inputs =
        Stream.concat(fragment.inputs().stream().map(Batch::fromBytes), ranges.stream()).toList();
    return new PreparedFragment(
        fragment.decodePlan(), new SharedState(fragment.tablesById(), inputs, replicated, context));
  }

  /** Combines partial results of disjoint sets of units into one, in the smaller of their forms. */
  public static Batch combineResults(
      Fragment fragment, List<Batch> partialResults, ExecutionContext context) {
    return PartialResults.combineResults(fragment, partialResults, context);
  }

  /** Combines partial results of disjoint sets of partitions into one with the plan's columns. */
  public static Batch mergeResults(
      Fragment fragment, List<Batch> partialResults, ExecutionContext context) {
    return PartialResults.mergeResults(fragment, partialResults, context);
  }
}
