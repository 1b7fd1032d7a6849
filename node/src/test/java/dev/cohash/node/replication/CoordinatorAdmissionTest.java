package dev.cohash.node.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.Location;
import dev.cohash.rpc.replication.AssignmentRequest;
import dev.cohash.rpc.replication.ListCoordinators;
import dev.cohash.rpc.replication.MetadataVersion;
import dev.cohash.rpc.replication.NodeAssignment;
import dev.cohash.rpc.replication.NodeReport;
import dev.cohash.rpc.replication.SyncRequest;
import dev.cohash.simulation.Simulation;
import dev.cohash.storage.ReplicaStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node that lists one coordinator is polled by another one, which has the same cluster id. */
class CoordinatorAdmissionTest {
  private static final long CLUSTER_ID = 1;
  private static final Address LISTED_ADDRESS = createAddress("listed");
  private static final Address SENDER_ADDRESS = createAddress("sender");
  private static final Duration OBSERVATION_DURATION = Duration.ofMinutes(1);
  private static final NodeAssignment ASSIGNMENT =
      NodeAssignment.createEmpty(new MetadataVersion(CLUSTER_ID, 1, 1, 0));

  private final Simulation simulation = new Simulation(1);

  /**
   * @param ownHost how the listed coordinator spells its address, or null if it has stopped
   * @param memberHost of the first coordinator in the sender's list
   * @param previousHost of the address that the sender had stored, or null
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "copy,                           listed, sender,       , false",
    "copy of a stopped coordinator,        , sender,       , false",
    "copy with the stored addresses, listed, sender, listed, false",
    "moved coordinator,                    , sender, listed, true",
    "added coordinator,              listed, listed,       , true",
    "successor of a dropped one,           , listed,       , true",
    "list with another spelling,     alias,  alias,        , true"
  })
  void nodeFollowsOnlyTheGroupOfItsCoordinators(
      String description,
      @Nullable String ownHost,
      String memberHost,
      @Nullable String previousHost,
      boolean expected,
      @TempDir Path directory) {
    Transport listed = simulation.startProcess(LISTED_ADDRESS);
    listed.registerBlockingHandler(AssignmentRequest.class, _ -> ASSIGNMENT);
    listed.registerBlockingHandler(
        ListCoordinators.class,
        _ ->
            new ListCoordinators.Members(
                CLUSTER_ID, List.of(createAddress(requireNonNull(ownHost))), Set.of()));
    Transport sender = simulation.startProcess(SENDER_ADDRESS);
    AtomicInteger senderRequestCount = new AtomicInteger();
    sender.registerBlockingHandler(
        AssignmentRequest.class,
        _ -> {
          senderRequestCount.incrementAndGet();
          return ASSIGNMENT;
        });
    try (ReplicaStore store = ReplicaStore.open(directory);
        Transport node = simulation.startProcess(createAddress("node"))) {
      startService(directory, store, node);
      simulation.runFor(OBSERVATION_DURATION);
      if (ownHost == null) {
        listed.close();
      }

      SyncRequest poll =
          new SyncRequest(
              0,
              ASSIGNMENT.revision() + 1,
              SENDER_ADDRESS,
              1_000,
              CLUSTER_ID,
              List.of(createAddress(memberHost), SENDER_ADDRESS),
              previousHost == null ? List.of() : List.of(createAddress(previousHost)),
              List.of(),
              Set.of());
      CompletableFuture<NodeReport> report =
          sender.sendRequest(node.getLocalAddress(), poll, OBSERVATION_DURATION);
      simulation.runFor(OBSERVATION_DURATION);
      if (ownHost != null) {
        listed.close();
      }
      simulation.runFor(OBSERVATION_DURATION);

      assertThat(senderRequestCount.get() > 0).as(description).isEqualTo(expected);
      assertThat(report.state()).isEqualTo(expected ? Future.State.SUCCESS : Future.State.FAILED);
    }
  }

  private void startService(Path directory, ReplicaStore store, Transport node) {
    var _ =
        ReplicationService.start(
            new ReplicationContext(
                0,
                Location.NONE,
                node,
                new DiskReplicaStorage(0, directory.resolve("identity"), store),
                node.getEventLoop(),
                simulation.getRandom()),
            List.of(LISTED_ADDRESS));
  }

  private static Address createAddress(String host) {
    return new Address(host, 1);
  }
}
