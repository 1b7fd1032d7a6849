package dev.cohash.dispatch.profile;

/**
 * The parts of the time from the start of a round until a node had finished it, or their sums over
 * several nodes.
 *
 * @param requestNanos until its first request had arrived, plus the transit of one report
 * @param executingNanos with at least one core
 * @param queuedNanos waiting for a core
 * @param blockedNanos waiting for a replica, a disk, a lock or memory
 * @param otherNanos the remainder: merging and sending results, or idle before a later request
 */
public record NodeTime(
    long requestNanos, long executingNanos, long queuedNanos, long blockedNanos, long otherNanos) {
  static final NodeTime ZERO = new NodeTime(0, 0, 0, 0, 0);

  public long getTotalNanos() {
    return requestNanos + executingNanos + queuedNanos + blockedNanos + otherNanos;
  }

  NodeTime addTime(NodeTime other) {
    return new NodeTime(
        requestNanos + other.requestNanos,
        executingNanos + other.executingNanos,
        queuedNanos + other.queuedNanos,
        blockedNanos + other.blockedNanos,
        otherNanos + other.otherNanos);
  }
}
