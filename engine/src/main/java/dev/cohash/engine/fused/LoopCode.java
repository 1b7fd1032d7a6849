package dev.cohash.engine.fused;

/** The interface of the generated classes. They have no state. */
interface LoopCode {
  void runLoop(Object[] arrays, long[] parameters, int rowCount, Object output);
}
