package dev.cohash.node.replication;

import dev.cohash.rpc.EventLoop;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.Location;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The environment of one node's replication, which a simulation replaces. */
public record ReplicationContext(
    int nodeId,
    Location location,
    Transport transport,
    ReplicaStorage storage,
    ReplicaDisk disk,
    RandomGenerator random) {

  /** {@code diskExecutor} runs the blocking calls to {@code storage}. */
  public ReplicationContext(
      int nodeId,
      Location location,
      Transport transport,
      ReplicaStorage storage,
      Executor diskExecutor,
      RandomGenerator random) {
    this(
        nodeId,
        location,
        transport,
        storage,
        new ReplicaDisk(diskExecutor, transport.getEventLoop()),
        random);
  }

  EventLoop getEventLoop() {
    return transport.getEventLoop();
  }
}
