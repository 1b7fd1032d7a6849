package dev.cohash.dispatch.protocol;

/**
 * What one task has used on one node so far, on that node's clock. All attempts on it share this.
 *
 * @param executingNanos the time in which it had at least one core
 * @param queuedNanos the time in which it had none, and waited for one
 * @param stalledNanos the time in which it had none, because its workers waited for a disk, a lock
 *     or memory
 * @param coreNanos the sum of the time for which it had each core, which excludes merges
 */
public record TaskUsage(
    long executingNanos, long queuedNanos, long stalledNanos, long coreNanos, Work work) {
  public static final TaskUsage NONE = new TaskUsage(0, 0, 0, 0, new Work(0, 0, 0, 0));

  /**
   * The work of the task's steps, in the unit of {@link dev.cohash.common.WorkCounter}, which does
   * not depend on the machine. The first step also builds the lookups that all steps share.
   *
   * @param chunkCount of all steps, finished or not
   * @param minFinishedChunkCount of the smallest finished step; 0 if there is none
   * @param maxUnfinishedChunkCount of the largest step that runs, or was abandoned or canceled
   */
  public record Work(
      int finishedStepCount,
      long chunkCount,
      long minFinishedChunkCount,
      long maxUnfinishedChunkCount) {}
}
