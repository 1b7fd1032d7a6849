package dev.cohash.engine;

import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.PartitionSnapshot;
import java.util.List;

/** Executes plans. A failure of the query is a {@code SqlException}. */
public final class Engine {
  private Engine() {}

  /** Executes a plan that scans no table; its {@code Input} nodes read {@code inputs}. */
  public static Batch executePlan(PlanNode plan, List<Batch> inputs, ExecutionContext context) {
    throw new UnsupportedOperationException();
  }

  /**
   * Prepares {@code fragment} for any number of executions. Work that does not depend on the
   * partition, such as building lookups of replicated tables, is done once, on first use.
   */
  public static PreparedFragment prepareFragment(
      Fragment fragment, PartitionSnapshot replicated, ExecutionContext context) {
    throw new UnsupportedOperationException();
  }

  /** Combines partial results of disjoint sets of partitions into one with the same columns. */
  public static Batch mergeResults(
      Fragment fragment, List<Batch> partialResults, ExecutionContext context) {
    throw new UnsupportedOperationException();
  }
}
