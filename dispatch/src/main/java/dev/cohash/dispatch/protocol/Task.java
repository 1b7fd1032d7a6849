package dev.cohash.dispatch.protocol;

import dev.cohash.common.codec.Ignorable;
import java.time.Duration;

/**
 * One fragment of one query, as every node receives it.
 *
 * @param id random; a node shares the results of a task among all attempts on it
 * @param fragment encoded once, and forwarded without decoding
 * @param isReplicatedOnly whether the fragment reads only replicated tables. It is then requested
 *     as partition 0, of which every node is a replica.
 * @param profilesOperators whether the reports have the totals of each operator, which slows them
 */
public record Task(
    long id,
    byte[] fragment,
    long loadVersion,
    long replicatedContentId,
    boolean isReplicatedOnly,
    SchedulingPolicy policy,
    @Ignorable boolean profilesOperators) {
  private static final int BYTES_PER_MILLISECOND = 50_000;

  public Task(
      long id,
      byte[] fragment,
      long loadVersion,
      long replicatedContentId,
      boolean isReplicatedOnly,
      SchedulingPolicy policy) {
    this(id, fragment, loadVersion, replicatedContentId, isReplicatedOnly, policy, false);
  }

  public Task removeFragment() {
    return new Task(
        id,
        new byte[0],
        loadVersion,
        replicatedContentId,
        isReplicatedOnly,
        policy,
        profilesOperators);
  }

  /** Returns how long a healthy peer may be silent while it receives and decodes the fragment. */
  public Duration estimateDeliveryTime() {
    return estimateDeliveryTime(fragment.length);
  }

  public static Duration estimateDeliveryTime(int fragmentBytes) {
    return Duration.ofMillis(fragmentBytes / BYTES_PER_MILLISECOND);
  }
}
