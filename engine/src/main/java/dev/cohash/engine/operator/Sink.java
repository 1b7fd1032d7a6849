package dev.cohash.engine.operator;

import dev.cohash.common.vector.Batch;

/** Consumes a whole input before it has a result. */
public interface Sink<S extends Sink<S>> {
  void clearState();

  /** Opens the input and adds all its rows to the state. */
  void consumeInput();

  /** Returns how many of the rows that it holds another sink of the same relation may hold too. */
  int getMergeableRowCount();

  /** Adds the state of {@code other}, which has consumed other rows and must then be cleared. */
  void mergeState(S other);

  /** Returns the result, valid until the state is cleared, as it must be before further use. */
  Batch computeResult();

  default Batch computeRows() {
    clearState();
    consumeInput();
    return computeResult();
  }
}
