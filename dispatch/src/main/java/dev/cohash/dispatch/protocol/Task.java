package dev.cohash.dispatch.protocol;

import dev.cohash.common.codec.Ignorable;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.WriteJob;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One fragment of one query, as every node receives it.
 *
 * @param id random; a node shares the results of a task among all attempts on it
 * @param fragment encoded once, and forwarded without decoding
 * @param isReplicatedOnly whether the fragment reads only replicated tables. It is then requested
 *     as partition 0, of which every node is a replica.
 * @param profilesOperators whether the reports have the totals of each operator, which slows them
 * @param write null unless the task is a write, whose steps are whole partitions
 */
public record Task(
    long id,
    byte[] fragment,
    long loadVersion,
    long replicatedContentId,
    boolean isReplicatedOnly,
    SchedulingPolicy policy,
    @Ignorable boolean profilesOperators,
    @Nullable WriteJob write) {
  /** Leaves room in a message for the rest of a poll. */
  public static final int MAX_FRAGMENT_BYTES = Transport.MAX_MESSAGE_BYTES / 4 * 3;

  private static final int BYTES_PER_MILLISECOND = 50_000;

  public Task(
      long id,
      byte[] fragment,
      long loadVersion,
      long replicatedContentId,
      boolean isReplicatedOnly,
      SchedulingPolicy policy) {
    this(id, fragment, loadVersion, replicatedContentId, isReplicatedOnly, policy, false, null);
  }

  /**
   * A write has no sample to fall back on, and a duplicate of its work makes the commit copy all
   * deltas. So it waits for seconds where a query would fail over or hedge.
   */
  public boolean isWrite() {
    return write != null;
  }

  public Task removeFragment() {
    return new Task(
        id,
        new byte[0],
        loadVersion,
        replicatedContentId,
        isReplicatedOnly,
        policy,
        profilesOperators,
        write);
  }

  /** Returns how long a healthy peer may be silent while it receives and decodes the fragment. */
  public Duration estimateDeliveryTime() {
    return estimateDeliveryTime(fragment.length);
  }

  public static Duration estimateDeliveryTime(int fragmentBytes) {
    return Duration.ofMillis(fragmentBytes / BYTES_PER_MILLISECOND);
  }
}
