package dev.cohash.metadata;

import static dev.cohash.metadata.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.metadata.raft.RatisConsensus;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedLogTest {
  private static final int COORDINATOR_COUNT = 3;

  @TempDir private Path directory;
  private final List<NettyTransport> transports =
      Stream.generate(() -> NettyTransport.start(Address.createLoopback(0)))
          .limit(COORDINATOR_COUNT)
          .toList();
  private final List<RatisConsensus> coordinators = new ArrayList<>();

  @BeforeEach
  void startCoordinators() {
    List<Address> addresses = transports.stream().map(Transport::getLocalAddress).toList();
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      var config = new MetadataConfig(index, addresses, getDataDirectory(index), 4, 2, 2, TIMEOUT);
      coordinators.add(new RatisConsensus(config, transports.get(index), new MetadataStore()));
    }
  }

  @AfterEach
  void stopCoordinators() {
    coordinators.forEach(RatisConsensus::close);
    transports.forEach(Transport::close);
  }

  @Test
  void leaderWhoseLogFailsIsReplaced() throws IOException {
    assertCommandCommits(0);
    int leaderIndex =
        IntStream.range(0, COORDINATOR_COUNT)
            .filter(index -> coordinators.get(index).isLeader())
            .findFirst()
            .orElseThrow();

    // The next sync of the leader's log fails, because its directory is missing.
    Files.move(getDataDirectory(leaderIndex), directory.resolve("moved"));

    assertCommandCommits((leaderIndex + 1) % COORDINATOR_COUNT);
    assertCommandCommits((leaderIndex + 2) % COORDINATOR_COUNT);
    assertThat(coordinators.get(leaderIndex).isLeader()).isFalse();
  }

  private void assertCommandCommits(int coordinatorIndex) {
    assertThat(
            coordinators.get(coordinatorIndex).submitCommand(new Command.ReserveTableId(), TIMEOUT))
        .succeedsWithin(TIMEOUT);
  }

  private Path getDataDirectory(int coordinatorIndex) {
    return directory.resolve("coordinator-" + coordinatorIndex);
  }
}
