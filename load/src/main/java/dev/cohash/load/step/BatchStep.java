package dev.cohash.load.step;

import dev.cohash.rpc.cluster.ClusterState;
import java.util.function.Supplier;

/** Writes of a batch that take effect together, on the result of its earlier steps. */
sealed interface BatchStep extends AutoCloseable permits RoutedStep, NodeStep {
  /**
   * Validates the step at a load version, and puts its deltas on enough nodes.
   *
   * @param committed has that version, and the catalog that the step was written against
   * @param base returns the same state with the earlier steps on which this one depends, which is
   *     costly
   */
  CheckedStep checkStep(ClusterState committed, Supplier<ClusterState> base);

  WriteSet getWriteSet();

  /** Returns the number of rows that the step inserts or replaces. */
  long getRowCount();

  /** Releases the staged deltas, unless they have committed. */
  @Override
  void close();
}
