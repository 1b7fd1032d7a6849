package dev.cohash.dispatch.coordinator;

import dev.cohash.dispatch.attempt.Requester;
import dev.cohash.dispatch.wave.WaveScheduler;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.ClusterState;
import java.util.Set;

/**
 * What the fragments of one query share. Confined to the event loop.
 *
 * @param lostHolders the nodes whose held results could not be merged
 */
record QueryContext(
    Requester requester,
    HealthMonitor health,
    WaveScheduler scheduler,
    ClusterState state,
    Topology topology,
    Set<Address> lostHolders) {
  int getPartitionCount() {
    return state.manifest().partitions().size();
  }

  /** Returns {@code fraction} of all partitions, rounded up. */
  int countPartitions(double fraction) {
    // The tolerance keeps a rounding error, as in 0.07 * 100, from adding a partition.
    return Math.clamp(
        (long) Math.ceil(fraction * getPartitionCount() - 1e-9), 1, getPartitionCount());
  }

  long getTimeNanos() {
    return requester.getTransport().getEventLoop().getTimeNanos();
  }
}
