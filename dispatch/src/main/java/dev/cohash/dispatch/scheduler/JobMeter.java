package dev.cohash.dispatch.scheduler;

import dev.cohash.dispatch.protocol.TaskUsage;
import java.util.List;

/** Measures the time and the work of one {@link Job}. Guarded by the scheduler's lock. */
final class JobMeter {
  private long executingNanos;
  private long queuedNanos;
  private long stalledNanos;
  private int finishedStepCount;

  /** Of the steps that are finished, abandoned or canceled. */
  private long endedChunkCount;

  private long minFinishedChunkCount;
  private long maxAbandonedChunkCount;

  /** Records that {@code job} has been in its current state for {@code elapsedNanos}. */
  void recordInterval(Job job, long elapsedNanos) {
    if (job.usedCoreCount > 0) {
      executingNanos += elapsedNanos;
    } else if (job.workers.isEmpty() || hasParkedWorker(job)) {
      queuedNanos += elapsedNanos;
    } else {
      stalledNanos += elapsedNanos;
    }
  }

  private static boolean hasParkedWorker(Job job) {
    for (Worker worker : job.workers) {
      if (worker.isParked()) {
        return true;
      }
    }
    return false;
  }

  void recordFinishedStep(long chunkCount) {
    minFinishedChunkCount =
        finishedStepCount++ == 0 ? chunkCount : Math.min(minFinishedChunkCount, chunkCount);
    endedChunkCount += chunkCount;
  }

  void recordAbandonedStep(long chunkCount) {
    maxAbandonedChunkCount = Math.max(maxAbandonedChunkCount, chunkCount);
    endedChunkCount += chunkCount;
  }

  TaskUsage createUsage(long coreNanos, List<Worker> workers) {
    long chunkCount = endedChunkCount;
    long maxUnfinishedChunkCount = maxAbandonedChunkCount;
    for (Worker worker : workers) {
      long stepChunkCount = worker.countStepChunks();
      chunkCount += stepChunkCount;
      maxUnfinishedChunkCount = Math.max(maxUnfinishedChunkCount, stepChunkCount);
    }
    return new TaskUsage(
        executingNanos,
        queuedNanos,
        stalledNanos,
        coreNanos,
        new TaskUsage.Work(
            finishedStepCount, chunkCount, minFinishedChunkCount, maxUnfinishedChunkCount));
  }
}
