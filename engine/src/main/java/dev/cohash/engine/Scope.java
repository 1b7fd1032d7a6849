package dev.cohash.engine;

import dev.cohash.engine.operator.PartitionCursor;
import dev.cohash.engine.scan.MorselCursor;

/** The innermost loop around an operator, which determines how often it runs. */
sealed interface Scope {
  /** Outside any loop: once per execution. */
  record Execution() implements Scope {}

  record Partition(PartitionCursor cursor) implements Scope {}

  /**
   * Once per morsel, on one worker.
   *
   * @param partitionCompiler builds what the workers share
   */
  record Morsel(MorselPlan plan, MorselCursor cursor, OperatorCompiler partitionCompiler)
      implements Scope {}
}
