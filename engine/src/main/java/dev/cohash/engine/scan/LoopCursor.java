package dev.cohash.engine.scan;

/** Moves the scans below a {@link LoopOperator} through disjoint parts of their rows. */
public interface LoopCursor {
  /** Moves before the first part. */
  void resetCursor();

  /** Moves to the next part; returns false if there is none. */
  boolean advanceCursor();

  /** Returns a number that changes with the part. */
  long getSequenceNumber();
}
