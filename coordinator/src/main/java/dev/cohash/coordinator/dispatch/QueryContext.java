package dev.cohash.coordinator.dispatch;

import dev.cohash.metadata.ClusterState;
import dev.cohash.rpc.query.Requester;

/** What the fragments of one query share. Confined to the event loop. */
record QueryContext(
    Requester requester, HealthMonitor health, ClusterState state, Topology topology) {
  int getPartitionCount() {
    return state.manifest().partitions().size();
  }

  long getTimeNanos() {
    return requester.getTransport().getEventLoop().getTimeNanos();
  }
}
