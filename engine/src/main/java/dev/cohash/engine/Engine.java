package dev.cohash.engine;

import static java.util.stream.Collectors.toMap;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.rewrite.ColumnPruner;
import dev.cohash.engine.rewrite.FragmentRewriter;
import dev.cohash.storage.PartitionSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Executes plans. A failure of the query is a {@code SqlException}. */
public final class Engine {
  private Engine() {}

  /** Executes a plan that scans no table; its {@code Input} nodes read {@code inputs}. */
  public static Batch executePlan(PlanNode plan, List<Batch> inputs, ExecutionContext context) {
    PartitionSnapshot noTables =
        PartitionSnapshot.createEmpty(PartitionEntry.REPLICATED_PARTITION_INDEX);
    return new SharedState(Map.of(), inputs, noTables, context)
        .getRows(ColumnPruner.prunePlan(plan));
  }

  /**
   * Prepares {@code fragment} for any number of executions. Work that does not depend on the
   * partition, such as building lookups of replicated tables, is done once, on first use.
   */
  public static PreparedFragment prepareFragment(
      Fragment fragment, PartitionSnapshot replicated, ExecutionContext context) {
    Map<Integer, Table> tablesById =
        fragment.tables().stream().distinct().collect(toMap(Table::id, table -> table));
    SharedState shared = new SharedState(tablesById, fragment.inputs(), replicated, context);
    return new PreparedFragment(
        FragmentRewriter.rewritePlan(fragment.plan(), shared::getTable), shared);
  }

  /**
   * Returns a fragment, if there is one, whose results {@link #mergeResults} accepts in place of
   * those of {@code fragment}, and which is cheaper to run and to send for a few partitions.
   */
  public static Optional<Fragment> deferAggregation(Fragment fragment) {
    return PartialResults.findPartitionRows(fragment)
        .map(rows -> new Fragment(rows, null, fragment.tables(), fragment.inputs()));
  }

  /** Combines partial results of disjoint sets of partitions into one with the plan's columns. */
  public static Batch mergeResults(
      Fragment fragment, List<Batch> partialResults, ExecutionContext context) {
    return PartialResults.mergeResults(fragment, partialResults, context);
  }
}
