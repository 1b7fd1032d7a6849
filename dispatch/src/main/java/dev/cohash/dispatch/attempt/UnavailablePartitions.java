package dev.cohash.dispatch.attempt;

import dev.cohash.rpc.cluster.PartitionSet;
import java.time.Duration;

/**
 * Gives up on partitions once they have stayed unreachable for one round trip of probes. A peer
 * that recovered since its last heartbeat answers in that time, so a stale view loses no partition.
 */
public final class UnavailablePartitions {
  private static final long PROBE_TIMEOUT_NANOS = Duration.ofMillis(60).toNanos();

  private PartitionSet confirmed = PartitionSet.EMPTY;
  private PartitionSet probed = PartitionSet.EMPTY;
  private long probeStartNanos;

  public PartitionSet getPartitions() {
    return confirmed;
  }

  /** Gives up on {@code partitions} at once. */
  public void addPartitions(PartitionSet partitions) {
    confirmed = confirmed.plus(partitions);
  }

  /** Records the partitions that are unreachable now, and whose peers the caller has probed. */
  public void recordUnreachable(PartitionSet unreachable, long nowNanos) {
    probed = probed.intersectWith(unreachable);
    if (nowNanos - probeStartNanos >= PROBE_TIMEOUT_NANOS) {
      addPartitions(probed);
      probed = PartitionSet.EMPTY;
    }
    if (probed.isEmpty()) {
      probed = unreachable.minus(confirmed);
      probeStartNanos = nowNanos;
    }
  }
}
