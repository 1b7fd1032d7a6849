package dev.cohash.engine;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.engine.join.JoinTable;
import dev.cohash.engine.scan.MorselQueue;
import dev.cohash.storage.PartitionSnapshot;
import java.util.List;
import java.util.function.Supplier;

/**
 * Bounds the memory of groupings, joins and windows by the root table's key. Children are not
 * stored in the order of that key, so a morsel of root rows is a <em>slice</em>: it scans all the
 * children and keeps those of its own rows. That repeats the scan, so it is planned only when the
 * state of a whole partition would be too large. See journal/engine.md.
 */
final class SlicePlanner {
  /**
   * Estimates of the state of a group per root row, of a key in a set, and of a buffered child row.
   */
  private static final int BYTES_PER_ROOT_ROW = 64;

  private static final int BYTES_PER_ROOT_KEY = 32;
  private static final int BYTES_PER_CHILD_ROW = 192;

  /** Each further worker shrinks the slices, and so adds scans. */
  private static final int MAX_WORKER_COUNT = 4;

  private final MorselPlan plan;
  private final ExecutionContext context;

  SlicePlanner(MorselPlan plan, ExecutionContext context) {
    this.plan = plan;
    this.context = context;
  }

  /** Spares small partitions the analysis: returns false if no plan of theirs needs slices. */
  static boolean mayNeedSlices(List<PartitionSnapshot> partitions, ExecutionContext context) {
    return partitions.stream()
        .anyMatch(
            partition ->
                partition.getRowCount()
                    > context.sliceBytes() / (BYTES_PER_ROOT_ROW + BYTES_PER_CHILD_ROW));
  }

  /** Returns whether the state of one of {@code partitions} would exceed its budget. */
  boolean needsSlices(List<PartitionSnapshot> partitions) {
    return partitions.stream()
        .anyMatch(
            partition ->
                hasUnsortedChild(partition) && estimateBytes(partition) > context.sliceBytes());
  }

  MorselQueue createQueue(Supplier<PartitionSnapshot> partitions) {
    int workerCount = Math.min(context.parallelism(), MAX_WORKER_COUNT);
    return MorselQueue.createForSlices(
        plan.tableId(),
        partitions,
        workerCount,
        partition ->
            workerCount
                * Math.toIntExact(Math.ceilDiv(estimateBytes(partition), context.sliceBytes())));
  }

  /** Children in the order of their parent have ordinary morsels. */
  private boolean hasUnsortedChild(PartitionSnapshot partition) {
    return plan.childTableIds().stream().anyMatch(id -> !partition.getTable(id).isSortedByParent());
  }

  private long estimateBytes(PartitionSnapshot partition) {
    boolean holdsOnlyKeys =
        !plan.localOperators().isEmpty()
            && plan.localOperators().stream()
                .allMatch(
                    operator ->
                        operator instanceof PlanNode.Join join
                            && JoinTable.testsExistenceOnly(join));
    long bytes =
        (long) (holdsOnlyKeys ? BYTES_PER_ROOT_KEY : BYTES_PER_ROOT_ROW)
            * partition.getTable(plan.tableId()).getOrdinalCount();
    for (PlanNode operator : plan.localOperators()) {
      boolean buffersRows =
          operator instanceof PlanNode.Window
              || (operator instanceof PlanNode.Join join && !JoinTable.testsExistenceOnly(join));
      PlanNode input = MorselPlan.skipTieBreaker(operator, operator.getInputs().getLast());
      if (buffersRows) {
        bytes +=
            Pipelines.findScan(input)
                .map(filter -> partition.getTable(filter.scan().tableId()).getOrdinalCount())
                .map(rowCount -> (long) BYTES_PER_CHILD_ROW * rowCount)
                .orElse(0L);
      }
    }
    return bytes;
  }
}
