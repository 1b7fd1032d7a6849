package dev.cohash.engine;

import dev.cohash.engine.scan.MorselCursor;

/** The innermost loop around an operator, which determines how often it runs. */
sealed interface Scope {
  /** Outside any loop: once per execution. */
  record Execution() implements Scope {}

  /** Once per sampling unit. A scan in this scope reads the whole partition. */
  record Unit() implements Scope {}

  record Bucket(OperatorCompiler enclosingCompiler) implements Scope {}

  record Morsel(MorselPlan plan, MorselCursor cursor, OperatorCompiler enclosingCompiler)
      implements Scope {}
}
