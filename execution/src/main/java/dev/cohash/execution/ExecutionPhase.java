package dev.cohash.execution;

/** What a {@link QueryExecutor} is doing, as far as that decides whether a sample would help. */
public enum ExecutionPhase {
  /** Its rounds include a broadcast, which is smaller for fewer partitions. */
  BROADCASTING,
  /** It runs any other rounds on partitions. */
  GATHERING,
  /** It runs a final plan over many rows of the partitions. */
  LARGE_FINAL_PLAN,
  /** A sample would be no cheaper, or is not allowed. */
  IRREDUCIBLE,
}
