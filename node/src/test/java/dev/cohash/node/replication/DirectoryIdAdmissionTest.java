package dev.cohash.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.replication.ListCoordinators;
import dev.cohash.rpc.replication.SyncRequest;
import dev.cohash.simulation.SimulatedTransport;
import dev.cohash.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node does not know that a coordinator was dropped, and no other one responds. */
class DirectoryIdAdmissionTest {
  private static final long CLUSTER_ID = 1;
  private static final int NODE_PORT = 1;
  private static final long ORIGINAL_ID = 1;
  private static final long COPY_ID = 2;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedTransport node = simulation.startProcess(new Address("node", 1));

  @TempDir private Path directory;

  /**
   * @param nodeHosts the node's list at its restart. The process is at its last entry.
   * @param processHosts the list of that process, whose last entry is its own
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "missed drop,              a b,     a b,     b,   2, false",
    "copy with the dropped id, a b,     a b,     x b, 2, false",
    "changed list,             a b,     a c b,   b,   2, false",
    "other spelling,           a2 b2,   a2 b2,   b,   2, false",
    "node's spelling,          a2 b2,   a2 b2,   b2,  2, false",
    "member,                   a b,     a b,     a b, 1, true",
    "member of another list,   a2 b2,   a2 b2,   a b, 1, true",
    "member without its file,  a b,     a b,     a b, 2, true",
    "copy of the node too,     a b,     b,       b,   2, true"
  })
  void nodeFollowsOnlyAKnownIdOrItsWholeList(
      String description,
      String previousNodeHosts,
      String nodeHosts,
      String processHosts,
      long directoryId,
      boolean expected) {
    storeOriginalId(parseHosts(previousNodeHosts));
    List<Address> nodeList = parseHosts(nodeHosts);
    CoordinatorAdmission admission = startNode(nodeList);
    List<Address> processList = parseHosts(processHosts);
    var _ = startCoordinator(nodeList.getLast(), processList, directoryId);

    assertThat(isAccepted(admission.checkRecipient(nodeList.getLast())))
        .as(description)
        .isEqualTo(expected);
    assertThat(isAccepted(admission.admitSender(createPoll(processList, directoryId))))
        .isEqualTo(expected);
  }

  @Test
  void runningNodeChecksEachProcessAtAnAddress() {
    List<Address> addresses = parseHosts("a b");
    Address address = addresses.getLast();
    CoordinatorAdmission admission = startNode(addresses);
    Transport original = startCoordinator(address, addresses, ORIGINAL_ID);
    assertThat(isAccepted(admission.admitSender(createPoll(addresses, ORIGINAL_ID)))).isTrue();
    assertThat(isAccepted(admission.checkRecipient(address))).isTrue();

    original.close();
    node.reportDisconnect(address);
    simulation.runFor(Duration.ofMinutes(1));
    var _ = startCoordinator(address, List.of(address), COPY_ID);

    assertThat(isAccepted(admission.checkRecipient(address))).isFalse();
  }

  private void storeOriginalId(List<Address> listedAddresses) {
    CoordinatorAddressFile file = openFile(listedAddresses);
    file.writeAddresses(file.loadAddresses().replaceDirectoryIds(Set.of(ORIGINAL_ID)));
  }

  private CoordinatorAdmission startNode(List<Address> listedAddresses) {
    KnownCoordinators coordinators = openFile(listedAddresses).loadAddresses();
    return new CoordinatorAdmission(
        node, new ArrayList<>(coordinators.addresses()), () -> coordinators);
  }

  private CoordinatorAddressFile openFile(List<Address> listedAddresses) {
    return new CoordinatorAddressFile(
        directory.resolve("coordinators"), listedAddresses, NODE_PORT);
  }

  private Transport startCoordinator(
      Address address, List<Address> listedAddresses, long directoryId) {
    Transport transport = simulation.startProcess(address);
    transport.registerBlockingHandler(
        ListCoordinators.class,
        _ -> new ListCoordinators.Members(CLUSTER_ID, listedAddresses, Set.of(directoryId)));
    return transport;
  }

  private boolean isAccepted(CompletableFuture<Void> check) {
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(check).isDone();
    return check.state() == Future.State.SUCCESS;
  }

  private static SyncRequest createPoll(List<Address> list, long directoryId) {
    return new SyncRequest(
        0, 1, list.getLast(), 1_000, CLUSTER_ID, list, List.of(), List.of(), Set.of(directoryId));
  }

  private static List<Address> parseHosts(String hosts) {
    return Stream.of(hosts.split(" ")).map(host -> new Address(host, 1)).toList();
  }
}
