package dev.cohash.dispatch.wave;

/** What a last wave is doing, as far as that decides whether a sample would help. */
public enum ExecutionPhase {
  /** Its rounds include a broadcast, which is smaller for fewer partitions. */
  BROADCASTING,

  /** It runs a final plan over many rows of the partitions. */
  LARGE_FINAL_PLAN,
  OTHER,
}
