package dev.cohash.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.replication.ListCoordinators;
import dev.cohash.rpc.replication.SyncRequest;
import dev.cohash.simulation.Simulation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node restarts with a new list, while a coordinator runs at the address of the previous one. */
class CoordinatorListChangeTest {
  private static final long CLUSTER_ID = 1;
  private static final int NODE_PORT = 1;
  private static final Address PREVIOUS_ADDRESS = new Address("previous", 1);
  private static final Address NEW_ADDRESS = new Address("new", 1);
  private static final Address OTHER_ADDRESS = new Address("other", 1);

  private final Simulation simulation = new Simulation(1);
  private final Transport node = simulation.startProcess(new Address("node", 1));

  @TempDir private Path directory;

  @BeforeEach
  void startWithPreviousList() {
    startCoordinator(PREVIOUS_ADDRESS);
    var _ = openFile(PREVIOUS_ADDRESS).loadAddresses();
  }

  @Test
  void admitsPreviousCoordinatorAfterEachRestart() {
    for (Address listedAddress : List.of(OTHER_ADDRESS, NEW_ADDRESS, NEW_ADDRESS)) {
      KnownCoordinators coordinators = openFile(listedAddress).loadAddresses();

      assertThat(coordinators.addresses()).containsExactly(listedAddress);
      assertThat(isAdmitted(coordinators, PREVIOUS_ADDRESS)).isTrue();
    }
  }

  @Test
  void refusesCoordinatorOfNeitherList() {
    startCoordinator(OTHER_ADDRESS);

    assertThat(isAdmitted(openFile(NEW_ADDRESS).loadAddresses(), OTHER_ADDRESS)).isFalse();
  }

  @Test
  void refusesPreviousAddressWhileListedCoordinatorResponds() {
    startCoordinator(NEW_ADDRESS);

    assertThat(isAdmitted(openFile(NEW_ADDRESS).loadAddresses(), PREVIOUS_ADDRESS)).isFalse();
  }

  @Test
  void refusesPreviousAddressAfterListedCoordinatorHasPolled() {
    CoordinatorAddressFile file = openFile(NEW_ADDRESS);
    file.writeAddresses(file.loadAddresses().applyPoll(createPoll(NEW_ADDRESS), List.of()));

    assertThat(isAdmitted(file.loadAddresses(), PREVIOUS_ADDRESS)).isFalse();
  }

  @Test
  void keepsItsPortFromAChangeOfTheListUntilAListedCoordinatorHasPolled() {
    Path path = openFile(PREVIOUS_ADDRESS).file();
    List<Address> previousList = List.of(PREVIOUS_ADDRESS);
    List<Address> newList = List.of(NEW_ADDRESS);
    int port = NODE_PORT + 1;
    var _ = new CoordinatorAddressFile(path, previousList, port).loadAddresses();
    assertThat(CoordinatorAddressFile.findPreviousPort(path, previousList)).isEmpty();
    assertThat(CoordinatorAddressFile.findPreviousPort(path, newList)).hasValue(port);

    CoordinatorAddressFile file = new CoordinatorAddressFile(path, newList, port);
    KnownCoordinators coordinators = file.loadAddresses();
    assertThat(CoordinatorAddressFile.findPreviousPort(path, newList)).hasValue(port);

    file.writeAddresses(coordinators.applyPoll(createPoll(NEW_ADDRESS), List.of()));
    assertThat(CoordinatorAddressFile.findPreviousPort(path, newList)).isEmpty();
  }

  private CoordinatorAddressFile openFile(Address listedAddress) {
    return new CoordinatorAddressFile(
        directory.resolve("coordinators"), List.of(listedAddress), NODE_PORT);
  }

  private void startCoordinator(Address address) {
    simulation
        .startProcess(address)
        .registerBlockingHandler(
            ListCoordinators.class,
            _ -> new ListCoordinators.Members(CLUSTER_ID, List.of(address), Set.of()));
  }

  private boolean isAdmitted(KnownCoordinators coordinators, Address sender) {
    CompletableFuture<Void> admission =
        new CoordinatorAdmission(
                node, new ArrayList<>(coordinators.addresses()), () -> coordinators)
            .admitSender(createPoll(sender));
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(admission).isDone();
    return admission.state() == Future.State.SUCCESS;
  }

  private static SyncRequest createPoll(Address sender) {
    return new SyncRequest(
        0, 1, sender, 1_000, CLUSTER_ID, List.of(sender), List.of(), List.of(), Set.of());
  }
}
