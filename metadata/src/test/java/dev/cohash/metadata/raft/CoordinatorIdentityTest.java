package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import dev.cohash.metadata.InProcessCluster;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An address does not tell which coordinator runs there, or whether it belongs to a copy. */
class CoordinatorIdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration NO_QUORUM_TIMEOUT = Duration.ofSeconds(5);

  @TempDir Path directory;

  private final List<Transport> transports = new ArrayList<>();
  private final List<RatisConsensus> coordinators = new ArrayList<>();

  @AfterEach
  void stopCoordinators() {
    coordinators.forEach(RatisConsensus::close);
    transports.forEach(Transport::close);
    coordinators.clear();
    transports.clear();
  }

  /** One coordinator has announced the address that another one had announced before. */
  @Test
  void processAtTheAddressOfTwoIndexesCountsOnce() {
    List<Address> addresses = bindAddresses(5);
    for (int index = 0; index < addresses.size(); index++) {
      var _ = startCoordinator(index, index, addresses);
    }
    coordinators.getFirst().submitCommand(new Command.CreateCluster(7, 4, 2, 2), TIMEOUT).join();
    coordinators.forEach(coordinator -> coordinator.readLatestState(TIMEOUT).join());
    stopCoordinators();

    List<Address> bound = bindAddresses(2);
    Address shared = bound.get(1);
    List<Address> sharingList = List.of(bound.getFirst(), shared, shared, shared, shared);
    RatisConsensus first = startCoordinator(0, 0, sharingList);
    var _ = startCoordinator(1, 1, sharingList);

    assertThat(first.submitCommand(new Command.BeginBatch(1), NO_QUORUM_TIMEOUT))
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(SqlException.class);
    assertThat(first.readLatestState(NO_QUORUM_TIMEOUT))
        .failsWithin(TIMEOUT)
        .withThrowableOfType(ExecutionException.class)
        .withCauseInstanceOf(SqlException.class);
    assertThat(first.readPositions(TIMEOUT).join()).containsOnlyKeys(0, 1);
  }

  @Test
  void onlyCoordinatorsThatListEachOtherShareTheirDirectoryIds() {
    List<Address> addresses = bindAddresses(3);
    RatisConsensus copy = startCoordinator(2, 0, addresses.subList(2, 3));
    RatisConsensus first = startCoordinator(0, 0, addresses);
    RatisConsensus second = startCoordinator(1, 1, addresses);

    InProcessCluster.waitUntil(
        () -> Stream.of(first, second).allMatch(other -> other.getDirectoryIds().size() > 1));
    Set<Long> ids = first.getDirectoryIds();
    assertThat(ids).isEqualTo(second.getDirectoryIds()).hasSize(2);
    assertThat(copy.getDirectoryIds()).hasSize(1).doesNotContainAnyElementsOf(ids);

    stopCoordinators();
    assertThat(startCoordinator(0, 0, bindAddresses(3)).getDirectoryIds()).isEqualTo(ids);
  }

  private List<Address> bindAddresses(int addressCount) {
    for (int index = 0; index < addressCount; index++) {
      transports.add(new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT));
    }
    return transports.stream().map(Transport::getLocalAddress).toList();
  }

  private RatisConsensus startCoordinator(
      int processIndex, int coordinatorIndex, List<Address> addresses) {
    Path dataDirectory = directory.resolve("process-" + processIndex);
    coordinators.add(
        new RatisConsensus(
            new MetadataConfig(coordinatorIndex, addresses, dataDirectory, 4, 2, 2, TIMEOUT),
            transports.get(processIndex),
            new MetadataStore()));
    return coordinators.getLast();
  }
}
