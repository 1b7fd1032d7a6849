package dev.cohash.engine.spill;

import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.SpillRequiredException;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.join.JoinTable;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.slice.EncodedRows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the output of one operator. Each of them builds all its state before its first row, so an
 * attempt that overflows has had no effect.
 */
final class SpillingReader implements ChunkReader {
  /** An operator needs up to about this many times the decoded bytes of its input. */
  private static final int MAX_EXPANSION = 8;

  /** An operator that keeps all rows of its input needs at least this many times their bytes. */
  private static final int MIN_EXPANSION = 2;

  private final SpillingExecution execution;
  private final PlanNode node;
  private final boolean hasOneKey;
  private final SpillScope scope;
  private final Queue<PlanNode> remainingPlans = new ArrayDeque<>();
  private SpillScope planScope;
  private ChunkReader reader = () -> null;
  private boolean isStarted;

  SpillingReader(SpillingExecution execution, PlanNode node, boolean hasOneKey, SpillScope parent) {
    this.execution = execution;
    this.node = node;
    this.hasOneKey = hasOneKey;
    scope = parent.openChild();
    planScope = scope.openChild();
  }

  @Override
  public @Nullable Batch readChunk() {
    Batch chunk = isStarted ? reader.readChunk() : startOperator();
    while (chunk == null) {
      reader = () -> null;
      planScope.close();
      if (remainingPlans.isEmpty()) {
        scope.close();
        return null;
      }
      planScope = scope.openChild();
      reader = execution.openPlan(remainingPlans.remove(), planScope);
      chunk = reader.readChunk();
    }
    return chunk;
  }

  /** Returns the first chunk, or null if there is none or {@link #remainingPlans} has the rows. */
  private @Nullable Batch startOperator() {
    isStarted = true;
    MemoryAccount memory = planScope.getMemory().openSpillableChild();
    EncodedRows rows = execution.findRows(node.getInputs().getLast());
    boolean isSmall =
        rows != null
            && (rows.rowCount() <= 1
                || rows.estimateDecodedBytes()
                    < memory.getPool().getMinSpillableBytes() / MAX_EXPANSION);
    if (isSmall) {
      memory.disableSpilling();
    }
    if (isSmall
        || rows == null
        || !keepsAllRows()
        || rows.estimateDecodedBytes() < memory.getPool().getMaxSpillableBytes() / MIN_EXPANSION) {
      try {
        reader = execution.openPlan(node, planScope, memory);
        Batch chunk = reader.readChunk();
        memory.disableSpilling();
        return chunk;
      } catch (SpillRequiredException _) {
        reader = () -> null;
        planScope.close();
      }
    }
    remainingPlans.addAll(divideOperator());
    return null;
  }

  private boolean keepsAllRows() {
    return !(node instanceof PlanNode.Aggregate
        || (node instanceof PlanNode.Join join && JoinTable.testsExistenceOnly(join)));
  }

  /** Returns plans whose concatenated rows are those of {@link #node}. */
  private List<PlanNode> divideOperator() {
    RowSpiller spiller = new RowSpiller(execution, scope);
    return switch (node) {
      case PlanNode.Join join -> new JoinDivider(execution, spiller).divideJoin(join, hasOneKey);
      case PlanNode.Aggregate aggregate ->
          new AggregateDivider(execution, spiller).divideAggregate(aggregate, hasOneKey);
      case PlanNode.Window window ->
          new OrderDivider(execution, spiller).divideWindow(window, hasOneKey);
      default -> new OrderDivider(execution, spiller).divideSort((PlanNode.Sort) node);
    };
  }
}
