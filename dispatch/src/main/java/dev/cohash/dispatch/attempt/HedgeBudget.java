package dev.cohash.dispatch.attempt;

/**
 * A token bucket of partition executions. Its rate bounds sustained hedging, and its capacity
 * covers the partitions of two nodes, so that a paused node is hedged even in a 2-node cluster.
 */
final class HedgeBudget {
  private static final double TOKENS_PER_PARTITION = 0.03;

  /** Tokens for replicas that are known to be stalled, which speculation cannot use. */
  private static final int RESERVED_TOKENS = 16;

  private double capacity;
  private double spentTokens;

  /** Adds the tokens for a request of {@code partitionCount} partitions on {@code nodeCount}. */
  void depositTokens(int partitionCount, int nodeCount) {
    capacity =
        Math.max(capacity, RESERVED_TOKENS + 2 * Math.ceilDiv(partitionCount, nodeCount) + 2);
    spentTokens = Math.max(0, spentTokens - TOKENS_PER_PARTITION * partitionCount);
  }

  /** Takes all of {@code tokenCount} tokens or none. */
  boolean acquireTokens(int tokenCount, boolean isSpeculative) {
    if (spentTokens + tokenCount > capacity - (isSpeculative ? RESERVED_TOKENS : 0)) {
      return false;
    }
    spentTokens += tokenCount;
    return true;
  }

  /** Returns the tokens of hedges that turned out to duplicate no execution. */
  void refundTokens(int tokenCount) {
    spentTokens = Math.max(0, spentTokens - tokenCount);
  }
}
