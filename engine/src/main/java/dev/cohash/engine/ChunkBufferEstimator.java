package dev.cohash.engine;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.PlanNode;

/**
 * Estimates the buffers in which the operators of one execution hold a chunk of each column. They
 * are allocated without a charge, and for a plan of a thousand columns they dominate its memory.
 */
final class ChunkBufferEstimator {
  /** A value and a NULL flag for each row. */
  private static final long COLUMN_BYTES = CHUNK_SIZE * (Long.BYTES + 1L);

  /** The heap outside the memory pool covers this many columns of each of a few executions. */
  private static final int UNCHARGED_COLUMN_COUNT = 128;

  private ChunkBufferEstimator() {}

  /**
   * Returns the bytes to reserve for an execution of {@code plan}. Small inputs never fill the
   * buffers, so the result leaves room in the pool, and a plan's width alone refuses no query.
   */
  static long estimateChargedBytes(PlanNode plan, long poolBytes) {
    int unchargedCount = QueryComputation.allowsUnchargedBuffers() ? UNCHARGED_COLUMN_COUNT : 0;
    return Math.clamp(
        (countBufferedColumns(plan) - unchargedCount) * COLUMN_BYTES, 0, poolBytes / 4);
  }

  private static long countBufferedColumns(PlanNode node) {
    long columnCount =
        switch (node) {
          case PlanNode.Scan _, PlanNode.Filter _, PlanNode.Join _ -> node.getOutputs().size();

          default -> 0;
        };
    return columnCount
        + node.getInputs().stream().mapToLong(ChunkBufferEstimator::countBufferedColumns).sum();
  }
}
