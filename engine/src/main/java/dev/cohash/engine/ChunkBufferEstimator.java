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

  /** About the arrays of keys and row indexes of a join or an aggregation. */
  private static final long KEYED_OPERATOR_BYTES = 24L * CHUNK_SIZE * Integer.BYTES;

  private static final int MAX_FIRST_BYTES_DIVISOR = 32;

  private ChunkBufferEstimator() {}

  /**
   * Returns the bytes to reserve for an execution of {@code plan}. Small inputs never fill the
   * buffers, so the result leaves room in the pool, and a plan's width alone refuses no query.
   */
  static long estimateChargedBytes(PlanNode plan, long poolBytes) {
    return Math.max(
        estimateFirstBytes(plan, poolBytes),
        Math.clamp(
            (countBufferedColumns(plan) - UNCHARGED_COLUMN_COUNT) * COLUMN_BYTES,
            0,
            poolBytes / 4));
  }

  /**
   * Returns the bytes to reserve for the first buffers of {@code plan}; 0 unless the process is
   * busy.
   */
  static long estimateFirstBytes(PlanNode plan, long poolBytes) {
    return QueryComputation.allowsUnchargedBuffers()
        ? 0
        : Math.min(
            countBufferedColumns(plan) * COLUMN_BYTES
                + countKeyedOperators(plan) * KEYED_OPERATOR_BYTES,
            poolBytes / MAX_FIRST_BYTES_DIVISOR);
  }

  private static long countKeyedOperators(PlanNode node) {
    return (node instanceof PlanNode.Join || node instanceof PlanNode.Aggregate ? 1 : 0)
        + node.getInputs().stream().mapToLong(ChunkBufferEstimator::countKeyedOperators).sum();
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
