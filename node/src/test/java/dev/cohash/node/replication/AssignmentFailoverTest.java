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
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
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
        service =
            ReplicationService.start(
                new ReplicationContext(
                    0,
                    Location.NONE,
                    node,
                    new DiskReplicaStorage(0, directory.resolve("identity"), store),
                    node.getEventLoop(),
                    new SplittableRandom(1)),
                List.of(killed.getLocalAddress(), survivor.getLocalAddress()));
        assertThat(service.awaitVersion(0)).succeedsWithin(TIMEOUT);
      }

      assertThat(service.awaitVersion(1).thenApply(_ -> hasSurvivorReplied.get()))
          .succeedsWithin(TIMEOUT)
          .isEqualTo(true);
    }
  }

  private static Transport openTransport() {
    return new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
  }
}
