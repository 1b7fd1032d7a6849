package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.Address;
import org.jspecify.annotations.Nullable;

/**
 * One attempt on a node, as its requester saw it. The three points in time count from the start of
 * the requester's own work, on the requester's clock.
 *
 * @param partitionCount the partitions that it requested at first
 * @param requestNanos when the first poll was sent
 * @param arrivalNanos when the node got that poll, plus the transit time of its fastest report
 * @param endNanos when its last result arrived; without one, when it was canceled; now if it is
 *     open
 * @param blockedNanos see {@link Timings#blockedNanos}
 * @param resultBytes the encoded rows that it has delivered
 * @param usage null if the node has not reported
 */
public record AttemptTiming(
    long attemptId,
    Address node,
    Purpose purpose,
    Status status,
    int partitionCount,
    long requestNanos,
    long arrivalNanos,
    long endNanos,
    long blockedNanos,
    long resultBytes,
    @Nullable TaskUsage usage) {

  /** Why an attempt was started. */
  public enum Purpose {
    FIRST,
    /** The first choice has failed, or lacks the partitions. */
    FAILOVER,
    /** Another node responds, but its replica is blocked. */
    REPLICA_HEDGE,
    /** Another node is silent, or has not started long after most have finished. */
    NODE_HEDGE,
    /** A duplicate that lets a restarted node compile its code. */
    WARM_UP
  }

  public enum Status {
    OPEN,
    /** It has ended after at least one result. */
    DELIVERED,
    CANCELED
  }

  /** Returns this timing with {@code newStatus}, counted from {@code offsetNanos} earlier. */
  public AttemptTiming shiftTimes(long offsetNanos, Status newStatus) {
    return new AttemptTiming(
        attemptId,
        node,
        purpose,
        newStatus,
        partitionCount,
        requestNanos + offsetNanos,
        arrivalNanos + offsetNanos,
        endNanos + offsetNanos,
        blockedNanos,
        resultBytes,
        usage);
  }
}
