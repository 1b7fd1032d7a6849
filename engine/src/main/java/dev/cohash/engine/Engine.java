package dev.cohash.engine;

import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.ChunkConsumer;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.rewrite.ColumnPruner;
import dev.cohash.engine.slice.EncodedRows;
import dev.cohash.engine.spill.PlanOpener;
import dev.cohash.engine.spill.SpillScope;
import dev.cohash.engine.spill.SpillingExecution;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.spill.SpillSpace;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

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
          () -> {
            PlanNode pruned = ColumnPruner.prunePlan(plan);
            limits.reserveBytes(
                ChunkBufferEstimator.estimateFirstBytes(
                    pruned, context.memory().getPool().getCapacityBytes()));
            return new BufferMemory(limits).runExecution(() -> shared.getRows(pruned));
          });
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
    return new PreparedFragment(
        fragment.decodePlan(),
        new SharedState(
            fragment.tablesById(), decodeInputs(fragment, context), replicated, context));
  }

  /**
   * Executes a fragment whose own inputs are followed by {@code ranges}. Its operators spill to
   * {@code spillSpace} if they exceed their share of the memory.
   *
   * @return the number of rows that {@code consumer} received
   */
  public static long streamRanges(
      OptimizedFragment fragment,
      List<EncodedRows> ranges,
      PartitionSnapshot replicated,
      ExecutionContext context,
      SpillSpace spillSpace,
      ChunkConsumer consumer) {
    List<Batch> inputs = decodeInputs(fragment, context);
    PlanOpener opener =
        (plan, memory, streams) -> {
          ExecutionContext planContext =
              ExecutionContext.createSerial(context.cancellation(), memory)
                  .withProfiler(context.profiler());
          return new SharedState(fragment.tablesById(), inputs, streams, replicated, planContext)
              .openPlan(plan);
        };
    try (SpillScope scope = new SpillScope(context.cancellation(), context.memory(), spillSpace)) {
      Supplier<Long> execution =
          () -> {
            ChunkReader reader =
                SpillingExecution.openExecution(
                    fragment.decodePlan(), inputs.size(), ranges, opener, scope);
            long rowCount = 0;
            for (Batch chunk = reader.readChunk(); chunk != null; chunk = reader.readChunk()) {
              consumer.consumeChunk(chunk.columns()::get, chunk.rowCount());
              rowCount += chunk.rowCount();
            }
            return rowCount;
          };
      return scope.getLimits().runWithCheckpoints(execution);
    }
  }

  private static List<Batch> decodeInputs(OptimizedFragment fragment, ExecutionContext context) {
    new ExecutionLimits(context.cancellation(), context.memory())
        .reserveBytes(fragment.inputs().stream().mapToLong(Batch::getDecodedByteCount).sum());
    return fragment.inputs().stream().map(Batch::fromBytes).toList();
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
