package dev.cohash.engine;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.ChunkConsumer;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.UnitSequence;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A fragment that is ready to run on the partitions of one node. Thread-safe. */
public final class PreparedFragment {
  private final PlanNode plan;
  private final SharedState shared;

  /** Holds at most as many executions as have run at the same time. */
  private final Queue<Execution> idleExecutions = new ConcurrentLinkedQueue<>();

  PreparedFragment(PlanNode plan, SharedState shared) {
    this.plan = plan;
    this.shared = shared;
  }

  /** Returns the partial result of {@code partitions}, each as one sampling unit. */
  public Batch execute(List<PartitionSnapshot> partitions) {
    return execute(UnitSource.readWholePartitions(partitions));
  }

  /** Returns the partial result of all that {@code source} hands out. Uses only this thread. */
  public Batch execute(UnitSource source) {
    ExecutionContext context = shared.getContext();
    // The result passes to the caller, so later executions are not charged for it.
    try (ExecutionLimits limits = new ExecutionLimits(context.cancellation(), context.memory())) {
      RowAppender rows = new RowAppender(Layouts.getTypes(getOutputs()), limits);
      streamRows(source, rows::appendRows);
      return rows.getBatch();
    }
  }

  /** Passes the rows that {@link #execute(UnitSource)} would return to {@code consumer}. */
  public void streamRows(UnitSource source, ChunkConsumer consumer) {
    idleExecutions.add(shared.getLimits().runWithCheckpoints(() -> executeUnits(source, consumer)));
  }

  public List<Variable> getOutputs() {
    return plan.getOutputs();
  }

  private Execution executeUnits(UnitSource source, ChunkConsumer consumer) {
    UnitSequence units = new UnitSequence(source);
    Execution idle = idleExecutions.poll();
    Execution execution = idle == null ? new Execution(units) : idle;
    execution.units = units;
    var _ = execution.buffers.runExecution(() -> execution.root.streamChunks(consumer));
    units.completeUnits();
    return execution;
  }

  /** An operator tree with its buffers. One that has failed is not reused. */
  private final class Execution {
    private final BufferMemory buffers = new BufferMemory(shared.getLimits());
    private final Operator root;
    private UnitSequence units;

    Execution(UnitSequence firstUnits) {
      units = firstUnits;
      if (shared.readsPartition(plan)) {
        long poolBytes = shared.getContext().memory().getPool().getCapacityBytes();
        shared.getLimits().reserveBytes(ChunkBufferEstimator.estimateChargedBytes(plan, poolBytes));
      }
      root =
          buffers.runExecution(() -> new OperatorCompiler(shared, () -> units).compilePlan(plan));
    }
  }
}
