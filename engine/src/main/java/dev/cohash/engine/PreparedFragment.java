package dev.cohash.engine;

import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.PartitionSequence;
import dev.cohash.storage.PartitionSnapshot;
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

  /**
   * Returns the partial result of {@code partitions}. They run one after another; only a large
   * partition is split across workers, so call this from several threads for many small ones.
   */
  public Batch execute(List<PartitionSnapshot> partitions) {
    return execute(new PartitionSequence(partitions, () -> false));
  }

  /** Returns the partial result of the prefix that {@code partitions} has covered afterwards. */
  public Batch execute(PartitionSequence partitions) {
    Execution idle = idleExecutions.poll();
    Execution execution = idle == null ? new Execution(partitions) : idle;
    execution.partitions = partitions;
    // The result passes to the caller, so later executions are not charged for it.
    ExecutionLimits resultLimits =
        new ExecutionLimits(() -> false, shared.getContext().memoryLimitBytes());
    RowAppender result = new RowAppender(Layouts.getTypes(plan.getOutputs()), resultLimits);
    Batch rows = BatchOperator.collectRows(execution.root, result);
    idleExecutions.add(execution);
    return rows;
  }

  /** An operator tree with its buffers. One that has failed is not reused. */
  private final class Execution {
    private final Operator root;
    private PartitionSequence partitions;

    Execution(PartitionSequence firstPartitions) {
      partitions = firstPartitions;
      root = new OperatorCompiler(shared, () -> partitions).compilePlan(plan);
    }
  }
}
