package dev.cohash.dispatch.scheduler;

import java.time.Duration;

/**
 * Predicts the costs of one job from its finished steps and executions. A step's own data never
 * decides whether it starts, so the steps that are never started are missing at random.
 */
final class CostModel {
  /** This much of a first step may be setup, which every further worker would repeat. */
  private static final long MAX_SETUP_NANOS = Duration.ofMillis(25).toNanos();

  private long firstStepNanos;
  private int firstStepCount;
  private long laterStepNanos;
  private int laterStepCount;
  private long finishNanos;
  private long resultBytes;
  private int resultStepCount;
  private long maxResultBytes;

  /** The first step of an execution also compiles it, and may build or await the lookups. */
  void recordStep(long coreNanos, boolean isFirst) {
    if (isFirst) {
      firstStepNanos += coreNanos;
      firstStepCount++;
    } else {
      laterStepNanos += coreNanos;
      laterStepCount++;
    }
  }

  /** Records an execution that took {@code coreNanos} after the last of its steps. */
  void recordResult(int stepCount, long coreNanos, long byteCount) {
    resultStepCount += stepCount;
    finishNanos += coreNanos;
    resultBytes += byteCount;
    maxResultBytes = Math.max(maxResultBytes, byteCount);
  }

  int getFinishedStepCount() {
    return firstStepCount + laterStepCount;
  }

  /** Returns the decoded size of the largest result, which has each of its groups about once. */
  long getMaxResultBytes() {
    return maxResultBytes;
  }

  /** Returns the decoded size of all results. */
  long getResultBytes() {
    return resultBytes;
  }

  boolean hasResult() {
    return resultStepCount > 0;
  }

  /** Returns 0 until a step has finished. */
  long predictStepNanos() {
    return laterStepCount > 0
        ? laterStepNanos / laterStepCount
        : firstStepNanos / Math.max(1, firstStepCount);
  }

  /** Returns the time of a step that another worker could save. */
  long predictLaterStepNanos() {
    return Math.max(0, predictStepNanos() - (laterStepCount > 0 ? 0 : MAX_SETUP_NANOS));
  }

  /** Returns the core time that the open executions will need after their last steps. */
  long predictFinishNanos() {
    return finishNanos / Math.max(1, resultStepCount) * (getFinishedStepCount() - resultStepCount);
  }

  /** Returns the decoded size of the results of {@code stepCount} steps. */
  long predictResultBytes(int stepCount) {
    return resultBytes / Math.max(1, resultStepCount) * stepCount;
  }
}
