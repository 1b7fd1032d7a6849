package dev.cohash.dispatch.scheduler;

/**
 * The smallest piece of work that a query is given or denied.
 *
 * @param bucketIndex {@link #WHOLE_PARTITION} if the partition is not bucketed
 */
public record Step(int partitionIndex, int bucketIndex) {
  public static final int WHOLE_PARTITION = -1;
}
