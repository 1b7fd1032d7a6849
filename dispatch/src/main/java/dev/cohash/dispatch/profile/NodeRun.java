package dev.cohash.dispatch.profile;

import dev.cohash.dispatch.protocol.AttemptTiming;
import dev.cohash.dispatch.protocol.AttemptTiming.Status;
import dev.cohash.dispatch.protocol.TaskUsage;

/** All attempts of one round on one node. */
final class NodeRun {
  /** The attempt that has ended last, unless one is open. A canceled one only if all are. */
  AttemptTiming last;

  TaskUsage usage = TaskUsage.NONE;
  long arrivalNanos = Long.MAX_VALUE;
  private long blockedNanos;
  private boolean hasReport;

  NodeRun(AttemptTiming first) {
    last = first;
  }

  void addAttempt(AttemptTiming attempt) {
    arrivalNanos = Math.min(arrivalNanos, attempt.arrivalNanos());
    blockedNanos = Math.max(blockedNanos, attempt.blockedNanos());
    TaskUsage reported = attempt.usage();
    if (reported != null) {
      hasReport = true;
      usage = sumNanos(reported) >= sumNanos(usage) ? reported : usage;
    }
    int order = Integer.compare(rankAttempt(attempt), rankAttempt(last));
    if (order > 0 || (order == 0 && attempt.endNanos() > last.endNanos())) {
      last = attempt;
    }
  }

  private static long sumNanos(TaskUsage usage) {
    return usage.executingNanos() + usage.queuedNanos() + usage.stalledNanos();
  }

  private static int rankAttempt(AttemptTiming attempt) {
    return switch (attempt.status()) {
      case CANCELED -> 0;
      case DELIVERED -> 1;
      case OPEN -> 2;
    };
  }

  /** Returns false if other nodes have done all its work. */
  boolean isNeeded() {
    return last.status() != Status.CANCELED;
  }

  boolean isFinished() {
    return last.status() == Status.DELIVERED;
  }

  boolean hasReport() {
    return hasReport;
  }

  /** An unfinished node counts until the end of the round. */
  long getFinishNanos(long roundNanos) {
    return isFinished() ? Math.min(last.endNanos(), roundNanos) : roundNanos;
  }

  /** Each step counts as work too, for its fixed cost. */
  long getWork() {
    return Math.max(1, usage.work().chunkCount() + usage.work().finishedStepCount());
  }

  /** Divides its time up to its last result, or up to the latest timing of an open attempt. */
  NodeTime divideTime() {
    long remainingNanos = Math.max(0, last.endNanos());
    long requestNanos = Math.clamp(arrivalNanos, 0, remainingNanos);
    remainingNanos -= requestNanos;
    long executingNanos = Math.min(usage.executingNanos(), remainingNanos);
    remainingNanos -= executingNanos;
    long queuedNanos = Math.min(usage.queuedNanos(), remainingNanos);
    remainingNanos -= queuedNanos;
    long waitNanos = Math.min(blockedNanos + usage.stalledNanos(), remainingNanos);
    return new NodeTime(
        requestNanos, executingNanos, queuedNanos, waitNanos, remainingNanos - waitNanos);
  }
}
