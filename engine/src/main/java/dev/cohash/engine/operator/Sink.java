package dev.cohash.engine.operator;

import dev.cohash.common.vector.Batch;

/** Consumes a whole input before it has a result. Reusable: each run replaces the state. */
public interface Sink<S extends Sink<S>> {
  /** Discards the state, then opens the input and reads it to the end. */
  void consumeInput();

  /** Adds the state of {@code other}, which has consumed other rows of the same relation. */
  void mergeState(S other);

  /** Returns the result, valid until the next run. Called once per run. */
  Batch computeResult();

  default Batch computeRows() {
    consumeInput();
    return computeResult();
  }
}
