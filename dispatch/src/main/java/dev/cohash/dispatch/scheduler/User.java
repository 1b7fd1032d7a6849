package dev.cohash.dispatch.scheduler;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The account of one user on this node. */
final class User {
  final FairShare share;

  /** The jobs that have a queue, in order of arrival. */
  final List<Job> jobs = new ArrayList<>();

  /** The cores that the user's workers and merges occupy. */
  int usedCoreCount;

  User(FairShare share) {
    this.share = share;
  }

  /** Returns the user's most urgent runnable job, and its priority among other users' jobs. */
  Map.@Nullable Entry<Job, Priority> findBestJob(long nowNanos) {
    Job best = null;
    Priority bestPriority = null;
    for (Job job : jobs) {
      job.checkDeadlines(nowNanos);
      if (job.isRunnable(nowNanos)) {
        Priority priority = job.getPriority(share.getStatus(), nowNanos);
        if (bestPriority == null || priority.compareTo(bestPriority) < 0) {
          best = job;
          bestPriority = priority;
        }
      }
    }
    if (best == null || bestPriority == null) {
      return null;
    }
    // Otherwise the first samples of many heavy queries would delay every other user's answers.
    return Map.entry(best, share.isInDebt() ? bestPriority.dropSamplingPrecedence() : bestPriority);
  }

  boolean isActive() {
    return !jobs.isEmpty() || usedCoreCount > 0;
  }
}
