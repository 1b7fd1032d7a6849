package dev.cohash.node.replication;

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
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A process with the node's cluster id starts at the listed address of a dropped coordinator. */
class DroppedCoordinatorAddressTest {
  private static final long CLUSTER_ID = 1;
  private static final int NODE_PORT = 1;
  private static final Address MEMBER_ADDRESS = new Address("member", 1);
  private static final Address DROPPED_ADDRESS = new Address("dropped", 1);
  private static final Address NODE_ADDRESS = new Address("node", 1);
  private static final List<Address> LISTED_ADDRESSES = List.of(MEMBER_ADDRESS, DROPPED_ADDRESS);
  private static final Duration OBSERVATION_DURATION = Duration.ofMinutes(1);
  private static final NodeAssignment ASSIGNMENT =
      NodeAssignment.createEmpty(new MetadataVersion(CLUSTER_ID, 1, 1, 0));
  private static final SyncRequest DROP_POLL =
      createPoll(1, MEMBER_ADDRESS, LISTED_ADDRESSES, List.of(DROPPED_ADDRESS));

  private final Simulation simulation = new Simulation(1);
  private final AtomicInteger assignmentRequestCount = new AtomicInteger();

  @TempDir private Path directory;

  /**
   * @param firstHost of the first coordinator in the list of the new process
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "copy that lists only itself,  dropped, false",
    "copy with the dropped id,     other,   false",
    "coordinator that is re-added, member,  true"
  })
  void nodeFollowsOnlyAProcessThatListsAMember(
      String description, String firstHost, boolean expected) {
    Transport member = startCoordinator(MEMBER_ADDRESS, LISTED_ADDRESSES);
    try (ReplicaStore store = ReplicaStore.open(directory);
        Transport node = simulation.startProcess(NODE_ADDRESS)) {
      var _ =
          ReplicationService.start(
              new ReplicationContext(
                  0,
                  Location.NONE,
                  node,
                  new DiskReplicaStorage(0, directory.resolve("identity"), store),
                  node.getEventLoop(),
                  simulation.getRandom()),
              LISTED_ADDRESSES);
      simulation.runFor(OBSERVATION_DURATION);
      assertThat(sendPoll(member, DROP_POLL)).isTrue();
      SyncRequest outdatedPoll = createPoll(0, MEMBER_ADDRESS, LISTED_ADDRESSES, List.of());
      assertThat(sendPoll(member, outdatedPoll)).isTrue();

      List<Address> senderList =
          Stream.of(new Address(firstHost, 1), DROPPED_ADDRESS).distinct().toList();
      Transport sender = startCoordinator(DROPPED_ADDRESS, senderList);
      member.close();
      assignmentRequestCount.set(0);
      simulation.runFor(OBSERVATION_DURATION);

      assertThat(assignmentRequestCount.get() > 0).as(description).isEqualTo(expected);
      assertThat(sendPoll(sender, createPoll(2, DROPPED_ADDRESS, senderList, List.of())))
          .isEqualTo(expected);
    }
  }

  @Test
  void restartedNodeRefusesCopy() {
    CoordinatorAddressFile file =
        new CoordinatorAddressFile(directory.resolve("coordinators"), LISTED_ADDRESSES, NODE_PORT);
    file.writeAddresses(file.loadAddresses().applyPoll(DROP_POLL, List.of(DROPPED_ADDRESS)));
    var _ = startCoordinator(MEMBER_ADDRESS, LISTED_ADDRESSES);
    var _ = startCoordinator(DROPPED_ADDRESS, List.of(DROPPED_ADDRESS));
    CoordinatorAdmission admission =
        new CoordinatorAdmission(
            simulation.startProcess(NODE_ADDRESS),
            new ArrayList<>(LISTED_ADDRESSES),
            file::loadAddresses);

    CompletableFuture<Void> recipientCheck = admission.checkRecipient(DROPPED_ADDRESS);
    CompletableFuture<Void> senderCheck =
        admission.admitSender(createPoll(2, DROPPED_ADDRESS, List.of(DROPPED_ADDRESS), List.of()));
    simulation.runFor(OBSERVATION_DURATION);

    assertThat(recipientCheck).isCompletedExceptionally();
    assertThat(senderCheck).isCompletedExceptionally();
  }

  private Transport startCoordinator(Address address, List<Address> listedAddresses) {
    Transport transport = simulation.startProcess(address);
    transport.registerBlockingHandler(
        ListCoordinators.class,
        _ -> new ListCoordinators.Members(CLUSTER_ID, listedAddresses, Set.of()));
    transport.registerBlockingHandler(
        AssignmentRequest.class,
        _ -> {
          assignmentRequestCount.incrementAndGet();
          return ASSIGNMENT;
        });
    return transport;
  }

  private boolean sendPoll(Transport sender, SyncRequest poll) {
    CompletableFuture<NodeReport> report =
        sender.sendRequest(NODE_ADDRESS, poll, OBSERVATION_DURATION);
    simulation.runFor(OBSERVATION_DURATION);
    return report.state() == Future.State.SUCCESS;
  }

  private static SyncRequest createPoll(
      long revision,
      Address sender,
      List<Address> listedAddresses,
      List<Address> nonMemberAddresses) {
    return new SyncRequest(
        0,
        revision,
        sender,
        1_000,
        CLUSTER_ID,
        listedAddresses,
        List.of(),
        nonMemberAddresses,
        Set.of());
  }
}
