package dev.cohash.common.memory;

/** What a {@link HeapGuard} observes of the heap. */
interface Heap {
  long getMaxBytes();

  /** Includes garbage. */
  long getUsedBytes();

  /** Returns the bytes that were in use after the most recent collection. */
  long getLiveBytes();

  long getFullCollectionCount();

  /** Returns all bytes that a platform thread has allocated since it started. */
  long getAllocatedBytes(Thread thread);

  /**
   * Replaces the reserve, which the collector frees rather than fail an allocation. Without room
   * for it, it is freed at once.
   */
  void allocateReserve(int byteCount);

  /** Returns whether the reserve exists. It expires if this method is not called for long. */
  boolean retainReserve();

  /** The negation of {@link #retainReserve}, in a few nanoseconds and without its effect. */
  boolean isReserveFreed();
}
