package dev.cohash.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.replication.AssignmentRequest;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.storage.ReplicaStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Uses real sockets, since a simulated request fails only by timing out. */
class AssignmentFailoverTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Test
  void waitForAVersionOutlastsARefusedConnection(@TempDir Path directory) {
    NodeAssignment assignment = NodeAssignment.createEmpty(new MetadataVersion(1, 1, 1, 0));
    AtomicBoolean hasSurvivorReplied = new AtomicBoolean();
    try (ReplicaStore store = ReplicaStore.open(directory);
        Transport survivor = openTransport();
        Transport node = openTransport()) {
      survivor.registerBlockingHandler(
          AssignmentRequest.class,
          request -> {
            hasSurvivorReplied.set(request.minLoadVersion() == 1);
            return assignment;
          });
      ReplicationService service;
      try (Transport killed = openTransport()) {
        killed.registerBlockingHandler(AssignmentRequest.class, _ -> assignment);
        service = startService(directory, store, node, killed, survivor);
        assertThat(service.awaitVersion(0)).succeedsWithin(TIMEOUT);
      }

      assertThat(service.awaitVersion(1).thenApply(_ -> hasSurvivorReplied.get()))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(true);
    }
  }

  @Test
  void nodeRegistersAgainWhenItsCoordinatorDisconnects(@TempDir Path directory) {
    NodeAssignment assignment = NodeAssignment.createEmpty(new MetadataVersion(1, 1, 1, 0));
    CompletableFuture<Void> registration = new CompletableFuture<>();
    try (ReplicaStore store = ReplicaStore.open(directory);
        Transport survivor = openTransport();
        Transport node = openTransport()) {
      survivor.registerBlockingHandler(
          AssignmentRequest.class,
          request -> {
            // Only a later request has the version of the first assignment.
            if (request.version().equals(assignment.version())) {
              registration.complete(null);
            }
            return assignment;
          });
      try (Transport killed = openTransport()) {
        killed.registerBlockingHandler(AssignmentRequest.class, _ -> assignment);
        ReplicationService service = startService(directory, store, node, killed, survivor);
        assertThat(service.awaitVersion(0)).succeedsWithin(TIMEOUT);
      }

      // An idle node registers after 15 s in any case.
      assertThat(registration).succeedsWithin(Duration.ofSeconds(10));
    }
  }

  private static ReplicationService startService(
      Path directory, ReplicaStore store, Transport node, Transport... coordinators) {
    return ReplicationService.start(
        new ReplicationContext(
            0,
            Location.NONE,
            node,
            new DiskReplicaStorage(0, directory.resolve("identity"), store),
            node.getEventLoop(),
            new SplittableRandom(1)),
        Stream.of(coordinators).map(Transport::getLocalAddress).toList());
  }

  private static Transport openTransport() {
    return new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
  }
}
